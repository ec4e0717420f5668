"""A view that Shoal creates keeps the names and the types that its query had then."""

import json
import uuid

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from psycopg import errors

from support.catalog_servers import run_sqlite
from support.nodes import wait_until
from support.trino_client import connect_trino, fetch_rows
from support.writable_clusters import run_writable_cluster


@pytest.fixture(scope="module")
def cluster(binary_directory, stand_in, tmp_path_factory):
    """The catalog `lake` is the directory `cluster.lake`."""
    directory = tmp_path_factory.mktemp("views")
    (lake := directory / "lake").mkdir()
    argument = f"--catalog=lake={lake.as_uri()}"
    with (
        run_sqlite(stand_in, directory) as server,
        run_writable_cluster(binary_directory, directory, server, argument) as cluster,
    ):
        server.writer.create_namespace("marts")
        cluster.lake = lake
        yield cluster


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


@pytest.fixture(params=["db", "pg_temp"])
def view(request):
    return f"{request.param}.v{uuid.uuid4().hex}"


def fetch_view(connection, view):
    return connection.execute(f"SELECT * FROM {view}").fetchall()


def test_unqualified_names_keep_their_schemas(connection, table, view):
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 1 AS a")
    connection.execute(f"CREATE TABLE marts.{table}_2 AS SELECT 2 AS b")
    connection.execute("SET search_path = marts, db")
    connection.execute(f"CREATE VIEW {view} AS SELECT a, b FROM {table}, {table}_2")
    connection.execute(f"CREATE TABLE marts.{table} AS SELECT 7 AS a")
    connection.execute("RESET search_path")
    assert fetch_view(connection, view) == [(1, 2)]


def test_column_list_renames_by_position(connection, table, view):
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 'HAM' AS origin, 'NYC' AS destination")
    connection.execute(
        f"CREATE VIEW {view} (destination, origin, a, b) AS "
        f"SELECT * FROM db.{table}, (SELECT 1 AS origin, 2 AS origin) other"
    )
    rows = connection.execute(f"SELECT origin, destination, a, b FROM {view}").fetchall()
    assert rows == [("NYC", "HAM", 1, 2)]


def test_name_of_the_creators_database_keeps_its_meaning(cluster, connection, table):
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 1 AS a")
    with psycopg.connect(connection.info.dsn, dbname="sales", autocommit=True) as creator:
        (database,) = creator.execute("SELECT current_database()").fetchone()
        creator.execute(f"CREATE VIEW db.{table}_view AS SELECT a FROM {database}.db.{table}")
    assert fetch_view(connection, f"db.{table}_view") == [(1,)]


def test_recreated_table_is_matched_by_name(connection, table, view):
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 1 AS a, 2 AS b")
    connection.execute(f"CREATE VIEW {view} AS SELECT x, y FROM db.{table} t (x, y)")
    connection.execute(f"DROP TABLE db.{table}")
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 2 AS b, 1 AS a")
    assert fetch_view(connection, view) == [(1, 2)]


@pytest.mark.parametrize("is_delta", [True, False], ids=["delta", "directory"])
def test_added_column_of_another_format_is_not_seen(cluster, connection, table, view, is_delta):
    directory, source = cluster.lake / "db" / table, f"lake.db.{table}"
    directory.mkdir(parents=True)

    def write_rows(**columns):
        if is_delta:
            write_deltalake(directory, pa.table(columns), mode="overwrite", schema_mode="overwrite")
        else:
            pq.write_table(pa.table(columns), directory / "rows.parquet")

    write_rows(id=[1, 1])
    connection.execute(
        f"CREATE VIEW {view} AS SELECT (SELECT count(*) FROM (SELECT DISTINCT * FROM {source}) t), "
        f"(SELECT count(*) FROM {source} NATURAL JOIN (SELECT 1 AS id, 'a' AS kind) k) AS joined"
    )
    write_rows(kind=["a", "b"], id=[1, 1])
    wait_until(lambda: len(connection.execute(f"SELECT * FROM {source}").description) == 2)
    assert fetch_view(connection, view) == [(1, 2)]


def test_literals_keep_the_creators_time_zone(connection, view):
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    connection.execute(f"CREATE VIEW {view} AS SELECT timestamptz '2024-07-01 09:00' AS at")
    connection.execute("SET TimeZone = 'UTC'")
    assert connection.execute(f"SELECT at::text FROM {view}").fetchone() == (
        "2024-07-01 00:00:00+00",
    )


def test_postgres_types_are_those_of_the_query(connection, view):
    query = """SELECT '{"a": 4}'::jsonb AS body, '[1,  2]'::json AS items, 4::numeric AS degrees,
        1e20::numeric AS large, 1::smallint AS small, 'x' AS label,
        ARRAY['1'::jsonb] AS parts, ARRAY[1.50::numeric] AS rates, NULL AS nothing"""
    connection.execute(f"CREATE VIEW {view} AS {query}")
    connection.execute(f"CREATE VIEW {view}_outer AS SELECT * FROM {view}")
    results = []
    for source in [f"({query})", view, f"{view}_outer"]:
        cursor = connection.execute(
            f"""SELECT *, body = '{{"a":4}}', body || '{{"b": 1}}', degrees || ' C',
            to_jsonb(parts) FROM {source} v"""
        )
        results.append(([it.type_code for it in cursor.description], repr(cursor.fetchall())))
    assert results == [results[0]] * 3


def test_char_column_keeps_its_padding(connection, view):
    connection.execute(f"CREATE VIEW {view} AS SELECT 'ab'::char(4) AS code")
    rows = connection.execute(f"SELECT code, code = 'ab', code || '.' FROM {view}").fetchall()
    assert rows == [("ab  ", True, "ab.")]
    for operand in ("'ab '", "'ab  '::varchar"):
        assert connection.execute(f"SELECT code = {operand} FROM {view}").fetchall() == [(True,)]


def test_trino_wildcard_beside_an_unnamed_column(cluster, table):
    client = connect_trino(cluster.nodes[0])
    fetch_rows(client, f"CREATE VIEW db.{table} (b, c) AS SELECT *, a + 1 FROM (VALUES 1) t (a)")
    assert fetch_rows(client, f"SELECT c, b FROM db.{table}") == [[2, 1]]


@pytest.mark.parametrize(
    "query",
    ["SELECT parts FROM {0} UNION ALL SELECT parts FROM {0}", "SELECT parts || parts FROM {0}"],
)
@pytest.mark.parametrize(
    ("field_type", "literal", "path"),
    [
        ("varbinary", "X'6162'", ""),
        ("array(varbinary)", "ARRAY[X'6162']", "[1]"),
        ("row(body varbinary)", "ROW(X'6162')", ".body"),
    ],
)
def test_computed_array_of_rows_with_binary_field(
    cluster, connection, table, query, field_type, literal, path
):
    client = connect_trino(cluster.nodes[0])
    row = f"CAST(ROW({literal}, 1) AS row(payload {field_type}, size integer))"
    fetch_rows(client, f"CREATE TABLE db.{table} AS SELECT ARRAY[{row}, NULL] AS parts")
    query = query.format(f"db.{table}")
    fetch_rows(client, f"CREATE VIEW db.{table}_view AS SELECT * FROM ({query}) t(parts)")
    sql = f"SELECT DISTINCT parts[1].payload{path}, parts[2] IS NULL FROM db.{table}_view"
    assert fetch_rows(client, sql) == [[b"ab", True]]
    assert connection.execute(sql).fetchall() == [(b"ab", True)]


def test_trino_types_are_those_of_the_query(cluster, connection, table):
    zoned = "TIMESTAMP '2024-06-30 22:30:00.000 UTC' AT TIME ZONE 'Asia/Tokyo'"
    query = f"""SELECT json_extract('{{"a": "x"}}', '$.a') AS j, TINYINT '1' AS i,
        TIMESTAMP '2026-01-02 03:04:05' AS t, {zoned} AS z,
        ARRAY[{zoned}] AS a, MAP(ARRAY[1], ARRAY[{zoned}]) AS m,
        CAST(ROW({zoned}) AS ROW(z timestamp(3) with time zone)) AS r"""
    client = connect_trino(cluster.nodes[0], timezone="UTC")
    fetch_rows(client, f"CREATE VIEW db.{table} AS {query}")
    items = "CAST(j AS varchar), CAST(t AS varchar), typeof(i)"
    items += ", hour(z), hour(a[1]), hour(m[1]), hour(r.z)"
    rows = fetch_rows(client, f"SELECT {items} FROM db.{table}")
    assert rows == [["x", "2026-01-02 03:04:05", "tinyint", 7, 7, 7, 7]]
    items = "j, extract(hour FROM z), extract(hour FROM a[1]), extract(hour FROM (r).z)"
    assert connection.execute(f"SELECT {items} FROM db.{table}").fetchall() == [('"x"', 22, 22, 22)]


def test_view_without_a_binding_is_read(cluster, connection, stand_in, table):
    """That is how 1ef05d79 stored it."""
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 4 AS a")
    connection.execute("SET search_path = db")
    connection.execute(f"CREATE VIEW {table}_view AS SELECT *, to_jsonb(a) AS b FROM {table}")
    (path,) = stand_in.root.glob(f"**/{table}_view*/metadata/*.metadata.json")
    metadata = json.loads(path.read_text())
    del metadata["versions"][0]["summary"]["shoal.binding"]
    path.write_text(json.dumps(metadata))
    # Other stored views rely on the declared type, which is text.
    rows = connection.execute(f"SELECT a, b, length(b) FROM {table}_view").fetchall()
    assert rows == [(4, "4", 1)]


def test_dropped_column_is_an_error(connection, table, view):
    connection.execute(f"CREATE TABLE db.{table} AS SELECT 1 AS a, 2 AS b")
    connection.execute(
        f"CREATE VIEW {view} AS SELECT (SELECT b FROM db.{table}) FROM (SELECT 7 AS b) other"
    )
    connection.execute(f"CREATE OR REPLACE TABLE db.{table} AS SELECT 1 AS a")
    with pytest.raises(errors.SyntaxErrorOrAccessRuleViolation, match="no longer matches"):
        fetch_view(connection, view)
