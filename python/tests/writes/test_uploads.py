"""`COPY FROM STDIN`, Flight SQL's ingest, downloads as Parquet, and the tools that use them."""

import io
import subprocess
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

import adbc_driver_manager
import ibis
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
import sqlalchemy
from adbc_driver_flightsql import dbapi as flight_sql
from adbc_driver_postgresql import dbapi as adbc_postgres
from psycopg import errors

from support.local_nodes import call_api

COLUMNS = {
    "boolean": True,
    "int4": -7,
    "int8": 2**62,
    "float4": 1.5,
    "float8": float("inf"),
    "numeric(9, 2)": Decimal("-14.21"),
    "date": date(2024, 2, 29),
    "time": time(23, 59, 59, 999999),
    "timestamp": datetime(1969, 12, 31, 23, 59, 59, 1),
    "timestamptz": datetime(2024, 2, 29, 1, tzinfo=UTC),
    "text": 'é\t"\\N,\r\n\\.',
    "bytea": b"\x00\xff",
    "uuid": UUID(int=5),
    "int4[]": [1, None],
    "text[]": ["a,b", ""],
}
TEMPORARY_COLUMNS = {"int2": 3, "numeric": Decimal("1.230"), "interval": timedelta(1, 2)}
FRAME = pandas.DataFrame(
    {
        "id": range(2500),
        "name": [f"it's {index}" for index in range(2500)],
        "charge": [index / 4 if index % 7 else None for index in range(2500)],
        "created_at": pandas.date_range("2024-01-01", periods=2500, freq="h", unit="us"),
    }
)


def upload_data(connection, statement, data):
    cursor = connection.cursor()
    with cursor.copy(statement) as copy:
        copy.write(data)
    return cursor.rowcount


def connect_flight(node, **options):
    return flight_sql.connect(f"grpc://{node['flight']}", autocommit=True, **options)


@pytest.mark.parametrize("table", ["pg_temp.typed", "db.typed"])
@pytest.mark.parametrize("copy_format", ["text", "csv", "binary"])
def test_copy_reads_every_type(connection, table, copy_format):
    columns = COLUMNS | (TEMPORARY_COLUMNS if table.startswith("pg_temp") else {})
    definitions = ", ".join(f"c{index} {it}" for index, it in enumerate(columns))
    connection.execute(f"CREATE OR REPLACE TABLE {table} ({definitions})")
    rows = [tuple(columns.values()), (None,) * len(columns)]
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    with connection.cursor().copy(f"COPY {table} TO STDOUT (FORMAT {copy_format})") as copy:
        data = b"".join(copy)
    assert upload_data(connection, f"COPY {table} FROM STDIN (FORMAT {copy_format})", data) == 2
    assert (
        connection.execute(f"TABLE {table} ORDER BY c1").fetchall() == [rows[0]] * 2 + [rows[1]] * 2
    )


@pytest.mark.parametrize("node_index", [0, 1])
@pytest.mark.parametrize("table", ["pg_temp.large", "db.large"])
def test_large_upload_is_whole_or_absent(cluster, node_index, table):
    data = "".join(f'"line\n{index}",{index}\n' for index in range(400_000))
    with cluster.connect(node_index) as connection:
        connection.execute(f"CREATE OR REPLACE TABLE {table} (i int, other date, name text)")
        statement = f"COPY {table} (name, i) FROM STDIN CSV"
        with pytest.raises(errors.InvalidTextRepresentation, match='line 800001, column "i"'):
            upload_data(connection, statement, f"{data}a,x\n{data}a\n")
        assert upload_data(connection, statement, data) == 400_000
        sql = f"SELECT count(*), count(other), bool_and(name = E'line\\n' || i) FROM {table}"
        assert connection.execute(sql).fetchall() == [(400_000, 0, True)]


@pytest.mark.parametrize(
    ("options", "data", "sqlstate", "message"),
    [
        ("CSV", "1,2024-01-01\n2,2024-02-30\nx,\n", "22008", 'line 2, column "day"'),
        ("CSV HEADER", "i,day\n1,\n,\n", "23502", 'line 3, column "i"'),
        ("CSV", "3000000000,\n", "22003", 'line 1, column "i"'),
        ("CSV", "1.5,\n", "22P02", 'line 1, column "i"'),
        ("CSV", "1,\n2;\n", "22P04", 'line 2: missing data for column "day"'),
        ("CSV", "1,,\n", "22P04", 'line 1: extra data after the last column "day"'),
        ("CSV", '1,\n2,"\n3,\n', "22P04", "line 2: the data ends within the quotes of value 2"),
        ("CSV", b"1,\xe9\n", "22021", 'line 1, column "day": the byte 0xe9 is not valid UTF-8'),
        ("", "1\t\\N\n2\t\r3\n", "22P04", "line 2: a carriage return"),
        ("", "1\t\\N\n\\.\n2\t\\N\n", "22P04", "line 3: data follows the end marker"),
        ("(FORMAT csv, HEADER match)", "day,i\n", "22P04", 'has "day" for column "i"'),
        ("BINARY", b"1,2024-01-01 and more text\n", "22P04", "lacks the header"),
    ],
)
def test_bad_row_fails_the_upload_with_its_position(connection, options, data, sqlstate, message):
    connection.execute("CREATE TEMP TABLE t (i int NOT NULL, day date)")
    with pytest.raises(errors.Error, match=message) as caught:
        upload_data(connection, f"COPY t FROM STDIN {options}", data)
    assert caught.value.sqlstate == sqlstate
    assert connection.execute("TABLE t").fetchall() == []


def test_csv_options_and_a_failing_client(connection):
    connection.execute(
        "SET TIME ZONE 'Asia/Tokyo'; CREATE TEMP TABLE t (a text, b text, c timestamptz)"
    )
    options = "FORMAT csv, DELIMITER ';', QUOTE '''', FORCE_NULL (a, c), FORCE_NOT_NULL (b)"
    upload_data(connection, f"COPY t FROM STDIN ({options})", "\ufeff'';;2024-01-01 09:00\r\n\r\n")
    with pytest.raises(ZeroDivisionError), connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row(["a", "b", None])
        raise ZeroDivisionError
    assert connection.execute("TABLE t").fetchall() == [
        (None, "", datetime(2024, 1, 1, tzinfo=UTC))
    ]


def test_psql_copies_files_in_and_out(cluster, tmp_path):
    (tmp_path / "in.csv").write_text("id,name\n1,a\n2,\n")
    commands = [
        "CREATE TEMP TABLE t (id int, name text)",
        r"\copy t FROM 'in.csv' CSV HEADER",
        r"\d t",
        r"\copy (TABLE t ORDER BY id) TO 'out.parquet' (FORMAT parquet)",
    ]
    command = [
        "psql",
        "-X",
        "-vON_ERROR_STOP=1",
        f"postgresql://analyst@{cluster.nodes[0]['pg']}/x",
    ]
    command += [f"--command={it}" for it in commands]
    output = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert (output.stdout.count("COPY 2"), output.stdout.count("pg_temp.t")) == (2, 1), output
    expected = {"id": [1, 2], "name": ["a", None]}
    assert pq.read_table(tmp_path / "out.parquet").to_pydict() == expected


def test_http_result_is_downloaded_as_parquet(cluster):
    def download_result(sql):
        query_id = call_api(cluster.nodes[0], "/v1/queries", sql=sql).json()["query_id"]
        url = f"http://{cluster.nodes[1]['http']}/v1/queries/{query_id}/result"
        return requests.get(url, headers={"Accept": "application/vnd.apache.parquet"}, timeout=60)

    sql = (
        "SELECT i, md5(i::text) AS m, i / 4.0 AS q FROM generate_series(1, 600000) g(i) ORDER BY i"
    )
    file = pq.ParquetFile(io.BytesIO(download_result(sql).content))
    assert file.metadata.num_row_groups > 1
    rows = file.read()
    assert rows["i"].to_pylist() == list(range(1, 600_001))
    assert (rows.schema.field("m").type, rows["q"][0].as_py()) == (pa.string(), Decimal("0.25"))
    assert pq.read_table(io.BytesIO(download_result("SELECT 1 AS a LIMIT 0").content)).num_rows == 0
    assert "interval" in download_result("SELECT interval '1 day'").json()["error"]["message"]


@pytest.mark.parametrize("node_index", [0, 1])
@pytest.mark.parametrize("is_temporary", [True, False])
def test_flight_ingests_in_every_mode(cluster, node_index, is_temporary):
    rows = pa.table(
        {
            "Id": pa.array(range(300_000), pa.uint32()),
            "kind": pa.array(["a", "b", None] * 100_000).dictionary_encode(),
            "at": pa.array(range(0, 300_000_000, 1000), pa.timestamp("ns", "Asia/Tokyo")),
            "parts": [[{"x": 1.5}]] * 300_000,
        }
    )
    name = f"ingested_{node_index}"
    options = {"temporary": True} if is_temporary else {"db_schema_name": "db"}
    table = name if is_temporary else f"db.{name}"
    with connect_flight(cluster.nodes[node_index]) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc_driver_manager.Error, match="42P01"):
            cursor.adbc_ingest(name, rows, "append", **options)
        assert cursor.adbc_ingest(name, rows[:1], "create", **options) == 1
        with pytest.raises(adbc_driver_manager.Error, match="42P07"):
            cursor.adbc_ingest(name, rows, "create", **options)
        assert cursor.adbc_ingest(name, rows, "replace", **options) == 300_000
        assert cursor.adbc_ingest(name, rows[:3].select([1, 0]), "create_append", **options) == 3
        bad_rows = pa.table({"Id": pa.array([1, 2, 2**63], pa.uint64())})
        with pytest.raises(adbc_driver_manager.Error, match='row 3, column "Id"'):
            cursor.adbc_ingest(name, bad_rows, "append", **options)
        cursor.execute(f'SELECT count(kind), max("Id"), max(at), sum(parts[1].x) FROM {table}')
        latest = datetime(1970, 1, 1, 0, 0, 0, 299_999, UTC)
        assert cursor.fetchall() == [(200_002, 299_999, latest, 450_000)]
        assert not connection.adbc_get_info().get(3)


def test_flight_session_is_private_and_valid_at_any_node(cluster):
    def run_statement(cursor, sql):
        cursor.execute(sql)
        return cursor.fetchall()

    credentials = {"db_kwargs": {"username": "maria", "password": "any"}}
    with (
        connect_flight(cluster.nodes[0], **credentials) as first,
        connect_flight(cluster.nodes[0], **credentials) as second,
        first.cursor() as cursor,
        second.cursor() as other_cursor,
    ):
        cursor.executemany("CREATE TEMP TABLE t AS SELECT $1::bigint AS i", [(0,)])
        assert run_statement(cursor, "INSERT INTO t VALUES (1)") == [(1,)]
        cursor.executemany("INSERT INTO t VALUES ($1)", [(3,)])
        run_statement(cursor, "CREATE TEMP VIEW v AS SELECT count(*) FROM t")
        assert run_statement(cursor, "TABLE v") == [(3,)]
        with pytest.raises(adbc_driver_manager.Error, match="42P01"):
            run_statement(other_cursor, "TABLE v")

    states = (cluster.directory / "ledger" / "files").glob("*/*.session-1")
    # A client that has missed later tokens still gets the latest objects.
    cookie = f"shoal-session={max(states, key=lambda it: it.stat().st_mtime_ns).stem}-0"
    header = {"adbc.flight.sql.rpc.call_header.cookie": cookie}
    credentials["db_kwargs"] |= header
    with connect_flight(cluster.nodes[1], **credentials) as moved, moved.cursor() as cursor:
        assert run_statement(cursor, "TABLE v") == [(3,)]
    with (
        pytest.raises(adbc_driver_manager.Error, match="has no session"),
        connect_flight(cluster.nodes[1], db_kwargs=header) as stranger,
        stranger.cursor() as cursor,
    ):
        run_statement(cursor, "TABLE v")


@pytest.mark.parametrize(
    ("schema", "modes"), [("db", ["fail", "replace", "append"]), ("pg_temp", ["fail", "append"])]
)
def test_pandas_writes_a_frame(cluster, schema, modes):
    url = f"postgresql+psycopg://analyst@{cluster.nodes[0]['pg']}/shoal"
    engine = sqlalchemy.create_engine(url, poolclass=sqlalchemy.StaticPool)
    for if_exists in modes:
        FRAME.to_sql("frame", engine, schema=schema, if_exists=if_exists, index=False)
    actual = pandas.read_sql(f"SELECT * FROM {schema}.frame ORDER BY id", engine)
    expected = pandas.concat([FRAME, FRAME]).sort_values("id", ignore_index=True)
    pandas.testing.assert_frame_equal(actual, expected)
    FRAME.to_sql("indexed_frame", engine, schema=schema)
    assert len(pandas.read_sql(f"TABLE {schema}.indexed_frame", engine).columns) == 5
    engine.dispose()


def test_adbc_ingests_through_the_postgresql_protocol(cluster):
    rows = pa.Table.from_pandas(FRAME).append_column("small", pa.array([1] * 2500, pa.int16()))
    url = f"postgresql://analyst@{cluster.nodes[0]['pg']}/shoal"
    with adbc_postgres.connect(url) as connection, connection.cursor() as cursor:
        assert cursor.adbc_ingest("staging", rows, temporary=True) == 2500
        assert cursor.adbc_ingest("adbc_rows", rows, "replace", db_schema_name="db") == 2500
        connection.commit()
        cursor.execute("SELECT count(*) FROM (TABLE staging INTERSECT TABLE db.adbc_rows) AS t")
        assert cursor.fetchall() == [(2500,)]


def test_ibis_joins_a_memtable_and_caches(cluster, connection):
    connection.execute(
        "CREATE TABLE db.orders AS SELECT i % 3 AS id FROM generate_series(1, 9) g(i)"
    )
    backend = ibis.connect(f"postgres://analyst@{cluster.nodes[0]['pg']}/shoal")
    names = ibis.memtable({"id": [0, 1], "name": ["a", "b"]})
    joined = backend.table("orders", database="db").join(names, "id").cache()
    counts = joined.group_by("name").agg(n=joined.count()).order_by("name")
    assert counts.to_pyarrow().to_pydict() == {"name": ["a", "b"], "n": [3, 3]}
    backend.disconnect()


def test_statements_of_tableau_work(connection):
    """They are modelled on those that Tableau's PostgreSQL connector logs."""
    connection.execute(
        "CREATE TABLE db.sales AS SELECT i::text AS k FROM generate_series(1, 9) g(i)"
    )
    probe, values = '"#Tableau_5_1A_1_Connect_Check"', '"#Tableau_5_1A_2_Filter"'
    for sql in [
        f'CREATE LOCAL TEMPORARY TABLE {probe} ("COL" INTEGER) ON COMMIT PRESERVE ROWS',
        f"DROP TABLE {probe}",
        f"SELECT * INTO TEMPORARY TABLE {probe} FROM (SELECT 1 AS COL) AS CHECKTEMP LIMIT 1",
        f"DROP TABLE {probe}",
        f'CREATE LOCAL TEMPORARY TABLE {values} ("X_k" TEXT NOT NULL) ON COMMIT PRESERVE ROWS',
    ]:
        connection.execute(sql, prepare=True)
    with connection.transaction():
        sql = f'INSERT INTO {values} ("X_k") VALUES (%s)'
        connection.cursor().executemany(sql, [("2",), ("3",), ("x",)])
    connection.execute(f'CREATE INDEX "_tidx_1a" ON {values} ("X_k"); ANALYZE {values}')
    sql = f'SELECT count(*) FROM db.sales INNER JOIN {values} "Filter_1" ON k = "Filter_1"."X_k"'
    assert connection.execute(sql).fetchall() == [(2,)]
