"""`DELETE`, `UPDATE` and `MERGE`, against DuckDB's answers and as pyiceberg reads them."""

import random
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pytest
import trino
from psycopg import errors

from support.catalog_servers import run_sqlite
from support.writable_clusters import run_writable_cluster
from writes.test_write_faults import cluster as faulty_cluster  # noqa: F401
from writes.test_write_faults import hold_first_commit, list_ids, run_query_without_rows

STATEMENTS = [
    "INSERT INTO {t} SELECT n + {n} * 1000, n % 4, 'new' FROM generate_series(1, 30) s(n)",
    "DELETE FROM {t} WHERE id % 7 = {k}",
    "DELETE FROM {t} AS a WHERE a.part = {k} AND id IN (SELECT max(id) FROM {t} GROUP BY label)",
    "DELETE FROM {t} a USING (VALUES ({k}), ({k})) s(k) WHERE a.id % 11 = s.k",
    "UPDATE {t} SET part = (part + 1) % 4, label = label || '+' WHERE id % 5 = {k}",
    "UPDATE {t} SET label = CASE WHEN part IS DISTINCT FROM {k} THEN label END",
    "UPDATE {t} a SET label = s.label FROM (SELECT {k} AS k, 'joined' AS label) s WHERE part = s.k",
    "MERGE INTO {t} AS a USING (SELECT n * 3 + {k} AS id FROM generate_series(330, 1400) s(n)) s"
    " ON a.id = s.id WHEN MATCHED AND a.part = 0 THEN DELETE"
    " WHEN MATCHED AND a.part = 1 THEN DO NOTHING"
    " WHEN MATCHED THEN UPDATE SET part = a.part - 1.0, label = 'merged'"
    " WHEN NOT MATCHED AND s.id % 50 = 0 THEN INSERT (id, label) VALUES (s.id, NULL)",
]


@pytest.fixture(scope="module", params=[[], ["--test-switch=force-join-rewrites"]], ids=len)
def cluster(request, binary_directory, stand_in, tmp_path_factory):
    directory = tmp_path_factory.mktemp("changes")
    with (
        run_sqlite(stand_in, directory) as server,
        run_writable_cluster(
            binary_directory, directory, server, *request.param, node_count=2
        ) as it,
    ):
        yield it


@pytest.mark.parametrize("seed", range(2))
def test_random_statements_change_the_same_rows_as_in_duckdb(cluster, seed):
    rng, name = random.Random(seed), f"db.random_{seed}"
    reference = duckdb.connect(config={"memory_limit": "256MB", "threads": 1})
    columns = "(id bigint NOT NULL, part int, label text)"
    reference.execute(f"CREATE TABLE t {columns}")
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {name} {columns} {'PARTITIONED BY (part)' * seed}")
        statements = [STATEMENTS[0], *rng.sample([*STATEMENTS, *STATEMENTS], 16)]
        for number, statement in enumerate(statements, 1):
            values = {"n": number + 4 * (number > 1), "k": rng.randrange(4)}
            (row_count,) = reference.execute(statement.format(t="t", **values)).fetchone()
            assert connection.execute(statement.format(t=name, **values)).rowcount == row_count, (
                statement
            )
            expected = reference.execute("SELECT * FROM t ORDER BY id").fetchall()
            assert connection.execute(f"SELECT * FROM {name} ORDER BY id").fetchall() == expected
    rows = cluster.load_table(name).scan().to_arrow().sort_by("id").to_pylist()
    assert [tuple(it.values()) for it in rows] == expected


def test_rows_of_other_writers_specs_and_row_groups_are_changed(cluster):
    rows = pa.table({"id": range(100_000), "part": [it % 2 for it in range(100_000)]})
    properties = {"write.parquet.row-group-limit": "30000"}
    table = cluster.server.writer.create_table("db.foreign", rows.schema, properties=properties)
    table.append(rows.slice(0, 70_000))
    table.update_spec().add_identity("part").commit()
    table.append(rows.slice(70_000))
    with cluster.connect() as connection:
        connection.execute("DELETE FROM db.foreign WHERE id = %s OR id > 99990", [65_432])
        connection.execute(
            "UPDATE db.foreign SET id = -id, part = %s WHERE id IN (30000, 70001)", ["7"]
        )
        actual = [it for (it,) in connection.execute("SELECT id FROM db.foreign ORDER BY 1")]
    expected = sorted({*range(99_991), -30_000, -70_001} - {65_432, 30_000, 70_001})
    assert actual == expected
    assert sorted(table.refresh().scan().to_arrow()["id"].to_pylist()) == expected


def test_value_is_evaluated_only_for_the_rows_of_its_clause(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE db.guarded AS SELECT * FROM (VALUES (0), (2)) t(n)")
        connection.execute(
            "MERGE INTO db.guarded t USING (SELECT 6 AS total) s ON true"
            " WHEN MATCHED AND n = 0 THEN UPDATE SET n = '-1'"
            " WHEN MATCHED THEN UPDATE SET n = total / n"
        )
        assert connection.execute("SELECT n FROM db.guarded ORDER BY 1").fetchall() == [(-1,), (3,)]


def test_merge_in_trinos_dialect_refuses_to_change_a_row_twice(cluster):
    host, port = cluster.nodes[0]["http"].split(":")
    cursor = trino.dbapi.connect(host, int(port), "dbt", catalog="lake", schema="db").cursor()
    cursor.execute("CREATE TABLE merged AS SELECT 1 AS id, DATE '2024-01-01' AS day").fetchall()
    sql = (
        "MERGE INTO lake.db.merged AS dest USING (VALUES {}) AS src (id) ON (src.id = dest.id)"
        " WHEN MATCHED THEN UPDATE SET \"day\" = dest.day + INTERVAL '1' DAY"
        ' WHEN NOT MATCHED THEN INSERT ("id", "day") VALUES (src."id", NULL)'
    )
    with pytest.raises(trino.exceptions.TrinoQueryError, match="twice"):
        cursor.execute(sql.format("1, 1, 2")).fetchall()
    cursor.execute(sql.format("1, 2")).fetchall()
    assert (cursor.update_type, cursor.rowcount) == ("MERGE", 2)
    rows = cursor.execute("SELECT id, day(day) FROM merged ORDER BY 1").fetchall()
    assert rows == [[1, 2], [2, None]]


@pytest.mark.parametrize(
    "other_sql", ["UPDATE db.t SET id = id + 10", "INSERT INTO db.t VALUES (11)"]
)
def test_update_that_another_commit_overtakes_fails_whole(faulty_cluster, other_sql):  # noqa: F811
    first, second = faulty_cluster.nodes
    run_query_without_rows(first, "INSERT INTO db.t VALUES (1)")
    has_arrived, may_continue, _ = hold_first_commit(faulty_cluster, holds_repetitions=True)
    with ThreadPoolExecutor() as executor:
        update = executor.submit(run_query_without_rows, first, "UPDATE db.t SET id = id + 1")
        assert has_arrived.wait(30)
        run_query_without_rows(second, other_sql)
        may_continue.set()
        with pytest.raises(errors.SerializationFailure):
            update.result()
    assert list_ids(faulty_cluster) == ([11] if "UPDATE" in other_sql else [1, 11])
