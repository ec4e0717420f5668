"""Each statement that writes, in each kind of catalog, with pyiceberg as the other engine."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from psycopg import errors

from support.catalog_servers import run_glue, run_hadoop, run_postgres, run_seaweedfs, run_sqlite
from support.writable_clusters import run_writable_cluster

CATALOGS = [run_hadoop, run_sqlite, run_postgres, run_glue, run_seaweedfs]


@pytest.fixture(scope="module", params=CATALOGS, ids=lambda it: it.__name__)
def cluster(request, binary_directory, stand_in, tmp_path_factory):
    directory = tmp_path_factory.mktemp("writes")
    with (
        request.param(stand_in, directory) as server,
        run_writable_cluster(binary_directory, directory, server, node_count=2) as cluster,
    ):
        cluster.can_rename = request.param in (run_sqlite, run_postgres)
        yield cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        yield connection


def read_rows(cluster, connection, name):
    """Return the rows on which both engines agree."""
    rows = sorted(connection.execute(f"SELECT * FROM {name}").fetchall(), key=str)
    other_rows = cluster.load_table(name).scan().to_arrow().to_pylist()
    assert sorted((tuple(it.values()) for it in other_rows), key=str) == rows
    return rows


def test_create_insert_and_truncate(cluster, connection):
    cursor = connection.execute("CREATE TABLE db.a (id bigint NOT NULL, city varchar(9))")
    assert cursor.statusmessage == "CREATE TABLE"
    assert read_rows(cluster, connection, "db.a") == []
    cursor = connection.execute("INSERT INTO db.a VALUES (1, 'Oslo'), ('2', NULL)")
    assert (cursor.statusmessage, cursor.description) == ("INSERT 0 2", None)
    connection.execute("INSERT INTO db.a (city, id) VALUES (%s, %s)", ["Bern", 3])
    connection.execute("INSERT INTO db.a SELECT max(id) + 1 FROM db.a")
    assert read_rows(cluster, connection, "db.a") == [
        (1, "Oslo"),
        (2, None),
        (3, "Bern"),
        (4, None),
    ]
    assert cluster.load_table("db.a").current_snapshot().summary["total-records"] == "4"

    with pytest.raises(errors.NotNullViolation, match='"id"'):
        connection.execute("INSERT INTO db.a VALUES (5, 'Rome'), (NULL, 'Riga')")
    with pytest.raises(errors.DuplicateTable):
        connection.execute("CREATE TABLE db.a AS SELECT 1 AS id")
    connection.execute("CREATE TABLE IF NOT EXISTS db.a AS SELECT 1 AS id")
    assert len(read_rows(cluster, connection, "db.a")) == 4
    connection.execute("TRUNCATE db.a")
    assert read_rows(cluster, connection, "db.a") == []


def test_replacement_keeps_the_history(cluster, connection):
    sql = "CREATE TABLE db.b AS SELECT n AS id, n::text AS label FROM generate_series(1, 2) t(n)"
    assert connection.execute(sql).statusmessage == "SELECT 2"
    first_id = cluster.load_table("db.b").current_snapshot().snapshot_id

    connection.execute(
        "CREATE OR REPLACE TABLE db.b PARTITIONED BY (label) AS SELECT -id AS label, id FROM db.b"
    )
    connection.execute("INSERT INTO db.b VALUES (7, 8)")

    assert read_rows(cluster, connection, "db.b") == [(-1, 1), (-2, 2), (7, 8)]
    sql = f"SELECT * FROM db.b FOR VERSION AS OF {first_id} ORDER BY id"
    assert connection.execute(sql).fetchall() == [(1, "1"), (2, "2")]


def test_failed_creation_leaves_no_table(cluster, connection):
    with pytest.raises(errors.DivisionByZero):
        connection.execute(
            "CREATE TABLE db.c AS SELECT 1 / n AS c FROM generate_series(-5, 5) t(n)"
        )
    with pytest.raises(errors.UndefinedTable):
        connection.execute("SELECT * FROM db.c")
    connection.execute("CREATE TABLE db.c AS SELECT 1 AS c")
    assert read_rows(cluster, connection, "db.c") == [(1,)]


def test_concurrent_inserts_all_commit_once(cluster, connection):
    connection.execute("CREATE TABLE db.d (id int)")
    # moto and SeaweedFS compare and swap in two steps, so they would lose commits of any engine.
    is_atomic = not cluster.server.url.startswith(("glue:", "http:"))

    def insert_row(value):
        with cluster.connect(value % 2) as own_connection:
            own_connection.execute(f"INSERT INTO db.d VALUES ({value})")

    with ThreadPoolExecutor(4 if is_atomic else 1) as executor:
        list(executor.map(insert_row, range(10)))

    assert read_rows(cluster, connection, "db.d") == [(it,) for it in range(10)]


def test_commits_alternate_with_those_of_pyiceberg(cluster, connection):
    if cluster.is_hadoop:
        pytest.skip("pyiceberg cannot commit to this layout")
    connection.execute("CREATE TABLE db.e PARTITION BY (id) AS SELECT 1::bigint AS id")
    cluster.load_table("db.e").append(pa.table({"id": [2]}))
    connection.execute("INSERT INTO db.e VALUES (3)")
    cluster.load_table("db.e").delete("id = 1")
    assert read_rows(cluster, connection, "db.e") == [(2,), (3,)]


def test_drop_and_rename_delete_no_file(cluster, connection):
    connection.execute("CREATE TABLE db.f AS SELECT 1 AS id")
    table, name = cluster.load_table("db.f"), "db.f"
    # A speculative copy of the writing task may have left another file.
    (data_path,) = [it.file.file_path for it in table.scan().plan_files()]
    if cluster.can_rename:
        connection.execute("CREATE TABLE db.taken (id int)")
        with pytest.raises(errors.DuplicateTable):
            connection.execute("ALTER TABLE db.f RENAME TO taken")
        connection.execute("ALTER TABLE db.f RENAME TO g")
        name = "db.g"
    else:
        # SeaweedFS has no such endpoint.
        with pytest.raises(errors.Error, match=r"atomically|HTTP 404"):
            connection.execute("ALTER TABLE db.f RENAME TO g")
    assert read_rows(cluster, connection, name) == [(1,)]
    if cluster.is_hadoop:
        with pytest.raises(errors.FeatureNotSupported, match="atomically"):
            connection.execute(f"DROP TABLE {name}")
        return

    connection.execute(f"DROP TABLE {name}")

    for sql in (f"DROP TABLE {name}", f"SELECT * FROM {name}", f"INSERT INTO {name} VALUES (1)"):
        with pytest.raises(errors.UndefinedTable):
            connection.execute(sql)
    connection.execute(f"DROP TABLE IF EXISTS {name} CASCADE")
    # SeaweedFS deletes the files itself.
    assert cluster.server.url.startswith("http:") or data_path in cluster.list_parquet_files(table)


def test_schema_is_dropped_only_if_it_is_empty(cluster, connection):
    connection.execute("CREATE SCHEMA team")
    connection.execute("CREATE SCHEMA IF NOT EXISTS team")
    connection.execute("SET search_path = team")
    connection.execute("CREATE TABLE notes AS SELECT 'a' AS text")
    assert read_rows(cluster, connection, "team.notes") == [("a",)]
    with pytest.raises(errors.SyntaxErrorOrAccessRuleViolation, match="not empty"):
        connection.execute("DROP SCHEMA team CASCADE")
    if cluster.can_rename:
        connection.execute("DROP TABLE notes")
        connection.execute("DROP SCHEMA team")
        with pytest.raises(errors.InvalidSchemaName):
            connection.execute("CREATE TABLE notes (id int)")
