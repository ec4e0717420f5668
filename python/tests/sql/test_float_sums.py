"""Float aggregates do not depend on the order of their rows."""

import math
import random

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres

GROUP_COUNT, ROW_COUNT = 4, 40_000
GENERATOR = random.Random(1)
ROWS = [(index % GROUP_COUNT, GENERATOR.uniform(0, 1000)) for index in range(ROW_COUNT)]
SUMS = [math.fsum(weight for key, weight in ROWS if key == it) for it in range(GROUP_COUNT)]
MAXIMUM_ROWS = [(SUMS.index(max(SUMS)), max(SUMS))]
LEFT, RIGHT = (f"SELECT id, sum(weight) AS total FROM db.{it} GROUP BY id" for it in "ab")
JOINED = f"FROM ({LEFT}) l JOIN ({RIGHT}) r USING (id)"


@pytest.fixture(scope="module")
def connection(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("sums")) as cluster:
        for name, rows, file_count in [("a", ROWS, 5), ("b", sorted(ROWS), 3)]:
            for index in range(file_count):
                ids, weights = zip(*rows[index::file_count], (0, None), strict=True)
                cluster.write_table(f"db.{name}.part={index}", {"id": ids, "weight": weights})
        node, _ = (cluster.start_node() for _ in range(2))
        cluster.wait_for_members()
        with connect_postgres(node) as connection:
            yield connection


@pytest.mark.parametrize(
    "condition",
    [
        f"sum(weight) = (SELECT max(total) FROM ({RIGHT}) t)",
        f"sum(weight) IN (SELECT max(total) FROM ({RIGHT}) t)",
        "sum(weight) >= ALL (SELECT sum(weight) FROM db.b GROUP BY id)",
        f"NOT EXISTS (SELECT FROM ({RIGHT}) t WHERE t.total > sum(a.weight))",
        "avg(weight) = (SELECT avg(weight) FROM db.b GROUP BY id ORDER BY 1 DESC LIMIT 1)",
        f"sum(weight) = (SELECT max(total) FROM ({RIGHT}) t) AND count(DISTINCT part) = 5",
    ],
)
def test_group_with_the_maximum_is_found(connection, condition):
    assert connection.execute(f"{LEFT} HAVING {condition}").fetchall() == MAXIMUM_ROWS


@pytest.mark.parametrize(
    "sql",
    [
        f"{LEFT} INTERSECT {RIGHT}",
        f"{LEFT} UNION {RIGHT}",
        f"SELECT id, CASE l.total WHEN r.total THEN l.total END {JOINED}",
        f"SELECT l.* {JOINED} WHERE l.total = ANY (ARRAY[r.total])",
        f"SELECT l.* {JOINED} WHERE l.total IN (r.total, 1, 2, 3, 4)",
        "SELECT id, CASE WHEN l.total - r.total > 0 THEN 1 WHEN l.total - r.total < 0 THEN -1"
        f" ELSE l.total END {JOINED}",
        f"SELECT l.* FROM ({LEFT}) l JOIN ({RIGHT}) r USING (total)",
        f"SELECT l.* FROM ({LEFT}) l FULL JOIN ({RIGHT}) r USING (id) WHERE l.total - r.total = 0",
        f"SELECT * FROM ({LEFT}) l WHERE total = (SELECT sum(weight) FROM db.b WHERE id = l.id)",
        f"WITH l AS MATERIALIZED ({LEFT}), r AS ({RIGHT}) SELECT * FROM l NATURAL JOIN r",
        f"{LEFT} INTERSECT SELECT id, sum(weight ORDER BY weight) FROM db.b GROUP BY ROLLUP (id)",
        f"{LEFT} INTERSECT SELECT id, sum(weight) FILTER (WHERE n = 1)"
        " FROM db.b, generate_series(1, 2) n GROUP BY id",
    ],
)
def test_sums_of_the_same_rows_are_equal(connection, sql):
    assert sorted(connection.execute(sql).fetchall()) == list(enumerate(SUMS))


def test_compared_sum_of_no_rows_is_null(connection):
    total = "(SELECT sum(weight) FROM db.b WHERE id = l.id + 10)"
    sql = f"SELECT id FROM ({LEFT}) l WHERE (total = {total}) IS NULL"
    assert len(connection.execute(sql).fetchall()) == GROUP_COUNT


def test_compared_sum_reports_overflow(connection):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        connection.execute(f"{LEFT} HAVING sum(weight) = (SELECT sum(weight * 1e305) FROM db.b)")


@pytest.mark.parametrize(
    "call",
    [
        "variance({})",
        "stddev_pop({})",
        "corr({}, sqrt(weight))",
        "regr_intercept({}, sqrt(weight))",
    ],
)
def test_variances_of_the_same_rows_are_equal(connection, call):
    variances = ", ".join(call.format(f"weight * {factor}") for factor in range(1, 20, 2))
    left, right = (f"SELECT id, {variances} FROM db.{it} GROUP BY id" for it in "ab")
    expected = [pytest.approx(row, rel=1e-11) for row in connection.execute(f"{left} ORDER BY id")]
    assert connection.execute(f"{left} INTERSECT {right} ORDER BY id").fetchall() == expected


@pytest.mark.parametrize(
    "call",
    [
        "sum({}) OVER (PARTITION BY id)",
        "sum({}) OVER (ORDER BY id)",
        "avg({}) OVER (ORDER BY id RANGE 1 PRECEDING)",
        "stddev({}) OVER (ORDER BY id GROUPS 1 PRECEDING)",
        "sum(DISTINCT {})",
        "avg(DISTINCT {})",
        "covar_pop(DISTINCT {}, sqrt(weight))",
    ],
)
def test_window_and_distinct_aggregates_of_the_same_rows_are_equal(connection, call):
    calls = ", ".join(call.format(f"weight * {factor}") for factor in range(1, 20, 2))
    sql = " EXCEPT ".join(f"SELECT {calls} FROM db.{it} WHERE weight < 25" for it in "ab")
    assert connection.execute(sql).fetchall() == []


@pytest.mark.parametrize(
    "sql",
    [
        LEFT,
        "SELECT id, sum(DISTINCT weight) FROM db.a GROUP BY id",
        "SELECT DISTINCT id, sum(weight) OVER (PARTITION BY id) FROM db.a",
        f"{LEFT} HAVING count(DISTINCT part) = 5",
    ],
)
def test_sum_is_the_nearest_float(connection, sql):
    assert sorted(connection.execute(sql).fetchall()) == list(enumerate(SUMS))
