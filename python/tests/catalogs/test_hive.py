"""A real Hive metastore: the tables of Spark, pyiceberg and delta-rs equal their own reads."""

import base64
import json
import shutil
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.orc
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from hive_metastore import ttypes
from hive_metastore.ThriftHiveMetastore import Client
from pyiceberg.catalog.hive import HiveCatalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.types import StringType
from thrift.protocol.TBinaryProtocol import TBinaryProtocol
from thrift.transport.TSocket import TSocket
from thrift.transport.TTransport import TBufferedTransport
from trino.exceptions import TrinoQueryError

from shoal_check.cluster import find_free_address
from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import get_metric
from support.policies import MEMBERS, ORDERS, check_policies, format_policy_users
from support.spark import RunSql, normalize_rows, run_metastore, run_spark
from support.trino_client import connect_trino, fetch_rows

PARQUET_FORMAT = "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat"


@dataclass
class Hive:
    url: str
    directory: Path
    nodes: LocalNodes
    run_spark: RunSql
    iceberg: HiveCatalog
    client: Client

    def run_query(self, sql: str, node_index: int = 0) -> list[tuple]:
        return run_query(self.nodes.nodes[node_index], sql)

    def execute(self, *statements: str) -> None:
        with connect_postgres(self.nodes.nodes[0]) as connection:
            for sql in statements:
                connection.execute(sql)

    def compare_with_spark(self, sql: str) -> None:
        expected = normalize_rows(self.run_spark(sql))
        for index in range(len(self.nodes.nodes)):
            assert normalize_rows(self.run_query(sql, index)) == expected, sql

    def register_table(self, name: str, parameters: dict, **storage_fields) -> Path:
        """Create the table `db.<name>` as an engine that is not at hand would."""
        directory = self.directory / name
        directory.mkdir(exist_ok=True)
        fields = {"location": directory.as_uri(), "inputFormat": PARQUET_FORMAT}
        fields |= {"cols": [ttypes.FieldSchema("id", "bigint")], "serdeInfo": ttypes.SerDeInfo()}
        storage = ttypes.StorageDescriptor(**fields | storage_fields)
        table = ttypes.Table(name, "db", sd=storage, tableType="EXTERNAL_TABLE", partitionKeys=[])
        table.parameters = {"EXTERNAL": "TRUE", **parameters}
        self.client.create_table(table)
        return directory


@pytest.fixture(scope="module")
def hive(binary_directory, tmp_path_factory) -> Iterator[Hive]:
    directory = tmp_path_factory.mktemp("hive")
    with ExitStack() as stack:
        url = stack.enter_context(run_metastore(directory))
        spark = stack.enter_context(run_spark(url, directory))
        nodes = stack.enter_context(LocalNodes(binary_directory, tmp_path_factory.mktemp("nodes")))
        # The first replica is down.
        nodes.catalog_url = f"thrift://{find_free_address()},{url}"
        for _ in range(2):
            nodes.start_node("--allow-writes")
        nodes.wait_for_members()
        transport = TBufferedTransport(TSocket("127.0.0.1", int(url.rsplit(":", 1)[1])))
        transport.open()
        stack.callback(transport.close)
        iceberg = HiveCatalog("main", uri=url, **{"hive.hive2-compatible": "true"})
        iceberg.create_namespace("db")
        yield Hive(url, directory, nodes, spark, iceberg, Client(TBinaryProtocol(transport)))


def test_iceberg_table_equals_its_writers_read(hive):
    rows = pa.table({"id": range(6)})
    table = hive.iceberg.create_table("db.events", rows.schema)

    def add_column() -> None:
        table.update_schema().add_column("note", StringType()).rename_column("id", "key").commit()
        table.append(pa.table({"key": [7], "note": ["new"]}))

    for change in [
        lambda: None,
        lambda: table.append(rows),
        lambda: table.delete("id < 2"),
        add_column,
        lambda: table.overwrite(table.scan().to_arrow()),
        lambda: (
            table.maintenance.expire_snapshots().by_id(table.snapshots()[0].snapshot_id).commit()
        ),
    ]:
        change()
        expected = normalize_rows(it.values() for it in table.scan().to_arrow().to_pylist())
        for index in range(2):
            assert normalize_rows(hive.run_query("SELECT * FROM db.events", index)) == expected


def test_concurrent_commits_of_shoal_and_pyiceberg_all_apply(hive):
    hive.execute("CREATE SCHEMA own", "CREATE TABLE own.draft AS SELECT 0::bigint AS id")
    hive.execute("ALTER TABLE own.draft RENAME TO ids")
    properties = {"uri": hive.url, "hive.hive2-compatible": "true"}

    def append_with_pyiceberg(value: int) -> None:
        while True:
            try:
                table = HiveCatalog("main", **properties).load_table("own.ids")
                return table.append(pa.table({"id": [value]}))
            except CommitFailedException:
                continue

    def append_value(value: int) -> None:
        if value % 2:
            append_with_pyiceberg(value)
        else:
            hive.execute(f"INSERT INTO own.ids VALUES ({value})")
        assert hive.run_query(f"SELECT count(*) FROM own.ids WHERE id = {value}", 1) == [(1,)]

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(append_value, range(1, 13)))
    rows = hive.iceberg.load_table("own.ids").scan().to_arrow()
    assert sorted(rows["id"].to_pylist()) == list(range(13))
    with pytest.raises(psycopg.Error):
        hive.execute("DROP SCHEMA own")
    hive.execute("DROP TABLE own.ids", "DROP SCHEMA own")
    assert ("own",) not in hive.iceberg.list_namespaces()


def test_managed_table_is_not_renamed(hive):
    hive.execute("CREATE TABLE db.managed AS SELECT 1 AS id")
    table = hive.client.get_table("db", "managed")
    table.parameters["EXTERNAL"], table.tableType = "FALSE", "MANAGED_TABLE"
    hive.client.alter_table("db", "managed", table)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="managed table"):
        hive.execute("ALTER TABLE db.managed RENAME TO moved")
    assert hive.run_query("SELECT id FROM db.managed") == [(1,)]


def test_spark_table_equals_sparks_read(hive):
    columns = """Id BIGINT, small TINYINT, price DECIMAL(9, 2), ratio FLOAT, day DATE,
        code VARCHAR(9), Info STRUCT<Weight: INT, tags: ARRAY<STRING>>"""
    values = """id, id % 100, id / 4, id / 2, date_add(DATE '1500-01-01', CAST(id AS INT) * 9000),
        'c' || id, named_struct('Weight', id, 'tags', array('a', NULL))"""
    regions = "element_at(array('eu', 'a b/c=%:é', NULL), CAST(id % 3 AS INT) + 1)"
    moved = hive.directory / "elsewhere"
    hive.run_spark("SET spark.sql.parquet.datetimeRebaseModeInWrite = LEGACY")
    hive.run_spark(
        f"""CREATE TABLE db.orders ({columns}) PARTITIONED BY (region STRING, n INT)
        STORED AS PARQUET"""
    )
    for change in [
        f"INSERT INTO db.orders SELECT {values}, {regions}, id % 2 FROM range(24)",
        "ALTER TABLE db.orders DROP PARTITION (region = 'eu', n = 1)",
        f"ALTER TABLE db.orders ADD PARTITION (region = 'us', n = 7) LOCATION '{moved}'",
        f"INSERT INTO db.orders PARTITION (region = 'us', n = 7) SELECT {values} FROM range(3)",
        "ALTER TABLE db.orders ADD COLUMNS (note STRING)",
        f"""INSERT OVERWRITE db.orders PARTITION (region = 'eu', n = 0)
        SELECT {values}, 'x' FROM range(2)""",
    ]:
        hive.run_spark(change)
        hive.compare_with_spark("SELECT * FROM db.orders")
    # No metastore knows this directory.
    unregistered = hive.directory / "db.db/orders/region=eu/n=9"
    unregistered.mkdir()
    pq.write_table(pa.table({"id": [99]}), unregistered / "0.parquet")
    for condition in [
        "region = 'eu'",
        "region = 'a b/c=%:é' AND n = 1",
        "region IS NULL",
        "region > 'b' AND n IN (0, 7)",
        "upper(region) = 'US' OR id = 5",
        "region = 'absent'",
        "(info).weight > 20",
    ]:
        hive.compare_with_spark(f"SELECT id, region, n FROM db.orders WHERE {condition}")


def test_metastore_prunes_partitions(hive):
    hive.run_spark(
        "CREATE TABLE db.days (id BIGINT, day STRING) USING parquet PARTITIONED BY (day)"
    )
    hive.run_spark("INSERT INTO db.days SELECT id, '2026-01-' || (10 + id) FROM range(20)")
    names = ["shoal_catalog_partitions_listed_total", "shoal_catalog_directory_listings_total"]
    for condition, ids, expected_counts in [
        ("day = '2026-01-12'", [2], [1, 1]),
        ("day >= '2026-01-28'", [18, 19], [20, 2]),
    ]:
        before = [get_metric(hive.nodes.nodes[0], name) for name in names]
        rows = hive.run_query(f"SELECT id FROM db.days WHERE {condition} ORDER BY 1")
        assert [it[0] for it in rows] == ids
        after = [get_metric(hive.nodes.nodes[0], name) for name in names]
        assert [new - old for new, old in zip(after, before, strict=True)] == expected_counts


def test_queries_see_each_insert_whole_while_spark_commits(hive):
    hive.run_spark("CREATE TABLE db.live (id BIGINT) PARTITIONED BY (n INT) STORED AS PARQUET")
    is_done = threading.Event()

    def count_rows() -> list[tuple]:
        counts = []
        while not is_done.wait(0.02):
            counts += hive.run_query("SELECT count(*), count(DISTINCT n) FROM db.live")
        return counts

    with ThreadPoolExecutor(1) as pool:
        counts = pool.submit(count_rows)
        try:
            for n in range(4):
                hive.run_spark(
                    f"INSERT INTO db.live PARTITION (n = {n}) SELECT * FROM range(0, 9, 1, 1)"
                )
                assert hive.run_query("SELECT count(*) FROM db.live", 1) == [(9 * n + 9,)]
        finally:
            is_done.set()
    assert counts.result() == sorted(counts.result())
    assert all(row_count == 9 * partition_count for row_count, partition_count in counts.result())


def test_spark_tables_that_hive_cannot_read(hive):
    hive.run_spark(
        """CREATE TABLE db.bucketed USING parquet CLUSTERED BY (id) INTO 2 BUCKETS
        AS SELECT id, TIMESTAMP_NTZ '2026-01-02 03:04:05' AS time FROM range(5)"""
    )
    hive.compare_with_spark("SELECT * FROM db.bucketed")


def test_spark_table_that_hive_cannot_read_has_its_declared_columns_and_partitions(hive):
    hive.run_spark(
        f"""CREATE TABLE db.local_times (zip STRING, id BIGINT, time TIMESTAMP_NTZ) USING parquet
        PARTITIONED BY (zip) LOCATION '{hive.directory / "local_times"}'"""
    )
    hive.compare_with_spark("SELECT * FROM db.local_times")
    for change in [
        f"ALTER TABLE db.local_times ADD PARTITION (zip = '1') LOCATION '{hive.directory / 'one'}'",
        "INSERT INTO db.local_times VALUES (1, NULL, '1'), (2, NULL, '9999'), (3, NULL, '10115')",
        "ALTER TABLE db.local_times DROP PARTITION (zip = '10115')",
        "ALTER TABLE db.local_times ADD COLUMNS (weight INT)",
    ]:
        hive.run_spark(change)
    hive.compare_with_spark("SELECT *, zip || 'x' FROM db.local_times")


def test_columns_that_spark_adds_have_their_types_and_defaults(hive):
    hive.run_spark("CREATE TABLE db.extended USING parquet AS SELECT 1 AS Id")
    hive.run_spark(
        r"""ALTER TABLE db.extended ADD COLUMNS (count BIGINT DEFAULT 7,
        note STRING DEFAULT 'it\'s', price DECIMAL(9, 2) DEFAULT 1.5,
        day DATE DEFAULT DATE '2026-01-02', flag BOOLEAN DEFAULT true,
        ratio DOUBLE DEFAULT 0.25, absent INT DEFAULT NULL)"""
    )
    hive.compare_with_spark("SELECT * FROM db.extended WHERE count = 7")
    hive.run_spark("ALTER TABLE db.extended ADD COLUMNS (time TIMESTAMP_NTZ)")
    hive.run_spark("INSERT INTO db.extended (id, time) VALUES (2, TIMESTAMP_NTZ '2026-01-01')")
    hive.compare_with_spark("SELECT id, * FROM db.extended")
    hive.run_spark("ALTER TABLE db.extended ADD COLUMNS (tags ARRAY<INT> DEFAULT array(1))")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="EXISTS_DEFAULT"):
        hive.run_query("SELECT tags FROM db.extended")
    hive.run_spark("TRUNCATE TABLE db.extended")
    hive.run_spark("INSERT INTO db.extended (id) VALUES (3)")
    hive.compare_with_spark("SELECT tags FROM db.extended")


@pytest.mark.parametrize("clause", ["STORED AS PARQUET", "USING parquet"])
def test_char_values_are_not_padded(hive, clause):
    name = f"db.ports_{clause[0].lower()}"
    hive.run_spark(
        f"""CREATE TABLE {name} (code CHAR(5), codes ARRAY<CHAR(5)>, region CHAR(5)) {clause}
        PARTITIONED BY (region)"""
    )
    hive.run_spark(f"INSERT INTO {name} VALUES ('HAM', array('a'), 'eu'), ('SGSIN', NULL, 'asia')")
    for condition in ["code = 'HAM'", "region = 'eu'", "code <= 'HAM'", "codes = ARRAY['a']"]:
        assert hive.run_query(f"SELECT * FROM {name} WHERE {condition}") == [("HAM", ["a"], "eu")]


def test_char_column_equals_a_padded_value(hive):
    hive.run_spark(
        """CREATE TABLE db.padded (code CHAR(5), copy STRING, pair STRUCT<code: CHAR(4)>,
        codes ARRAY<CHAR(4)>, region CHAR(4)) USING parquet PARTITIONED BY (region)"""
    )
    hive.run_spark("INSERT INTO db.padded VALUES ('HAM', 'HAM  ', struct('a'), array('a'), 'eu')")
    conditions = """code = 'HAM  ' AND region IN ('eu  ', 'us') AND region >= 'eu  '
        AND code = copy AND copy IN (SELECT code FROM db.padded) AND codes[1] = 'a   '"""
    sql = f"SELECT count(*) FROM db.padded p WHERE {conditions} AND p.pair.code = 'a   '"
    assert hive.run_query(sql) == [(1,)]
    with connect_postgres(hive.nodes.nodes[0]) as connection:
        connection.execute("SET shoal.dialect = 'trino'")
        assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.UndefinedFile, reason="it equals a lost directory"
)
def test_partition_that_spark_overwrote_without_rows_is_empty(hive):
    hive.run_spark("CREATE TABLE db.emptied (id INT, p STRING) USING parquet PARTITIONED BY (p)")
    hive.run_spark("INSERT INTO db.emptied VALUES (1, 'a'), (2, 'b')")
    hive.run_spark("INSERT OVERWRITE db.emptied PARTITION (p = 'a') SELECT 3 WHERE false")
    assert hive.run_query("SELECT * FROM db.emptied") == [(2, "b")]


def test_lost_partition_stays_an_error_after_another_commit(hive):
    hive.run_spark("CREATE TABLE db.lost (id INT, p STRING) USING parquet PARTITIONED BY (p)")
    hive.run_spark("INSERT INTO db.lost VALUES (1, 'a'), (2, 'b')")
    location = hive.client.get_partition("db", "lost", ["b"]).sd.location
    shutil.rmtree(location.removeprefix("file:"))
    hive.run_spark("INSERT INTO db.lost VALUES (3, 'a')")
    with pytest.raises(psycopg.errors.UndefinedFile, match="does not exist"):
        hive.run_query("SELECT * FROM db.lost")


def test_file_name_filter_is_refused_only_if_it_omits_a_file(hive):
    directory = hive.directory / "suffixed"
    directory.mkdir()
    pq.write_table(pa.table({"id": [1]}), directory / "a.parquet")
    options = f"path '{directory}', pathGlobFilter '*.parquet'"
    hive.run_spark(f"CREATE TABLE db.suffixed (id BIGINT) USING parquet OPTIONS ({options})")
    hive.compare_with_spark("SELECT * FROM db.suffixed")
    pq.write_table(pa.table({"id": [2]}), directory / "a.parquet.old")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="pathGlobFilter"):
        hive.run_query("SELECT * FROM db.suffixed")


def test_spark_options_that_select_files_are_refused_by_name(hive):
    directory = hive.directory / "selected"
    directory.mkdir()
    for name, options, feature in [
        ("recursive", f"path '{directory}', recursivefilelookup 'true'", "recursiveFileLookup"),
        ("filtered", f"path '{directory}', pathGlobFilter 'final_*'", "pathGlobFilter"),
        ("pattern", f"path '{directory}/final_*'", "glob"),
    ]:
        pq.write_table(pa.table({"id": [1]}), directory / f"final_{name}")
        hive.run_spark(f"CREATE TABLE db.{name} (id BIGINT) USING parquet OPTIONS ({options})")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=feature):
            hive.run_query(f"SELECT * FROM db.{name}")
    hive.run_spark("CREATE TABLE db.folded (id INT, name STRING COLLATE UTF8_LCASE) USING parquet")
    assert hive.run_query("SELECT id FROM db.folded") == []
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="UTF8_LCASE"):
        hive.run_query("SELECT name FROM db.folded")


def test_early_dates_of_hives_own_writer_keep_their_fields(hive):
    hive.run_spark("CREATE TABLE db.early (day DATE, time TIMESTAMP) STORED AS PARQUET")
    hive.run_spark("SET spark.sql.hive.convertMetastoreParquet = false")
    try:
        hive.run_spark("INSERT INTO db.early VALUES (DATE '0001-01-01', TIMESTAMP '1500-01-01')")
    finally:
        hive.run_spark("RESET spark.sql.hive.convertMetastoreParquet")
    rows = hive.run_query("SELECT day::text, time::text FROM db.early")
    assert rows == [("0001-01-01", "1500-01-01 00:00:00")]


def test_delta_table_is_read_through_its_log(hive):
    directory = hive.directory / "changes"
    serde = ttypes.SerDeInfo(parameters={"path": directory.as_uri()})
    placeholder = {"location": f"{directory.as_uri()}-__PLACEHOLDER__", "serdeInfo": serde}
    hive.register_table("changes", {"spark.sql.sources.provider": "DELTA"}, **placeholder)
    with pytest.raises(psycopg.Error, match="has no _delta_log"):
        hive.run_query("SELECT * FROM db.changes")
    for value in range(4):
        write_deltalake(directory, pa.table({"value": [value]}), mode="overwrite")
        assert [hive.run_query("SELECT * FROM db.changes", it) for it in (0, 1)] == [[(value,)]] * 2
    assert hive.run_query("SELECT * FROM db.changes FOR VERSION AS OF 1") == [(1,)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="other than Iceberg"):
        hive.execute("INSERT INTO db.changes VALUES (1)")


def test_policies_hold_on_each_format(hive, binary_directory, tmp_path):
    for name, rows in {"members": MEMBERS, "iceberg_orders": ORDERS}.items():
        table = hive.iceberg.create_table(f"db.{name}", rows.schema)
        table.append(rows)
    directory = hive.register_table("delta_orders", {"spark.sql.sources.provider": "DELTA"})
    write_deltalake(directory, ORDERS)
    types = {"code": "string", "card": "string", "tenant": "bigint"}
    columns = [ttypes.FieldSchema(*it) for it in types.items()]
    pq.write_table(ORDERS, hive.register_table("hive_orders", {}, cols=columns) / "0.parquet")
    versions = {"db.iceberg_orders": table.current_snapshot().snapshot_id}
    versions |= {"db.delta_orders": 0, "db.hive_orders": None}
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.catalog_url = hive.url
        nodes.config_path.write_text(format_policy_users(*versions))
        node = nodes.start_node("--allow-writes")
        for name, version in versions.items():
            check_policies(node, name, version)


def test_trino_view_follows_its_replacement(hive):
    pq.write_table(pa.table({"id": [1, 2, 7]}), hive.register_table("numbers", {}) / "0")
    storage = ttypes.StorageDescriptor([ttypes.FieldSchema("dummy", "string")])
    storage.serdeInfo = ttypes.SerDeInfo()
    view = ttypes.Table("halves", "db", sd=storage, tableType="VIRTUAL_VIEW", partitionKeys=[])
    view.parameters = {"presto_view": "true"}
    columns = {
        "half": ("id / 2", "bigint"),
        "tiny": ("TINYINT '1'", "tinyint"),
        "names": ("ARRAY['a']", "array(varchar(1))"),
        "time": ("TIMESTAMP '2026-01-01 01:00:00 +01:00'", "timestamp(0) with time zone"),
    }
    items = ", ".join(f'{sql} AS "{name}"' for name, (sql, _) in columns.items())
    for table, halves in [("numbers", [0, 1, 3]), ("hive.db.numbers WHERE id > 2", [3])]:
        document = {
            "originalSql": f"SELECT {items} FROM {table}",
            "catalog": "hive",
            "schema": "db",
        }
        document["columns"] = [{"name": name, "type": it[1]} for name, it in columns.items()]
        is_new = not view.viewOriginalText
        encoded = base64.b64encode(json.dumps(document).encode()).decode()
        view.viewOriginalText = f"/* Presto View: {encoded} */"
        if is_new:
            hive.client.create_table(view)
        else:
            hive.client.alter_table("db", "halves", view)
        expected = normalize_rows([it, 1, ["a"], "2026-01-01 00:00:00"] for it in halves)
        for index in range(2):
            assert normalize_rows(hive.run_query("SELECT * FROM db.halves", index)) == expected


def test_unreadable_tables_are_refused_by_name(hive):
    hive.run_spark("CREATE TABLE db.orc_table (id INT) STORED AS ORC")
    hive.run_spark("CREATE VIEW db.hive_view AS SELECT 1 AS id")
    hive.run_spark("CREATE TABLE db.mixed (id INT) PARTITIONED BY (n INT) STORED AS PARQUET")
    hive.run_spark("ALTER TABLE db.mixed ADD PARTITION (n = 1) PARTITION (n = 2)")
    partition = hive.client.get_partition("db", "mixed", ["2"])
    partition.sd.inputFormat = "org.apache.hadoop.hive.ql.io.orc.OrcInputFormat"
    hive.client.alter_partition("db", "mixed", partition)
    hive.register_table("acid", {})
    table = hive.client.get_table("db", "acid")
    table.parameters["transactional"], table.tableType = "true", "MANAGED_TABLE"
    table.parameters["EXTERNAL"], table.sd.numBuckets, table.sd.bucketCols = "FALSE", 1, ["id"]
    table.sd.inputFormat = "org.apache.hadoop.hive.ql.io.orc.OrcInputFormat"
    table.sd.outputFormat = "org.apache.hadoop.hive.ql.io.orc.OrcOutputFormat"
    hive.client.alter_table("db", "acid", table)
    pyarrow.orc.write_table(pa.table({"id": [1]}), hive.register_table("orc_file", {}) / "000000_0")
    hive.register_table("hudi", {}, inputFormat="org.apache.hudi.hadoop.HoodieParquetInputFormat")
    columns = [ttypes.FieldSchema("id", "int"), ttypes.FieldSchema("u", "uniontype<int,string>")]
    hive.register_table("unions", {}, cols=columns)
    for name, feature in {
        "orc_table": "ORC",
        "orc_file": "ORC",
        "mixed": "ORC",
        "acid": "Hive transactions",
        "hive_view": "a view of Hive or Spark",
        "hudi": "HoodieParquetInputFormat",
        "unions": "uniontype",
    }.items():
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=feature):
            hive.run_query(f"SELECT * FROM db.{name}")
    assert hive.run_query("SELECT id FROM db.unions") == []
    assert hive.run_query("SELECT * FROM db.mixed WHERE n = 1") == []
    sql = "SELECT table_name FROM information_schema.columns WHERE table_schema = 'db'"
    assert ("unions",) in hive.run_query(sql)
    assert ("orc_table",) in hive.run_query(sql)
    sql = sql.replace("SELECT table_name", "SELECT column_name, data_type")
    assert hive.run_query(f"{sql} AND table_name = 'orc_table'") == [("id", "integer")]
    assert {("orc_table",), ("hive_view",)} < set(hive.run_query("SHOW TABLES FROM db"))


def test_other_spellings_of_a_name_do_not_exist(hive):
    directory = hive.register_table("plain", {})
    for path, value in [("0", 1), ("HIVE_UNION_SUBDIR_1/0", 2), ("backup/0", 3)]:
        (directory / path).parent.mkdir(exist_ok=True)
        pq.write_table(pa.table({"id": [value]}), directory / path)
    assert hive.run_query("SELECT id FROM db.plain ORDER BY 1") == [(1,), (2,)]
    for name in ['"DB".plain', 'db." plain"', '"@hive#db".plain', "db.absent", "absent.plain"]:
        with pytest.raises(psycopg.errors.UndefinedTable):
            hive.run_query(f"SELECT * FROM {name}")


def test_node_starts_beside_a_metastore_that_closes_connections(binary_directory, tmp_path):
    def close_connections() -> None:
        while connection := listener.accept()[0]:
            with connection:
                if connection.recv(4) == b"stop":
                    return

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        LocalNodes(binary_directory, tmp_path) as nodes,
        ThreadPoolExecutor(1) as pool,
    ):
        pool.submit(close_connections)
        try:
            nodes.write_table("db.t", {"id": [1]})
            node = nodes.start_node(
                f"--catalog=hive=thrift://127.0.0.1:{listener.getsockname()[1]}"
            )
            assert run_query(node, "SELECT id FROM db.t") == [(1,)]
            with pytest.raises(psycopg.errors.IoError, match="get_table_req at thrift://"):
                run_query(node, "SELECT id FROM hive.db.t")
            sql = "SELECT table_cat FROM system.jdbc.tables WHERE table_schem = 'db'"
            with pytest.raises(TrinoQueryError, match="thrift://"):
                fetch_rows(connect_trino(node), sql)
            assert fetch_rows(connect_trino(node), f"{sql} AND table_cat = 'shoal'") == [["shoal"]]
        finally:
            with socket.create_connection(listener.getsockname()) as connection:
                connection.sendall(b"stop")
