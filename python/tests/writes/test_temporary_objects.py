"""Temporary tables and views, `query_result` as a relation, and writes within a transaction."""

import os
import signal
from pathlib import Path

import psycopg
import pytest
import requests
from psycopg import errors

from support.catalog_servers import run_sqlite
from support.local_nodes import PASSWORD, call_api, connect_postgres
from support.nodes import wait_until
from support.writable_clusters import WritableCluster

# Its rows fill several files.
LARGE_QUERY = "SELECT i, md5(i::text) AS digest FROM generate_series(1, 300000) AS g(i)"
LARGE_SUM = 300_000 * 300_001 // 2
ALL_TYPES = """SELECT true AS a, 1::smallint AS b, 2 AS c, 3::bigint AS d, 1.5::real AS e,
    'NaN'::float8 AS f, 1.50::numeric(9, 2) AS g, 1 / 3.0 AS h, date '2024-02-29' AS i,
    time '01:02:03.4' AS j, timestamp '2024-01-01 01:02' AS k, timestamptz '2024-01-01 00:00Z' AS l,
    interval '1 month 2 days 3.5 seconds' AS m, 'é' AS n, '\\x00ff'::bytea AS o,
    '00000000-0000-0000-0000-000000000005'::uuid AS p, ARRAY[1, NULL] AS q, ARRAY['a'] AS r,
    NULL AS s, ARRAY['00000000-0000-0000-0000-000000000005'::uuid] AS t"""


def fetch_rows(connection, sql, parameters=None):
    return connection.execute(sql, parameters).fetchall()


def run_for_id(connection, sql):
    notices = []
    connection.add_notice_handler(lambda it: notices.append(it.message_primary))
    connection.execute(sql)
    return notices[0].removeprefix("query_id=")


@pytest.fixture
def own_cluster(binary_directory, stand_in, tmp_path):
    """A cluster without nodes."""
    with (
        run_sqlite(stand_in, tmp_path) as server,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        server.writer.create_namespace("db")
        yield cluster


@pytest.mark.parametrize("node_index", [0, 1])
def test_table_is_filled_read_and_dropped(cluster, node_index):
    with cluster.connect(node_index) as connection:
        cursor = connection.execute(f"CREATE TEMP TABLE t AS {LARGE_QUERY}")
        assert cursor.statusmessage == "SELECT 300000"
        cursor = connection.execute("INSERT INTO t (i) VALUES (%s), (-2)", ["-1"])
        assert cursor.statusmessage == "INSERT 0 2"
        connection.execute("INSERT INTO pg_temp.t SELECT * FROM t WHERE i < 0")
        sql = "SELECT count(*), count(digest), sum(i) FROM t"
        assert fetch_rows(connection, sql) == [(300_004, 300_000, LARGE_SUM - 6)]
        sql = "SELECT count(*) FROM t a JOIN t b USING (digest) WHERE a.i % 2 = 0"
        assert fetch_rows(connection, sql) == [(150_000,)]
        assert fetch_rows(connection, "SELECT i FROM t ORDER BY i DESC LIMIT 1") == [(300_000,)]
        connection.execute("ALTER TABLE t RENAME TO u; TRUNCATE u")
        assert fetch_rows(connection, "TABLE u") == []
        connection.execute("DROP TABLE u; DROP TABLE IF EXISTS pg_temp.u")
        with pytest.raises(errors.UndefinedTable):
            connection.execute("TABLE u")


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_every_type_is_kept(connection, kind):
    def describe_rows(sql):
        cursor = connection.execute(sql)
        return repr(cursor.fetchall()), [(it.name, it.type_code) for it in cursor.description]

    connection.execute(f"CREATE TEMPORARY {kind} t AS {ALL_TYPES}")
    assert describe_rows("TABLE t") == describe_rows(ALL_TYPES)
    query_id = run_for_id(connection, ALL_TYPES)
    assert describe_rows(f"SELECT * FROM query_result('{query_id}') LIMIT 1") == describe_rows(
        ALL_TYPES
    )


def test_many_small_insertions_move_to_files(connection):
    connection.execute("CREATE TEMP TABLE t (i int NOT NULL, padding text)")
    rows = [(index, "x" * 9000) for index in range(50)]
    notices = []
    connection.add_notice_handler(notices.append)
    connection.cursor().executemany("INSERT INTO t VALUES (%s, %s)", rows)
    connection.execute("INSERT INTO t VALUES (50, left(md5(random()::text), 0)), (51, NULL)")
    rows += [(50, ""), (51, None)]
    assert notices == [], "no statement has become a query"
    assert fetch_rows(connection, "TABLE t ORDER BY i") == rows
    assert "splits=4" in str(fetch_rows(connection, "EXPLAIN TABLE t"))


@pytest.mark.parametrize("user", ["analyst", "dashboard"])
def test_sessions_never_see_each_others_objects(cluster, user):
    """Repeated queries use templates, shared results and incremental evaluation."""
    with cluster.connect() as owner:
        owner.execute(f"CREATE OR REPLACE TABLE db.hidden AS {LARGE_QUERY}")
    connections = [connect_postgres(cluster.nodes[0], user) for _ in range(4)]
    for connection in connections:
        connection.execute("SET search_path = db")
    connections[1].execute("CREATE TEMP TABLE hidden AS SELECT -i AS i, digest FROM hidden")
    connections[2].execute("CREATE TEMP TABLE hidden AS SELECT 7::bigint AS i, 'a' AS digest")
    connections[3].execute("CREATE TEMP VIEW hidden AS SELECT 2 * i AS i, digest FROM hidden")
    for _ in range(6):
        sums = [fetch_rows(it, "SELECT sum(i) FROM hidden")[0][0] for it in connections]
        assert sums == [LARGE_SUM, -LARGE_SUM, 7, 2 * LARGE_SUM]
    sql = "SELECT table_type FROM information_schema.tables WHERE table_schema = 'pg_temp'"
    listings = [fetch_rows(it, sql) for it in connections]
    assert listings == [[], [("LOCAL TEMPORARY",)], [("LOCAL TEMPORARY",)], [("VIEW",)]]
    connections[1].execute("DISCARD ALL")
    connections[2].execute("DISCARD TEMP")
    for connection in connections[:3]:
        with connection, pytest.raises(errors.UndefinedTable):
            connection.execute("TABLE pg_temp.hidden")
    connections[3].close()


def test_view_keeps_the_meaning_of_its_names(connection):
    connection.execute("CREATE OR REPLACE TABLE db.source AS SELECT 1 AS i")
    connection.execute("SET search_path = db; CREATE TEMP TABLE extra (i int)")
    connection.execute("CREATE TEMP VIEW v (n) AS TABLE source UNION ALL TABLE extra")
    connection.execute("SET search_path = ''; CREATE TEMP TABLE source AS SELECT 100 AS i")
    connection.execute("INSERT INTO extra VALUES (2); INSERT INTO db.source VALUES (3)")
    assert fetch_rows(connection, "SELECT n FROM v ORDER BY 1") == [(1,), (2,), (3,)]


def test_transaction_decides_the_changes(connection):
    connection.execute("CREATE TEMP TABLE t AS SELECT 1 AS i")
    connection.execute("CREATE TEMP TABLE emptied (i int) ON COMMIT DELETE ROWS")
    connection.execute("BEGIN; INSERT INTO t VALUES (2); DROP TABLE emptied; ROLLBACK")
    connection.execute("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT s; TRUNCATE t; ROLLBACK TO s")
    connection.execute("CREATE TEMP TABLE dropped ON COMMIT DROP AS SELECT 4 AS i")
    connection.execute("INSERT INTO emptied TABLE dropped; INSERT INTO t TABLE emptied; COMMIT")
    with pytest.raises(errors.DivisionByZero):
        connection.execute("INSERT INTO t VALUES (5); SELECT 1 / 0")
    assert fetch_rows(connection, "TABLE t ORDER BY i") == [(1,), (3,), (4,)]
    assert fetch_rows(connection, "TABLE emptied") == []
    with pytest.raises(errors.UndefinedTable):
        connection.execute("TABLE dropped")


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("CREATE TEMP TABLE t (j int)", "42P07"),
        ("CREATE TEMP TABLE db.u (j int)", "42000"),
        ("CREATE TEMP TABLE u AS SELECT 1 AS a, 2 AS a", "42000"),
        ("CREATE TEMP TABLE u (i int) PARTITIONED BY (i)", "0A000"),
        ("INSERT INTO t VALUES (2), (NULL)", "23502"),
        ("INSERT INTO t VALUES (2, 3)", "42601"),
        ("INSERT INTO t (j) VALUES (2)", "42703"),
        ("INSERT INTO t SELECT 1 / (i - 200000) FROM generate_series(1, 300000) g(i)", "22012"),
        ("DELETE FROM t", "0A000"),
        ("DROP VIEW t", "42000"),
        ("CREATE VIEW db.v AS TABLE t", "42000"),
        ("CREATE UNIQUE INDEX ON t (i)", "25006"),
        ("SELECT * FROM t FOR VERSION AS OF 1", "0A000"),
        ("SELECT 1 FROM query_result('00000000000000000000000000000000')", "42704"),
    ],
)
def test_invalid_statement_changes_nothing(connection, sql, sqlstate):
    connection.execute("CREATE TEMP TABLE t (i int NOT NULL); INSERT INTO t VALUES (1)")
    with pytest.raises(errors.Error) as caught:
        connection.execute(sql)
    assert caught.value.sqlstate == sqlstate, caught.value
    assert fetch_rows(connection, "TABLE t") == [(1,)]


def test_saved_result_is_a_relation(cluster, connection):
    query_id = run_for_id(connection, f"SELECT *, i FROM ({LARGE_QUERY}) AS t")
    sql = f"SELECT sum(query_result.i), sum(i_3) FROM query_result('{query_id}')"
    assert call_api(cluster.nodes[1], "/v1/queries", sql=sql).status_code == 202
    assert fetch_rows(connection, sql) == [(LARGE_SUM, LARGE_SUM)]
    sql = "SELECT r.n FROM query_result(%s) AS r (n) JOIN (VALUES (5)) AS v (n) USING (n)"
    assert fetch_rows(connection, sql, [query_id]) == [(5,)]
    connection.execute(f"CREATE TABLE db.kept AS SELECT i FROM query_result('{query_id}')")
    assert fetch_rows(connection, "SELECT sum(i) FROM db.kept") == [(LARGE_SUM,)]

    failed = call_api(cluster.nodes[0], "/v1/queries", sql="SELECT 1 / (i - 5) FROM db.kept")
    with pytest.raises(errors.DivisionByZero):
        connection.execute(f"SELECT 1 FROM query_result('{failed.json()['query_id']}')")
    refusal = call_api(cluster.nodes[0], "/v1/queries", sql="CREATE TEMP TABLE t AS SELECT 1")
    assert "query_result" in refusal.json()["error"]["message"]


def test_saved_rows_keep_their_owner_and_policy_checks(own_cluster):
    def configure_users(maria_settings):
        users = {
            "owner": "tables = ['db.*'], write_tables = ['db.*']",
            "maria": maria_settings,
            "other": "tables = ['db.*']",
        }
        lines = [f"users.{key} = {{ password = '{PASSWORD}', {it} }}" for key, it in users.items()]
        own_cluster.write_config("\n".join(lines))

    def is_denied(sql):
        try:
            maria.execute(sql)
        except errors.InsufficientPrivilege:
            return True
        return False

    configure_users("tables = ['db.*']")
    node = own_cluster.start_node()
    with connect_postgres(node, "owner") as owner:
        owner.execute("CREATE TABLE db.secret AS SELECT 1 AS i UNION SELECT 2")
    with connect_postgres(node, "maria") as maria, connect_postgres(node, "other") as other:
        first_id = run_for_id(maria, "TABLE db.secret")
        derived_id = run_for_id(maria, f"SELECT i + 1 FROM query_result('{first_id}')")
        maria.execute("CREATE TEMP TABLE copy AS TABLE db.secret")
        maria.execute("CREATE TEMP TABLE second_copy AS TABLE copy")
        maria.execute("CREATE TEMP VIEW v AS TABLE db.secret")
        with pytest.raises(errors.UndefinedObject):
            other.execute(f"SELECT i FROM query_result('{first_id}')")
        reads = [f"SELECT 1 FROM query_result('{it}')" for it in (first_id, derived_id)]
        reads += [f"SELECT * FROM query_result('{derived_id}')", "TABLE copy", "TABLE second_copy"]
        assert not any(map(is_denied, reads))

        configure_users("tables = ['db.*'], row_filters = { 'db.secret' = 'i = 2' }")
        os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda: is_denied("TABLE copy"))
        assert fetch_rows(maria, "TABLE v") == [(2,)]
        assert all(map(is_denied, reads))
        configure_users("tables = []")
        os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda: is_denied("TABLE v"))
        assert all(map(is_denied, reads))


def test_read_only_node_enforces_the_quota(own_cluster):
    own_cluster.start_node("--temporary-limit=20MiB", allows_writes=False)
    with own_cluster.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE t AS {LARGE_QUERY}")
        for sql in [f"CREATE TEMP TABLE u AS {LARGE_QUERY}", "INSERT INTO t TABLE t"]:
            with pytest.raises(errors.ProgramLimitExceeded, match="--temporary-limit"):
                connection.execute(sql)
        connection.execute(f"DROP TABLE t; CREATE TEMP TABLE u AS {LARGE_QUERY}")
        file_count = len(list_ledger_files(own_cluster))
        with (
            pytest.raises(errors.ProgramLimitExceeded, match="upload exceeds"),
            connection.cursor().copy("COPY u FROM STDIN") as copy,
        ):
            copy.write(f"1\t{'x' * 1000}\n" * 30_000)
        assert fetch_rows(connection, "SELECT sum(i) FROM u") == [(LARGE_SUM,)]
        # Only the files in flight at the failure are left to the ledger's collection.
        assert len(list_ledger_files(own_cluster)) <= file_count + 8


def list_ledger_files(cluster) -> list[Path]:
    return list((cluster.directory / "ledger" / "files").glob("*/*"))


def test_query_on_a_temporary_table_survives_its_sessions_node(own_cluster):
    first, second = own_cluster.start_node(), own_cluster.start_node()
    own_cluster.wait_for_members()
    connection = own_cluster.connect()
    connection.execute(f"CREATE TEMP TABLE t AS {LARGE_QUERY}; INSERT INTO t VALUES (1, 'inline')")
    query_ids = []

    def kill_driver(notice):
        query_ids.append(notice.message_primary.removeprefix("query_id="))
        os.kill(first["pid"], signal.SIGKILL)

    connection.add_notice_handler(kill_driver)
    sql = "SELECT sum(i) FROM t WHERE md5(repeat(digest, 200)) <> ''"
    with pytest.raises(psycopg.OperationalError):
        connection.execute(sql)
    response = requests.get(f"http://{second['http']}/v1/queries/{query_ids[0]}/result", timeout=60)
    assert response.json()["rows"] == [[LARGE_SUM + 1]]
    assert call_api(second, f"/v1/queries/{query_ids[0]}").json()["driver"] == second["id"]


def test_transaction_commits_its_writes_to_one_table_together(cluster):
    def count_rows():
        return fetch_rows(reader, "SELECT count(*) FROM db.staged")[0][0]

    with cluster.connect(1) as writer, cluster.connect() as reader:
        writer.execute("BEGIN; CREATE TABLE db.staged (i int NOT NULL, j int) PARTITIONED BY (i)")
        writer.execute("INSERT INTO db.staged VALUES (1); SAVEPOINT s")
        writer.execute("INSERT INTO db.staged VALUES (2); ROLLBACK TO s")
        writer.execute("INSERT INTO db.staged (j, i) SELECT 7, i + 2 FROM db.staged")
        with pytest.raises(errors.UndefinedTable):
            count_rows()
        writer.execute("COMMIT")
        assert fetch_rows(reader, "TABLE db.staged ORDER BY i") == [(1, None), (3, 7)]
        table = cluster.load_table("db.staged")
        assert (len(table.snapshots()), len(table.spec().fields)) == (1, 1)
        assert [it.required for it in table.schema().fields] == [True, False]

        for ending, expected_count in [("ROLLBACK", 2), ("COMMIT", 4)]:
            writer.execute("BEGIN; INSERT INTO db.staged TABLE db.staged")
            assert count_rows() == 2
            writer.execute(ending)
            assert count_rows() == expected_count
        for sql in ["TABLE db.staged", "CREATE TABLE db.second (i int)", "TRUNCATE db.staged"]:
            with pytest.raises(errors.ActiveSqlTransaction):
                writer.execute(f"BEGIN; INSERT INTO db.staged VALUES (9); {sql}")
            assert writer.execute("COMMIT").statusmessage == "ROLLBACK"

        writer.execute("BEGIN; DROP TABLE db.staged; CREATE TABLE db.staged AS SELECT 'a' AS k")
        assert count_rows() == 4
        writer.execute("COMMIT")
        assert fetch_rows(reader, "TABLE db.staged") == [("a",)]

        writer.execute("BEGIN; CREATE TEMP TABLE t (i int); INSERT INTO db.staged VALUES ('b')")
        reader.execute("BEGIN; DROP TABLE db.staged; COMMIT")
        with pytest.raises(errors.SerializationFailure):
            writer.execute("COMMIT")
        with pytest.raises(errors.UndefinedTable):
            writer.execute("TABLE t")
