"""Iceberg views, branches, tags and metadata tables, on one node with an SQLite catalog."""

import secrets
from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
import requests
import sqlalchemy
from psycopg import errors
from psycopg.rows import dict_row
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform
from pyiceberg.types import StringType

from shoal_tpch.views import create_view_metadata, register_view
from support.nodes import get_metric, run_node

PASSWORD = secrets.token_hex()
GRANTS = {
    "analyst": '["*"]',
    "only_view": '["db.granted"]',
    "only_table": '["db.orders"]',
    "both": '["db.granted", "db.orders"]',
}
ORDERS = pa.table(
    {
        "id": [1, 2, 3, 4],
        "City": ["Oslo", "Oslo", "Lima\t", None],
        "price": pa.array(
            [Decimal("0.10"), Decimal("0.15"), Decimal("-2.70"), None], pa.decimal128(9, 2)
        ),
        "weight": [2.5, 0.5, 7.9, None],
        "at": [datetime(2025, 1, day, 23, tzinfo=UTC) for day in [1, 1, 2, 3]],
        "stops": [[5, 6], [7], [], None],
        "origin": [{"port": "a"}, {"port": None}, {"port": "b"}, None],
    }
)


@pytest.fixture(scope="module")
def catalog(tmp_path_factory) -> SqlCatalog:
    directory = tmp_path_factory.mktemp("lake")
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("db")
    catalog.create_table("db.orders", ORDERS.schema).append(ORDERS)
    return catalog


@pytest.fixture(scope="module")
def node(catalog, binary_directory, tmp_path_factory):
    directory, ledger = tmp_path_factory.mktemp("node"), tmp_path_factory.mktemp("ledger")
    users = [
        f'[users.{user}]\npassword = "{PASSWORD}"\ntables = {tables}\n'
        for user, tables in GRANTS.items()
    ]
    (directory / "shoal.toml").write_text("".join(users))
    command = [binary_directory / "shoal", "node", "--config", directory / "shoal.toml"]
    command += ["--catalog", catalog.properties["uri"], "--ledger", ledger.as_uri(), "--threads=2"]
    command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
    with run_node(command, directory) as node:
        yield node


@pytest.fixture(scope="module")
def run_query(node):
    def run(sql: str, user: str = "analyst", **options) -> list:
        dsn = f"postgresql://{user}:{PASSWORD}@{node['pg']}/shoal"
        with psycopg.connect(dsn, autocommit=True, **options) as connection:
            return connection.execute(sql).fetchall()

    return run


@pytest.fixture
def create_view(catalog):
    def create(dialect: str, sql: str, columns: dict, name: str = "v", **options) -> None:
        metadata = create_view_metadata("db", {dialect: sql}, columns, **options)
        register_view(catalog, "db", name, metadata)

    return create


@pytest.fixture(scope="module")
def evolved_table(catalog):
    """Has a tag, a branch, two partition specs, an added column and a rolled-back snapshot."""
    table = catalog.create_table("db.evolved", ORDERS.schema)
    table.append(ORDERS[:1])
    first_id = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_tag(first_id, "eoy", max_ref_age_ms=5).commit()
    table.manage_snapshots().create_branch(first_id, "audit").commit()
    table.append(ORDERS[1:2], branch="audit")
    table.update_spec().add_identity("City").add_field("at", DayTransform(), "day").commit()
    table.append(ORDERS)
    table.append(ORDERS[1:])
    kept_id = table.current_snapshot().snapshot_id
    table.delete("id = 3")
    table.manage_snapshots().rollback_to_snapshot(kept_id).commit()
    table.update_schema().add_column("note", StringType()).commit()
    return table


@pytest.mark.parametrize(
    ("dialect", "sql", "iceberg_type", "expected"),
    [
        ("postgresql", "SELECT concat(\"City\", '!') FROM orders WHERE id = 4", "string", ["!"]),
        ("postgresql", "SELECT id FROM orders ORDER BY weight DESC LIMIT 1;", "long", [4]),
        ("trino", "SELECT id FROM iceberg.db.ORDERS ORDER BY weight DESC LIMIT 1", "long", [3]),
        ("trino", "SELECT concat(\"CITY\", '!') FROM orders WHERE id = 4", "string", [None]),
        ("trino", "SELECT id FROM orders WHERE origin IS NULL", "long", [4]),
        ("trino", "SELECT trim(city) FROM orders WHERE id = 3", "string", ["Lima"]),
        ("trino", 'SELECT sum(id) / "count"(*) * 10 FROM orders', "long", [20]),
        ("trino", "SELECT avg(price) * 100 FROM orders WHERE id < 3", "decimal(19,2)", [13]),
        ("trino", "SELECT avg(id) OVER () / 2 FROM orders LIMIT 1", "double", [1.25]),
        ("trino", "SELECT round(weight) FROM orders WHERE id IN (1, 2)", "double", [1, 3]),
        ("trino", "SELECT round(avg(weight), 1) FROM orders", "double", [3.6]),
        ("trino", "SELECT CAST(weight AS bigint) FROM orders WHERE id = 1", "long", [3]),
        ("trino", "SELECT id FROM orders WHERE (price > DECIMAL '0.12')", "long", [2]),
        ("trino", "SELECT id / 2E0 FROM orders WHERE id BETWEEN 1 AND 1", "double", [0.5]),
        ("trino", "SELECT EXTRACT(YEAR FROM at) / 10 * 10 FROM orders LIMIT 1", "long", [2020]),
        ("trino", "SELECT s FROM (orders CROSS JOIN UNNEST(stops) t (s))", "long", [5, 6, 7]),
        ("trino", "SELECT stops[1] FROM orders o WHERE o.origin.port LIKE 'a%'", "long", [5]),
        (
            "trino",
            "SELECT city FROM orders GROUP BY ROLLUP (city) HAVING sum(id) = 3",
            "string",
            ["Lima\t", "Oslo"],
        ),
        (
            "trino",
            "SELECT max(date(at) + INTERVAL  '1' DAY) FROM orders",
            "date",
            [date(2025, 1, 4)],
        ),
        (
            "trino",
            "SELECT id FROM orders WHERE at = TIMESTAMP '2025-01-03 07:00:00 Asia/Shanghai'",
            "long",
            [3],
        ),
        ("trino", "SELECT upper('straße') || lower('İ')", "string", ["STRAßEi"]),
        ("trino", "SELECT CAST(round(DECIMAL '0.15', 1) AS varchar)", "string", ["0.20"]),
        ("trino", "SELECT split_part('a-b', '-', 3)", "string", [None]),
        (
            "trino",
            "SELECT date_format(TIMESTAMP '2025-01-01 23:59:59.9996', '%d')",
            "string",
            ["02"],
        ),
        ("spark", "SELECT dayofweek(date_add(DATE '2025-01-04', 1))", "int", [1]),
        ("spark", "SELECT id FROM orders ORDER BY weight LIMIT 1", "long", [4]),
        ("spark", 'SELECT `id` / 2 FROM orders WHERE city = "Oslo"', "double", [0.5, 1]),
        ("spark", "SELECT CAST(price AS INT) FROM orders WHERE id = 3", "int", [-2]),
        ("spark", "WITH O AS (SELECT * FROM orders) SELECT COUNT(1) FROM o", "long", [4]),
        (
            "spark",
            "SELECT CAST(at AS DATE) FROM orders WHERE id < 3 GROUP BY 1",
            "date",
            [date(2025, 1, 2)],
        ),
    ],
)
def test_view_has_the_meaning_of_its_dialect(
    create_view, run_query, dialect, sql, iceberg_type, expected
):
    create_view(dialect, sql, {"x": iceberg_type})
    rows = run_query("SELECT v.x FROM db.v ORDER BY 1", options="-c TimeZone=Asia/Tokyo")
    assert rows == [(value,) for value in expected]


@pytest.mark.parametrize(
    ("dialect", "expression", "cause"),
    [
        ("trino", "word_stem(city)", "function word_stem"),
        ("trino", "CAST(city AS char(3))", r"type char\(3\)"),
        ("spark", "stops[1]", r"stops\[1\]"),
        ("spark", r"'a\nb'", "backslash"),
        ("spark", "date_format(at, 'yyyy')", "date_format"),
        ("spark", "id DIV 2", "syntax"),
        ("spark", "(SELECT max(z) FROM (SELECT 5 AS id, id + 1 AS z))", "lateral column alias id"),
        ("flink", "id", 'dialect "flink"'),
    ],
)
def test_view_whose_meaning_could_change_is_refused_by_name(
    create_view, run_query, dialect, expression, cause
):
    create_view(dialect, f"SELECT {expression} FROM orders", {"x": "string"})
    with pytest.raises(errors.FeatureNotSupported, match=f'view "db.v": .*{cause}'):
        run_query("SELECT * FROM db.v")


def test_native_representation_is_preferred(catalog, run_query):
    texts = {"flink": "SELECT 1", "trino": "SELECT 2", "PostgreSQL": "SELECT 3"}
    register_view(catalog, "db", "v", create_view_metadata("db", texts, {"x": "int"}))
    assert run_query("SELECT * FROM db.v") == [(3,)]


def test_names_in_a_view_ignore_the_enclosing_query(create_view, run_query):
    sql = "WITH t AS MATERIALIZED (SELECT id FROM orders) SELECT a.id FROM t a JOIN t b USING (id)"
    create_view("postgresql", sql, {"x": "long"})
    sql = """WITH orders AS (SELECT 9 AS id), t AS (SELECT 9 AS id)
             SELECT sum(x), (SELECT max(x) FROM db.v) FROM db.v a
             WHERE EXISTS (SELECT FROM db.v WHERE db.v.x = a.x + 1)"""
    assert run_query(sql) == [(6, 4)]


def test_wildcard_is_matched_by_name_and_a_stale_view_fails(create_view, run_query):
    properties = {"spark.query-column-names": "weight,id"}
    create_view(
        "spark", "SELECT * FROM orders", {"id": "double", "n": "long"}, properties=properties
    )
    assert run_query("SELECT * FROM db.v WHERE n = 1") == [(2.5, 1)]
    port = {"id": 9, "name": "port", "required": False, "type": "string"}
    stops = {"type": "list", "element-id": 8, "element": "long", "element-required": False}
    create_view(
        "trino",
        "SELECT * FROM orders",
        {"origin": {"type": "struct", "fields": [port]}, "stops": stops},
    )
    assert run_query("SELECT * FROM db.v WHERE origin.port = 'a'") == [({"port": "a"}, [5, 6])]
    for columns in [{"dropped": "long"}, {"id": "string"}]:
        create_view("trino", "SELECT * FROM orders", columns)
        with pytest.raises(psycopg.Error, match="no longer matches its schema"):
            run_query("SELECT * FROM db.v")


@pytest.fixture(scope="module")
def changed_tables(catalog):
    """`moved` and `widened` were created with the columns of `lanes`."""
    rows = pa.table({"origin": ["Oslo"], "destination": ["Rome"]})
    for name in ["lanes", "moved", "widened"]:
        catalog.create_table(f"db.{name}", rows.schema).append(rows)
    catalog.load_table("db.moved").update_schema().move_first("destination").commit()
    catalog.load_table("db.widened").update_schema().add_column("note", StringType()).commit()
    catalog.load_table("db.widened").append(rows.append_column("note", [["new"]]))


@pytest.mark.usefixtures("changed_tables")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM lanes EXCEPT SELECT * FROM (SELECT destination, origin FROM moved) m",
        "SELECT DISTINCT * FROM db.widened WHERE db.widened.origin = widened.origin",
        "SELECT DISTINCT w.* FROM widened w JOIN lanes USING (origin)",
        "WITH w AS (SELECT DISTINCT * FROM widened) SELECT * FROM w",
        "SELECT * FROM widened UNION SELECT * FROM lanes",
    ],
)
def test_wildcard_keeps_its_columns_after_a_schema_change(create_view, run_query, sql):
    create_view("postgresql", sql, {"origin": "string", "destination": "string"})
    assert run_query("SELECT * FROM db.v") == [("Oslo", "Rome")]


@pytest.mark.usefixtures("changed_tables")
@pytest.mark.parametrize("dialect", ["postgresql", "spark", "trino"])
def test_view_created_after_a_move_combines_columns_by_position(create_view, run_query, dialect):
    sql = "SELECT * FROM lanes UNION ALL SELECT * FROM moved"
    create_view(dialect, sql, {"origin": "string", "destination": "string"})
    assert run_query("SELECT * FROM db.v ORDER BY 1") == [("Oslo", "Rome"), ("Rome", "Oslo")]


@pytest.mark.usefixtures("changed_tables")
def test_view_reads_columns_that_its_wildcard_omits(create_view, run_query):
    sql = 'SELECT DISTINCT * FROM lanes l LEFT ANTI JOIN orders o ON o."City" = l.destination'
    create_view("postgresql", sql, {"origin": "string", "destination": "string"})
    assert run_query("SELECT * FROM db.v") == [("Oslo", "Rome")]


def test_added_column_hides_no_column_of_another_operand(catalog, create_view, run_query):
    for name, first_column, added_column in [
        ("shippers", "company", "name"),
        ("carriers", "name", "contact"),
    ]:
        rows = pa.table({first_column: [name], "city": ["Oslo"]})
        table = catalog.create_table(f"db.{name}", rows.schema)
        table.append(rows)
        table.update_schema().add_column(added_column, StringType()).commit()
    sql = "SELECT * FROM shippers UNION SELECT * FROM carriers"
    create_view("postgresql", sql, {"company": "string", "city": "string"})
    expected_rows = [("carriers", "Oslo"), ("shippers", "Oslo")]
    assert run_query("SELECT * FROM db.v ORDER BY 1") == expected_rows


def test_view_cannot_write_recurse_or_expand_without_limit(create_view, run_query):
    create_view("postgresql", "DELETE FROM orders", {"x": "int"})
    with pytest.raises(psycopg.Error, match="not a query"):
        run_query("SELECT * FROM db.v")
    create_view("postgresql", "SELECT x FROM v", {"x": "int"})
    with pytest.raises(errors.ProgramLimitExceeded, match="recursive"):
        run_query("SELECT * FROM db.v")
    create_view("postgresql", "SELECT 1", {"x": "int"}, "v0")
    for depth in range(20):
        sql = f"SELECT a.x FROM v{depth} a, v{depth} b"
        create_view("postgresql", sql, {"x": "int"}, f"v{depth + 1}")
    assert run_query("SELECT * FROM db.v3") == [(1,)]
    with pytest.raises(errors.ProgramLimitExceeded, match="256 views"):
        run_query("SELECT * FROM db.v20")


def test_view_needs_grants_for_itself_and_for_its_tables(create_view, run_query):
    create_view("trino", "SELECT count(*) FROM orders", {"x": "long"}, "granted")
    assert run_query("SELECT * FROM db.granted", "both") == [(4,)]
    assert run_query('SELECT count(*) FROM db."orders$files"', "only_table") == [(1,)]
    for user, name in [
        ("only_view", "granted"),
        ("only_table", "granted"),
        ("only_view", "orders$files"),
    ]:
        with pytest.raises(errors.InsufficientPrivilege):
            run_query(f'SELECT * FROM db."{name}"', user)
    sql = "SELECT viewname, definition FROM pg_views WHERE schemaname = 'db'"
    assert run_query(sql, "both") == [("granted", "SELECT count(*) FROM orders")]
    assert run_query(sql, "only_table") == []
    assert run_query("SELECT 1 FROM pg_class WHERE relname = 'orders$files'", "only_view") == []


def test_one_lookup_pins_a_table_for_its_views_refs_and_metadata_tables(catalog, node, create_view):
    create_view("trino", "SELECT id FROM orders", {"x": "long"})
    lookup_count = get_metric(node, "shoal_catalog_lookups_total")
    sql = """SELECT count(*) FROM db.v, db.orders FOR VERSION AS OF 'main', db."orders$refs" """
    url = f"http://{node['http']}/v1/queries"
    status = requests.post(url, json={"sql": sql}, auth=("analyst", PASSWORD)).json()

    snapshot_id = catalog.load_table("db.orders").current_snapshot().snapshot_id
    assert status["snapshots"] == {"db.orders": str(snapshot_id)}
    assert get_metric(node, "shoal_catalog_lookups_total") == lookup_count + 2


def test_sqlalchemy_reflects_a_view_and_a_metadata_table(node, create_view):
    create_view("trino", "SELECT id FROM orders", {"x": "long"})
    url = f"postgresql+psycopg://analyst:{PASSWORD}@{node['pg']}/shoal"
    inspector = sqlalchemy.inspect(sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool))
    views, tables = inspector.get_view_names("db"), inspector.get_table_names("db")

    assert "v" in views and "v" not in tables
    assert not [name for name in views + tables if "$" in name]
    assert inspector.get_view_definition("v", "db") == "SELECT id FROM orders"
    assert [(it["name"], str(it["type"])) for it in inspector.get_columns("v", "db")] == [
        ("x", "BIGINT")
    ]
    assert inspector.get_columns("orders$history", "db")[0]["name"] == "made_current_at"


def test_tag_has_its_own_schema_and_a_branch_has_the_current_one(evolved_table, run_query):
    sql = "SELECT * FROM db.evolved FOR VERSION AS OF '{}' ORDER BY id"
    tag_rows, branch_rows = run_query(sql.format("eoy")), run_query(sql.format("audit"))

    assert [(row[0], len(row)) for row in tag_rows] == [(1, 7)]
    assert [(row[0], len(row)) for row in branch_rows] == [(1, 8), (2, 8)]
    assert run_query(sql.format(evolved_table.refs()["eoy"].snapshot_id)) == tag_rows
    with pytest.raises(errors.InvalidParameterValue, match='branch or tag "EOY" does not exist'):
        run_query(sql.format("EOY"))


@pytest.mark.parametrize(
    ("name", "columns"),
    [
        ("snapshots", "committed_at::timestamp, snapshot_id, parent_id, operation, manifest_list"),
        ("history", "made_current_at::timestamp, snapshot_id, parent_id, is_current_ancestor"),
        ("refs", "*"),
        (
            "files",
            "file_path, content, file_format, spec_id, partition, record_count, split_offsets",
        ),
        (
            "partitions",
            "partition, record_count, file_count, total_size AS total_data_file_size_in_bytes",
        ),
    ],
)
def test_metadata_table_matches_pyiceberg(evolved_table, run_query, name, columns):
    rows = run_query(f'SELECT {columns} FROM db."evolved${name}"', row_factory=dict_row)
    expected = getattr(evolved_table.inspect, name)().select(list(rows[0])).to_pylist()
    for partition in [row["partition"] for row in expected if "partition" in row]:
        partition["day"] = partition["day"] and str(partition["day"])
    assert sorted(rows, key=str) == sorted(expected, key=str)


def test_metadata_tables_have_summaries_bounds_and_versions(catalog, evolved_table, run_query):
    sql = """SELECT summary['added-records'] FROM db."orders$snapshots" """
    assert run_query(sql) == [("4",)]
    [file] = run_query('SELECT * FROM db."orders$files"', row_factory=dict_row)
    assert (file["lower_bounds"]["3"], file["null_value_counts"]["3"]) == ("-2.70", 1)
    sql = """SELECT data.price.min, data.price.max, data.price.null_count, data.at.max
             FROM db."evolved$partitions" p WHERE p.partition."City" = 'Oslo'"""
    assert run_query(sql) == [(Decimal("0.10"), Decimal("0.15"), 0, ORDERS["at"][0].as_py())]
    assert run_query("""SELECT count(*) FROM db."evolved$files" FOR VERSION AS OF 'eoy'""") == [
        (1,)
    ]
    catalog.create_table("db.unwritten", ORDERS.schema)
    for name in ["snapshots", "history", "refs", "files", "partitions"]:
        assert run_query(f"SELECT * FROM db.unwritten${name}") == []
        assert len(run_query(f"SELECT * FROM db.orders${name}")) == 1


def test_volatile_view_is_evaluated_once_for_each_reference(create_view, run_query):
    create_view("postgresql", "SELECT id, random() AS r FROM orders", {"id": "long", "r": "double"})
    joined = "SELECT count(*) FROM {0} a JOIN {0} b USING (id) WHERE a.r = b.r"
    assert run_query(joined.format("db.v")) == [(0,)]
    assert run_query(f"WITH w AS (SELECT * FROM db.v) {joined.format('w')}") == [(4,)]
    assert run_query("SELECT (SELECT sum(r) FROM db.v) = (SELECT sum(r) FROM db.v)") == [(False,)]


def test_json_stays_json_in_a_query_that_reads_a_volatile_view(create_view, run_query):
    create_view("postgresql", "SELECT random() AS r", {"r": "double"})
    sql = """WITH w AS (SELECT to_json(4) AS j, to_jsonb(5) AS b FROM db.v)
             SELECT j || '0', b || '0' FROM w"""
    assert run_query(sql) == [("40", "[5, 0]")]
