"""A transaction writes the table that it found, and its modes hold in every protocol."""

import itertools
import sqlite3
import time
from contextlib import closing

import psycopg
import pyarrow as pa
import pytest
import requests
import trino
from adbc_driver_flightsql import dbapi as flight
from psycopg import errors, pq
from trino.transaction import IsolationLevel

from shoal_verify.postgres import run_postgres
from support.local_nodes import call_api
from support.trino_client import connect_trino
from support.trino_client import fetch_rows as fetch_trino_rows

TABLE_NUMBERS = itertools.count()
SWAP = (
    "CREATE TABLE {t}_next AS SELECT 7 AS id; DROP TABLE {t}; ALTER TABLE {t}_next RENAME TO {name}"
)


@pytest.fixture
def table(connection):
    name = f"db.transacted_{next(TABLE_NUMBERS)}"
    connection.execute(f"CREATE TABLE {name} AS SELECT * FROM (VALUES (1), (2), (3)) AS v(id)")
    return name


@pytest.fixture(params=[0, 1], ids=["local", "forwarded"])
def writer(cluster, request):
    with cluster.connect(request.param) as connection:
        yield connection


def list_ids(connection, table):
    return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY 1")]


def test_replacement_reads_the_table_as_it_was(writer, connection, table):
    connection.execute(f"CREATE VIEW {table}_view AS TABLE {table}")
    snapshot_id = connection.execute(
        f'SELECT snapshot_id FROM db."{table[3:]}$snapshots"'
    ).fetchone()[0]
    for query, expected in [
        (f"SELECT * FROM {table} WHERE id > 1", [2, 3]),
        (f"SELECT id + 1 AS id FROM {table}_view", [3, 4]),
        (f"SELECT 4 AS id WHERE 4 IN (TABLE {table})", [4]),
        (f"SELECT * FROM {table} FOR VERSION AS OF {snapshot_id}", [1, 2, 3]),
    ]:
        writer.execute(f"BEGIN; CREATE OR REPLACE TABLE {table} AS {query}")
        assert list_ids(writer, table) == expected
        writer.execute("COMMIT")
        assert list_ids(connection, table) == expected
    with pytest.raises(errors.UndefinedTable):
        writer.execute(f"BEGIN; DROP TABLE {table}; CREATE TABLE {table} AS TABLE {table}")


def test_search_path_decides_each_name_once(connection, table):
    name = table[3:]
    connection.execute("CREATE SCHEMA IF NOT EXISTS staging; SET search_path = staging, db")
    with pytest.raises(errors.ActiveSqlTransaction):
        connection.execute(f"BEGIN; DROP TABLE {name}; CREATE TABLE {name} (id int)")
    connection.execute(f"ROLLBACK; BEGIN; INSERT INTO {table} VALUES (4)")
    connection.execute(f"INSERT INTO {name} VALUES (5); COMMIT")
    connection.execute(f"BEGIN; CREATE TABLE {name} AS SELECT * FROM {name} WHERE id > 2")
    connection.execute(f"INSERT INTO staging.{name} VALUES (6); COMMIT")
    assert list_ids(connection, table) == [1, 2, 3, 4, 5]
    assert list_ids(connection, f"staging.{name}") == [3, 4, 5, 6]


@pytest.mark.parametrize(
    ("staged", "concurrent", "expected"),
    [
        ("DROP TABLE {t}", SWAP, [7]),
        ("DROP TABLE {t}; CREATE TABLE {t} AS SELECT 9 AS id", SWAP, [7]),
        ("INSERT INTO {t} VALUES (9)", SWAP, [7]),
        ("INSERT INTO {t} VALUES (9)", "CREATE OR REPLACE TABLE {t} AS SELECT 7 AS id, 8", [7]),
        ("CREATE OR REPLACE TABLE {t} AS TABLE {t}", "INSERT INTO {t} VALUES (4)", [1, 2, 3, 4]),
        ("DROP TABLE {t}", "INSERT INTO {t} VALUES (4)", [1, 2, 3, 4]),
    ],
)
def test_commit_fails_if_the_table_has_changed(
    writer, connection, table, staged, concurrent, expected
):
    writer.execute("BEGIN; " + staged.format(t=table))
    connection.execute(concurrent.format(t=table, name=table[3:]))
    with pytest.raises(errors.SerializationFailure):
        writer.execute("COMMIT")
    assert list_ids(writer, table) == expected


def test_commit_keeps_a_table_that_was_created_meanwhile(writer, connection, table):
    for index, (staged, sqlstate) in enumerate(
        [
            ("CREATE TABLE {t} (id int)", "42P07"),
            ("CREATE OR REPLACE TABLE {t} (id int)", "40001"),
            ("CREATE TABLE IF NOT EXISTS {t} (id int)", None),
            ("CREATE TABLE IF NOT EXISTS {t} (id int); INSERT INTO {t} VALUES (9)", "40001"),
        ]
    ):
        name = f"{table}_{index}"
        writer.execute("BEGIN; " + staged.format(t=name))
        connection.execute(f"CREATE TABLE {name} AS SELECT 7 AS id")
        assert (find_sqlstate(writer, "COMMIT"), list_ids(writer, name)) == (sqlstate, [7])


def test_concurrent_appends_both_commit(writer, connection, table):
    writer.execute(f"BEGIN; INSERT INTO {table} VALUES (4); SET TRANSACTION READ ONLY")
    connection.execute(f"INSERT INTO {table} VALUES (5)")
    writer.execute("COMMIT")
    assert list_ids(connection, table) == [1, 2, 3, 4, 5]


def test_repeatable_read_does_not_replace_rows_that_it_cannot_see(writer, connection, table):
    writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
    connection.execute(f"INSERT INTO {table} VALUES (4)")
    with pytest.raises(errors.SerializationFailure):
        writer.execute(f"CREATE OR REPLACE TABLE {table} AS TABLE {table}; COMMIT")
    assert list_ids(connection, table) == [1, 2, 3, 4]


def test_implicit_transaction_is_repeatable_and_sees_its_writes(writer, connection, table):
    writer.execute("SET default_transaction_isolation = 'repeatable read'")
    with writer.pipeline():
        assert list_ids(writer, table) == [1, 2, 3]
        connection.execute(f"INSERT INTO {table} VALUES (4)")
        assert list_ids(writer, table) == [1, 2, 3]
        writer.execute(f"INSERT INTO {table} VALUES (5)")
        assert list_ids(writer, table) == [1, 2, 3, 4, 5]
    writer.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; TABLE {table}")
    connection.execute(f"INSERT INTO {table} VALUES (6)")
    assert list_ids(writer, table) == [1, 2, 3, 4, 5, 6]


def test_batch_of_inserts_commits_as_one_write(cluster, writer, connection, table):
    sql = f"INSERT INTO {table} VALUES (100 / %s)"
    with pytest.raises(errors.DivisionByZero):
        writer.cursor().executemany(sql, [[25], [20], [0], [10]])
    assert list_ids(connection, table) == [1, 2, 3]
    writer.cursor().executemany(sql, [[25], [20], [10]])
    assert list_ids(connection, table) == [1, 2, 3, 4, 5, 10]
    assert len(cluster.load_table(table).snapshots()) == 2


@pytest.mark.parametrize("value", ["100 / %s /* selected */", "(SELECT 100 / %s)"])
def test_failed_batch_of_any_values_inserts_nothing(writer, connection, table, value):
    with pytest.raises(errors.DivisionByZero):
        writer.cursor().executemany(f"INSERT INTO {table} VALUES ({value})", [[25], [0]])
    assert list_ids(connection, table) == [1, 2, 3]


def test_batch_reads_its_own_rows(writer, connection, table):
    sql = f"INSERT INTO {table} VALUES ((SELECT max(id) + %s FROM {table}))"
    writer.cursor().executemany(sql, [[1], [2], [3]])
    assert list_ids(connection, table) == [1, 2, 3, 4, 6, 9]


def test_batch_continues_after_a_close_message(writer, connection, table):
    wire = writer.pgconn
    wire.enter_pipeline_mode()
    wire.send_query_params(f"INSERT INTO {table} VALUES (4)".encode(), [])
    wire.send_close_prepared(b"unused")
    wire.send_query_params(f"INSERT INTO {table} VALUES (1 / 0)".encode(), [])
    wire.pipeline_sync()
    while getattr(wire.get_result(), "status", None) != pq.ExecStatus.PIPELINE_SYNC:
        pass
    wire.exit_pipeline_mode()
    assert list_ids(connection, table) == [1, 2, 3]


def test_pipeline_runs_any_sequence_of_writes(writer, connection, table):
    connection.execute(f"CREATE TABLE {table}_other (id int)")
    with writer.pipeline():
        for target, value in [(table, 4), (table, 5), (f"{table}_other", 6), (table, 7)]:
            writer.execute(f"INSERT INTO {target} VALUES (%s)", [value])
        writer.execute(f"DELETE FROM {table} WHERE id IN (1, 5)")
        writer.execute(f"INSERT INTO {table} VALUES (8)")
        assert list_ids(writer, table) == [2, 3, 4, 7, 8]
        writer.execute(f"INSERT INTO {table} VALUES (9)")
        writer.execute("ROLLBACK")
    assert list_ids(connection, table) == [2, 3, 4, 7, 8]
    assert list_ids(connection, f"{table}_other") == [6]
    with pytest.raises(errors.DivisionByZero, match="are not rolled back: 1"):
        writer.execute(f"DELETE FROM {table}; SELECT 1 / 0")


def test_failed_batch_of_updates_changes_nothing(connection, table):
    with pytest.raises(errors.DivisionByZero):
        connection.cursor().executemany(f"UPDATE {table} SET id = 100 / %s", [[25], [0]])
    assert list_ids(connection, table) == [1, 2, 3]


def find_sqlstate(connection, sql):
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


INSERT = "INSERT INTO {t} VALUES (4)"
READ_ONLY_SESSION = "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY"
MODE_SCRIPTS = [
    ["BEGIN READ ONLY", INSERT, "ROLLBACK", INSERT],
    ["START TRANSACTION READ ONLY", "DROP TABLE {t}"],
    ["BEGIN", "SET TRANSACTION READ ONLY", "CREATE TABLE {t}_copy (id int)"],
    ["BEGIN READ ONLY", "DELETE FROM {t}"],
    ["BEGIN READ ONLY", "COMMIT AND CHAIN", INSERT],
    ["BEGIN READ ONLY", "RESET ALL", INSERT],
    ["BEGIN READ ONLY", "BEGIN", INSERT],
    ["BEGIN READ ONLY", "SET TRANSACTION READ WRITE", INSERT],
    ["BEGIN READ ONLY", "SELECT 1", "SET TRANSACTION READ WRITE"],
    ["BEGIN READ ONLY", "SELECT set_config('transaction_read_only', 'off', true)"],
    ["BEGIN", "SAVEPOINT a", "SET TRANSACTION READ ONLY", INSERT, "ROLLBACK TO a", INSERT],
    ["BEGIN", "SET transaction_read_only = on", "COMMIT", INSERT],
    ["BEGIN", "SELECT set_config('transaction_read_only', 'on', false)", "COMMIT", INSERT],
    ["BEGIN", READ_ONLY_SESSION, INSERT, "COMMIT", INSERT],
    ["BEGIN", "SELECT 1", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"],
    ["BEGIN", "SELECT 1", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE"],
    [READ_ONLY_SESSION, "TRUNCATE {t}", "UPDATE {t} SET id = 0", "BEGIN READ WRITE", INSERT],
    [READ_ONLY_SESSION, "BEGIN", "SET default_transaction_read_only = off", INSERT],
    ["SET TRANSACTION READ ONLY; " + INSERT, INSERT],
    [
        *["CREATE TEMP TABLE kept (id int)", READ_ONLY_SESSION, "INSERT INTO kept VALUES (1)"],
        *["INSERT INTO kept TABLE {t}", "ANALYZE kept", "TRUNCATE kept", "DROP TABLE kept"],
        *["CREATE TEMP TABLE other (id int)", "CREATE TEMP VIEW other AS SELECT 1"],
        *["ALTER TABLE kept RENAME TO other", "CREATE INDEX ON kept (id)", "DISCARD TEMP"],
    ],
]


def test_modes_match_postgres(cluster, table):
    def run_script(connection, script, name):
        with connection:
            sqlstates = [find_sqlstate(connection, sql.format(t=name)) for sql in script]
            connection.execute("COMMIT")
            return sqlstates, list_ids(connection, name)

    reference = f"transacted_{table[3:]}"
    with run_postgres() as dsn, psycopg.connect(dsn, autocommit=True) as postgres:
        postgres.execute(f"CREATE TABLE {reference} (id int)")
        postgres.execute(f"INSERT INTO {reference} VALUES (1), (2), (3)")
        for index, script in enumerate(MODE_SCRIPTS):
            expected = run_script(psycopg.connect(dsn, autocommit=True), script, reference)
            assert run_script(cluster.connect(index % 2), script, table) == expected, script


def test_read_only_setting_refuses_writes_in_every_protocol(cluster, connection, table):
    node, sql = cluster.nodes[1], f"DELETE FROM {table}"
    setting = {"default_transaction_read_only": "on"}
    reply = call_api(node, "/v1/queries", sql=sql, settings=setting)
    assert reply.json()["error"]["code"] == "25006"
    with pytest.raises(trino.exceptions.TrinoUserError, match="READ_ONLY_VIOLATION"):
        fetch_trino_rows(connect_trino(node, session_properties=setting), sql)
    options = {"adbc.flight.sql.rpc.call_header.shoal-set-default_transaction_read_only": "on"}
    with (
        flight.connect(f"grpc://{node['flight']}", options, autocommit=True) as client,
        client.cursor() as cursor,
    ):
        for statement in [sql, "CREATE TEMP TABLE t (id int)"]:
            with pytest.raises(flight.Error, match="read-only transaction"):
                cursor.execute(statement)
    connection.execute("BEGIN READ ONLY")
    with (
        pytest.raises(errors.ReadOnlySqlTransaction),
        connection.cursor().copy(f"COPY {table} FROM STDIN") as copy,
    ):
        copy.write_row([4])
    connection.execute("ROLLBACK")
    assert list_ids(connection, table) == [1, 2, 3]


def test_trino_transaction_refuses_writes(cluster, connection, table):
    client = connect_trino(cluster.nodes[0], isolation_level=IsolationLevel.READ_COMMITTED)
    for sql in [
        f"DELETE FROM {table}",
        f"DROP TABLE {table}",
        f"EXECUTE IMMEDIATE 'INSERT INTO {table} VALUES ?' USING 4",
    ]:
        assert fetch_trino_rows(client, f"SELECT count(*) FROM {table}") == [[3]]
        with pytest.raises(trino.exceptions.TrinoUserError, match="AUTOCOMMIT_WRITE_CONFLICT"):
            fetch_trino_rows(client, sql)
        client.rollback()

    def post_statement(sql, transaction_id="NONE", **headers):
        url = f"http://{cluster.nodes[0]['http']}/v1/statement"
        headers |= {"X-Trino-User": "analyst", "X-Trino-Transaction-Id": transaction_id}
        return requests.post(url, data=sql, headers=headers)

    started = post_statement("START TRANSACTION READ ONLY").headers
    reply = post_statement(f"DELETE FROM {table}", started["X-Trino-Started-Transaction-Id"])
    assert reply.json()["error"]["errorName"] == "READ_ONLY_VIOLATION"
    default = {"X-Trino-Session": "default_transaction_isolation=repeatable+read"}
    reply = post_statement("START TRANSACTION", **default)
    assert reply.json()["error"]["errorName"] == "NOT_SUPPORTED"
    assert list_ids(connection, table) == [1, 2, 3]


def test_repeatable_read_sees_all_tables_at_one_moment(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table}_copy AS TABLE {table}")
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        ids = list_ids(reader, table)
        connection.execute(f"INSERT INTO {table} VALUES (4); INSERT INTO {table}_copy VALUES (4)")
        assert list_ids(reader, f"{table}_copy") == ids


def test_repeatable_read_sees_no_snapshot_inside_a_commit(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table}_copy AS TABLE {table}")
    copy = cluster.load_table(f"{table}_copy")
    rows = copy.scan().to_arrow()
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        ids = list_ids(reader, table)
        with copy.transaction() as transaction:
            transaction.delete("true")
            connection.execute(f"INSERT INTO {table} VALUES (4)")
            transaction.append(rows)
        assert list_ids(reader, f"{table}_copy") == ids


def test_repeatable_read_advances_until_a_table_that_it_has_read_changes(writer, connection, table):
    second, third, fourth = (f"{table}_{it}" for it in range(3))
    for name in (second, third):
        connection.execute(f"CREATE TABLE {name} AS TABLE {table}")
    writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
    connection.execute(f"INSERT INTO {third} VALUES (4); INSERT INTO {second} VALUES (4)")
    assert list_ids(writer, second) == [1, 2, 3, 4]
    connection.execute(f"DELETE FROM {second}; DELETE FROM {third}")
    connection.execute(f"CREATE TABLE {fourth} AS TABLE {table}")
    assert list_ids(writer, third) == [1, 2, 3, 4]
    assert find_sqlstate(writer, f"TABLE {fourth}") == "40001"


def test_repeatable_read_hides_a_commit_that_was_prepared_earlier(
    cluster, writer, connection, table
):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    with cluster.load_table(other).transaction() as transaction:
        transaction.append(pa.table({"id": pa.array([4], pa.int32())}))
        writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
        connection.execute(f"INSERT INTO {table} VALUES (4)")
        # The store dates the metadata file in whole seconds.
        time.sleep(1.1)
    assert list_ids(writer, other) == [1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no catalog dates its commits")
def test_repeatable_read_hides_a_commit_whose_file_was_written_earlier(cluster, connection, table):
    def point_catalog_at(url):
        sql = "UPDATE iceberg_tables SET metadata_location = ? WHERE table_name = ?"
        with closing(sqlite3.connect(cluster.directory / "catalog.db")) as catalog, catalog:
            catalog.execute(sql, [url, other[3:]])

    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    written = cluster.load_table(other)
    first_url = written.metadata_location
    written.append(pa.table({"id": pa.array([4], pa.int32())}))
    point_catalog_at(first_url)
    with cluster.connect() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
        connection.execute(f"INSERT INTO {table} VALUES (4)")
        point_catalog_at(written.metadata_location)
        assert list_ids(reader, other) == [1, 2, 3]


def test_repeatable_read_does_not_read_a_recreated_table(writer, connection, table):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
    connection.execute(f"DELETE FROM {table}; DROP TABLE {other}; CREATE TABLE {other} (id int)")
    assert find_sqlstate(writer, f"TABLE {other}") == "40001"


@pytest.mark.parametrize(
    "evidence",
    [
        "earlier swap",
        "earlier lookup",
        pytest.param(
            "none",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a rename has no time"
            ),
        ),
    ],
)
def test_repeatable_read_does_not_read_a_swapped_table(cluster, connection, table, evidence):
    def swap_table(name):
        cluster.server.writer.drop_table(name)
        cluster.server.writer.rename_table(f"{name}_next", name)

    other = f"{table}_other"
    for name in (other, f"{other}_next", f"{table}_next"):
        connection.execute(f"CREATE TABLE {name} AS TABLE {table}")
    with cluster.connect() as reader:
        if evidence == "earlier lookup":
            reader.execute(f"TABLE {other}")
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
        if evidence == "earlier swap":
            swap_table(table)
        else:
            connection.execute(f"INSERT INTO {table} VALUES (4)")
        swap_table(other)
        assert find_sqlstate(reader, f"TABLE {other}") == "40001"


def test_repeatable_read_rewinds_past_the_metadata_log(cluster, writer, connection, table):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    with cluster.load_table(other).transaction() as transaction:
        transaction.set_properties({"write.metadata.previous-versions-max": "2"})
    writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
    for name in [table] + [other] * 5:
        connection.execute(f"INSERT INTO {name} VALUES (4)")
    assert list_ids(writer, other) == [1, 2, 3]


def test_repeatable_read_does_not_replace_a_table_that_it_has_rewound(writer, connection, table):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
    connection.execute(f"INSERT INTO {table} VALUES (4); INSERT INTO {other} VALUES (4)")
    with pytest.raises(errors.SerializationFailure):
        writer.execute(f"CREATE OR REPLACE TABLE {other} AS TABLE {other}; COMMIT")
    assert list_ids(connection, other) == [1, 2, 3, 4]


def test_information_schema_omits_a_table_that_its_transaction_dropped(cluster, table):
    with cluster.connect() as writer:
        writer.execute(f"BEGIN; DROP TABLE {table}")
        sql = "SELECT table_name FROM information_schema.tables WHERE table_name = %s"
        names = writer.execute(sql, [table[3:]]).fetchall()
        writer.execute("ROLLBACK")
    assert names == []


def test_information_schema_shows_the_columns_of_its_transaction(cluster, connection, table):
    sql = "SELECT table_schema, column_name FROM information_schema.columns WHERE table_name = %s"
    with cluster.connect() as writer:
        for name in (table[3:], "uncommitted"):
            committed = connection.execute(sql, [name]).fetchall()
            writer.execute(f"BEGIN; CREATE OR REPLACE TABLE db.{name} AS SELECT 1 AS staged")
            assert writer.execute(sql, [name]).fetchall() == [("db", "staged")]
            assert connection.execute(sql, [name]).fetchall() == committed
            writer.execute("ROLLBACK")
            assert writer.execute(sql, [name]).fetchall() == committed
