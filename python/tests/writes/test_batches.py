"""The statements before one `Sync` change their table together or not at all."""

import itertools
import random
from contextlib import suppress
from decimal import Decimal

import psycopg
import pytest
from psycopg import errors, pq

from shoal_verify.postgres import run_postgres

TABLE_NUMBERS = itertools.count()
COLUMNS = "id int NOT NULL, amount numeric, code char(3), tags int[], day date"
STATEMENTS = [
    "INSERT INTO {t} VALUES ($1, 1.5, 'a', '{{1,2}}', '2026-01-01')",
    "INSERT INTO {t} (id) VALUES ((SELECT coalesce(max(id), 0) + $1 FROM {t}))",
    "INSERT INTO {t} (id, code) SELECT $1::int, 'b' WHERE NOT EXISTS (SELECT FROM {t} WHERE id=3)",
    "UPDATE {t} SET amount = coalesce(amount, 0) + 0.25, tags = tags || id WHERE id >= $1",
    "UPDATE {t} SET id = id + 1, day = '2026-02-03' WHERE id < $1 AND code = 'a  '",
    "UPDATE {t} SET code = 'c' FROM (VALUES (1), (1), (2)) AS v(n) WHERE id = n + $1",
    "DELETE FROM {t} WHERE id = $1",
    "DELETE FROM {t} WHERE id > $1 AND id = (SELECT max(id) FROM {t})",
    """MERGE INTO {t} USING (VALUES ($1::int), (7)) AS v(n) ON id = n
       WHEN MATCHED AND amount > 2 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = 3
       WHEN NOT MATCHED THEN INSERT (id, code) VALUES (n, 'a')""",
]


@pytest.fixture
def table(connection):
    name = f"db.batched_{next(TABLE_NUMBERS)}"
    connection.execute(f"CREATE TABLE {name} (id int NOT NULL)")
    connection.execute(f"INSERT INTO {name} VALUES (1), (2), (3)")
    return name


@pytest.fixture(params=[0, 1], ids=["local", "forwarded"])
def writer(cluster, request):
    with cluster.connect(request.param) as connection:
        yield connection


def list_ids(connection, table):
    return [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY 1")]


def run_batch(connection, statements, before_sync=None):
    """Return the command tag or the SQLSTATE of each statement that ran, and of a failed commit.

    A statement is its text, followed by its parameters.
    """
    wire, outcomes = connection.pgconn, []

    def read_result():
        while (result := wire.get_result()) is None:
            pass
        if result.status == pq.ExecStatus.FATAL_ERROR:
            outcomes.append(result.error_field(pq.DiagnosticField.SQLSTATE).decode())
        elif result.status == pq.ExecStatus.COMMAND_OK:
            outcomes.append(result.command_status.decode())
        return result.status

    wire.enter_pipeline_mode()
    for sql, *parameters in statements:
        wire.send_query_params(sql.encode(), [str(it).encode() for it in parameters])
    if before_sync:
        wire.send_flush_request()
        wire.flush()
        for _ in statements:
            read_result()
        before_sync()
    wire.pipeline_sync()
    while read_result() != pq.ExecStatus.PIPELINE_SYNC:
        pass
    wire.exit_pipeline_mode()
    return outcomes


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE {t} SET id = 100 / %s",
        "DELETE FROM {t} WHERE id = 25 / %s",
        "INSERT INTO {t} SELECT id / %s FROM {t}",
        "MERGE INTO {t} USING (SELECT 25 / %s AS n) AS v ON id = n WHEN MATCHED THEN DELETE",
    ],
)
def test_failed_batch_changes_nothing(writer, connection, table, sql):
    with pytest.raises(errors.DivisionByZero):
        writer.cursor().executemany(sql.format(t=table), [[25], [0]])
    assert list_ids(writer, table) == list_ids(connection, table) == [1, 2, 3]


@pytest.mark.parametrize(("node_index", "partitioning"), [(0, ""), (1, "PARTITIONED BY (day)")])
def test_batches_match_postgres(cluster, table, node_index, partitioning):
    generator, name = random.Random(node_index), f"{table}_mixed"

    def list_rows(connection):
        return connection.execute(f"SELECT * FROM {name} ORDER BY 1, 2, 3, 4, 5").fetchall()

    with (
        run_postgres() as dsn,
        psycopg.connect(dsn, autocommit=True) as postgres,
        cluster.connect(node_index) as writer,
    ):
        postgres.execute(f"CREATE SCHEMA IF NOT EXISTS db; CREATE TABLE {name} ({COLUMNS})")
        writer.execute(f"CREATE TABLE {name} ({COLUMNS}) {partitioning}")
        for index in range(4):
            texts = [STATEMENTS[0], *generator.sample(STATEMENTS, len(STATEMENTS))]
            if index == 2:
                texts.append("UPDATE {t} SET id = nullif(id, id) WHERE id >= $1 - 9")
            statements = [(it.format(t=name), generator.randint(1, 5)) for it in texts]
            assert run_batch(writer, statements) == run_batch(postgres, statements)
            assert list_rows(writer) == list_rows(postgres)
        written = cluster.load_table(name)
        assert len(written.snapshots()) == 3
        amounts = written.scan().to_arrow()["amount"].to_pylist()
        assert sum(it or Decimal() for it in amounts) == sum(it[1] or 0 for it in list_rows(writer))


def test_batch_changes_rows_that_it_has_saved_in_files(connection, table):
    statements = [
        (f"INSERT INTO {table} VALUES (4), (5)",),
        (f"DELETE FROM {table} WHERE id IN (1, 4)",),
        (f"INSERT INTO {table} SELECT generate_series(6, $1::int)", 100_000),
        (f"UPDATE {table} SET id = -id WHERE id % 2 = 1",),
        (f"DELETE FROM {table} WHERE abs(id) BETWEEN 7 AND 99998",),
        (f"UPDATE {table} SET id = id * 10 WHERE id < 0",),
    ]
    counts = [int(it.split()[-1]) for it in run_batch(connection, statements)]
    assert counts == [2, 2, 99_995, 49_999, 99_992, 3]
    assert list_ids(connection, table) == [-999_990, -50, -30, 2, 6, 100_000]


def test_batch_reads_its_changes_through_a_view(connection, table):
    connection.execute(f"CREATE VIEW {table}_view AS SELECT sum(id) AS total FROM {table}")
    sql = f"UPDATE {table} SET id = (TABLE {table}_view) WHERE id = %s"
    connection.cursor().executemany(sql, [[1], [2]])
    assert list_ids(connection, table) == [3, 6, 11]


def test_merge_in_a_batch_changes_no_row_twice(connection, table):
    merge = f"MERGE INTO {table} USING (VALUES (4), (4)) AS v(n) ON id = n WHEN MATCHED THEN DELETE"
    statements = [(f"UPDATE {table} SET id = id + 1",), (merge,)]
    assert run_batch(connection, statements) == ["UPDATE 3", "21000"]
    assert list_ids(connection, table) == [1, 2, 3]


@pytest.mark.parametrize(
    ("level", "concurrent", "outcome", "expected"),
    [
        ("serializable", "INSERT INTO {t} VALUES (4)", ["40001"], [1, 2, 3, 4]),
        ("snapshot", "INSERT INTO {t} VALUES (4)", [], [3, 4, 10, 20]),
        ("snapshot", "DELETE FROM {t} WHERE id = 1", ["40001"], [2, 3]),
    ],
)
def test_batch_conflicts_like_one_statement(
    cluster, writer, connection, table, level, concurrent, outcome, expected
):
    with cluster.load_table(table).transaction() as transaction:
        transaction.set_properties({"write.update.isolation-level": level})

    def commit_concurrently():
        assert list_ids(connection, table) == [1, 2, 3]
        connection.execute(concurrent.format(t=table))

    statements = [(f"UPDATE {table} SET id = id * 10 WHERE id = $1", it) for it in (1, 2)]
    assert run_batch(writer, statements, commit_concurrently) == ["UPDATE 1"] * 2 + outcome
    assert list_ids(connection, table) == expected


def test_error_of_the_commit_replaces_the_last_completion(cluster, connection, table):
    with cluster.connect() as writer:
        wire = writer.pgconn
        wire.enter_pipeline_mode()
        for _ in range(2):
            wire.send_query_params(f"UPDATE {table} SET id = id + 1".encode(), [])
        wire.send_flush_request()
        wire.flush()
        statuses = [getattr(wire.get_result(), "status", None) for _ in range(4)]
        connection.execute(f"INSERT INTO {table} VALUES (9)")
        wire.send_query_params(f"UPDATE {table} SET id = id + 1".encode(), [])
        wire.pipeline_sync()
        while pq.ExecStatus.PIPELINE_SYNC not in statuses:
            statuses.append(getattr(wire.get_result(), "status", None))
        wire.exit_pipeline_mode()
    names = [pq.ExecStatus(it).name for it in statuses if it is not None]
    assert names == ["COMMAND_OK", "COMMAND_OK", "FATAL_ERROR", "PIPELINE_SYNC"]
    assert list_ids(connection, table) == [1, 2, 3, 9]


def test_batch_that_only_inserts_rows_does_not_conflict(writer, connection, table):
    statements = [(f"DELETE FROM {table} WHERE id = 4",), (f"INSERT INTO {table} VALUES (4)",)]
    insert = f"INSERT INTO {table} VALUES (5)"
    outcomes = run_batch(writer, statements, lambda: connection.execute(insert))
    assert outcomes == ["DELETE 0", "INSERT 0 1"]
    assert list_ids(connection, table) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("has_earlier_change", [False, True])
def test_write_that_exceeds_the_temporary_limit_runs_by_itself(
    cluster, connection, table, has_earlier_change
):
    connection.execute(f"INSERT INTO {table} SELECT generate_series(4, 200000)")
    cluster.start_node("--temporary-limit=64KiB")
    with cluster.connect(len(cluster.nodes) - 1) as writer:
        statements = [(f"UPDATE {table} SET id = -id",), (f"DELETE FROM {table} WHERE id < -2",)]
        statements = [(f"DELETE FROM {table} WHERE id = 1",)] * has_earlier_change + statements
        row_count = 200_000 - has_earlier_change
        assert run_batch(writer, statements)[-2:] == [f"UPDATE {row_count}", "DELETE 199998"]
    assert list_ids(connection, table) == [-2, -1][: 2 - has_earlier_change]


def merge_into_large_table(connection, table, divisors):
    connection.execute(f"INSERT INTO {table} SELECT generate_series(4, 100010)")
    sql = f"MERGE INTO {table} USING (SELECT 6 / $1::int AS n) AS v ON id = n"
    return run_batch(connection, [(f"{sql} WHEN MATCHED THEN DELETE", it) for it in divisors])


def test_join_with_a_large_changed_table_runs_by_itself(cluster, connection, table):
    assert merge_into_large_table(connection, table, [6, 6, 3]) == ["MERGE 1", "MERGE 0", "MERGE 1"]
    assert list_ids(connection, f"{table} WHERE id < 5") == [3, 4]
    assert len(cluster.load_table(table).snapshots()) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second commits the first")
def test_failed_batch_of_merges_into_a_large_table_changes_nothing(connection, table):
    merge_into_large_table(connection, table, [6, 3, 0])
    assert list_ids(connection, f"{table} WHERE id < 3") == [1, 2]


@pytest.mark.parametrize("is_script", [False, True])
def test_batch_on_two_tables_commits_after_its_last_statement(
    cluster, writer, connection, table, is_script
):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    texts = [f"UPDATE {table} SET id = id + 1", f"INSERT INTO {other} VALUES (4)"] * 2
    texts += [f"DELETE FROM {other} WHERE id < 3", f"DELETE FROM {table} WHERE id = 4"]

    def run_texts(texts):
        if is_script:
            with suppress(errors.DivisionByZero):
                writer.execute("; ".join(texts))
        else:
            run_batch(writer, [(it,) for it in texts])
        return [list_ids(writer, it) for it in (table, other)]

    assert run_texts([*texts, f"UPDATE {other} SET id = 1 / 0"]) == [[1, 2, 3]] * 2
    assert run_texts(texts) == [[3, 5], [3, 4, 4]]
    assert [len(cluster.load_table(it).snapshots()) for it in (table, other)] == [2, 2]


def test_statement_sees_the_changes_of_another_table_or_name(writer, connection, table):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    writer.execute("CREATE SCHEMA IF NOT EXISTS unused; SET search_path = unused, db")
    writer.execute(
        f"DELETE FROM {table} WHERE id = 1; DELETE FROM {other} WHERE id IN (TABLE {table})"
    )
    assert list_ids(connection, other) == [1]
    script = f"UPDATE {table} SET id = 0; INSERT INTO {table[3:]} VALUES (7)"
    writer.execute(f"{script}; DELETE FROM {table} WHERE id = 0")
    assert list_ids(connection, table) == [7]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no commit spans two tables")
def test_batch_whose_second_commit_conflicts_changes_nothing(cluster, connection, table):
    other = f"{table}_other"
    connection.execute(f"CREATE TABLE {other} AS TABLE {table}")
    with cluster.connect() as writer:
        statements = [(f"DELETE FROM {it}",) for it in (table, other)]
        run_batch(writer, statements, lambda: connection.execute(f"DELETE FROM {other}"))
    assert list_ids(connection, table) == [1, 2, 3]
