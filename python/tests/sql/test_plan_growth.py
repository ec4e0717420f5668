"""Ordinary queries whose plans or joins once grew exponentially or quadratically."""

from collections.abc import Iterator

import pytest

from shoal_verify import MODES, logic, start_target
from shoal_verify.cases import Connection, connect

STEP_COUNT = 36
STEP = (
    "SELECT id, total + total AS total, "
    "CASE WHEN status = 'old {0}' THEN 'new' ELSE status END AS status FROM step{0}"
)


@pytest.fixture(scope="module")
def connection(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Connection]:
    directory = tmp_path_factory.mktemp("warehouse")
    logic.write_warehouse(directory)
    settings = (f"SET search_path = {logic.NAMESPACE}", "SET statement_timeout = '60s'")
    with (
        start_target(MODES["one-node"], directory.as_uri()) as target,
        connect(target.dsns[0], settings) as connection,
    ):
        yield connection


@pytest.mark.parametrize(
    ("query", "expected_rows"),
    [
        ("SELECT sum(total) FROM result", [(78 << STEP_COUNT,)]),
        ("SELECT id FROM result WHERE status = 'lost' AND id > 2", [(4,)]),
        ("SELECT id FROM result ORDER BY status, total LIMIT 2", [(2,), (7,)]),
        ("SELECT max(total) FROM result JOIN customers USING (id)", [(5 << STEP_COUNT,)]),
    ],
    ids=["aggregate", "filter", "top-n", "join"],
)
def test_chain_of_steps_that_read_a_column_twice(connection: Connection, query, expected_rows):
    steps = ", ".join(f"step{it + 1} AS ({STEP.format(it)})" for it in range(STEP_COUNT))
    sql = (
        f"WITH step0 AS (SELECT id, id AS total, status FROM orders), {steps}, "
        f"result AS (SELECT * FROM step{STEP_COUNT}) {query}"
    )
    assert connection.execute(sql).fetchall() == expected_rows


def test_correlated_all_does_not_compare_each_pair_of_rows(connection: Connection):
    sql = (
        "SELECT count(*) FROM generate_series(1, 400000) a WHERE a > ALL "
        "(SELECT b % 200000 FROM generate_series(1, 400000) b WHERE b % 2 <= a % 2)"
    )
    assert connection.execute(sql).fetchall() == [(200_001,)]


@pytest.mark.parametrize(
    "condition",
    [
        "nullif(a % 3, 5) NOT IN (SELECT nullif(b % 2, 5) FROM generate_series(1, 300000) b)",
        "a < 0 OR NOT EXISTS (SELECT FROM generate_series(1, 300000) b WHERE b % 2 = a % 3)",
    ],
    ids=["not-in", "exists-under-or"],
)
def test_subquery_with_a_repeated_key_does_not_list_each_match(connection: Connection, condition):
    sql = f"SELECT count(*) FROM generate_series(1, 300000) a WHERE {condition}"
    assert connection.execute(sql).fetchall() == [(100_000,)]
