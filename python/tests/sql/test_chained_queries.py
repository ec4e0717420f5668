"""Chains of WITH queries in which each step reads a column twice."""

import pytest

from support.local_nodes import LocalNodes, run_query

STEP_COUNT = 36
# Planning that doubles an expression for each step ends the node, and not the machine.
PREFIX = ["prlimit", "--data=4000000000"]
DOUBLING = "SELECT id, n + n AS n FROM {0}"
RECODING = "SELECT id, CASE WHEN n = {1} THEN n + 1 ELSE n END AS n FROM {0}"
LAST = 2**STEP_COUNT


@pytest.fixture
def node(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("db.t", {"id": [1, 2, 3], "n": [0, 1, 100]}, file_count=2)
        yield cluster.start_node(prefix=PREFIX)


def create_chain(step: str, source: str = "SELECT * FROM db.t") -> str:
    steps = [f"s{it + 1} AS ({step.format(f's{it}', it)})" for it in range(STEP_COUNT)]
    return f"WITH s0 AS ({source}), {', '.join(steps)}, s AS (SELECT * FROM s{STEP_COUNT})"


@pytest.mark.parametrize("user", ["analyst", "dashboard"])
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT sum(n) FROM s", [(202 * LAST,)]),
        (f"SELECT id FROM s WHERE n = {LAST}", [(2,), (2,)]),
        ("SELECT id FROM s WHERE n > 0 AND id < 3", [(2,), (2,)]),
        ("SELECT n FROM s ORDER BY n DESC LIMIT 1", [(100 * LAST,)]),
        ("SELECT n FROM s GROUP BY n HAVING n > 0 ORDER BY 1", [(LAST,), (100 * LAST,)]),
        ("SELECT count(*) FROM s JOIN db.t ON s.n = t.n WHERE t.n < 5", [(4,)]),
        ("SELECT count(*) FROM s JOIN db.t ON s.n > t.n WHERE t.n < 5", [(16,)]),
        ("SELECT count(*) FROM s JOIN db.t ON s.n = t.n", [(4,)]),
        ("SELECT count(*) FROM s RIGHT JOIN db.t ON s.n = t.n WHERE t.n < 5", [(6,)]),
        ("SELECT count(*) FROM s FULL JOIN db.t ON s.n = t.n", [(12,)]),
        ("SELECT count(*) FROM s JOIN (SELECT 0 AS n) p ON s.n = p.n", [(2,)]),
        ("SELECT count(*) FROM s WHERE n > (SELECT max(n) FROM db.t)", [(4,)]),
        ("SELECT count(*) FROM s WHERE n IN (SELECT n FROM db.t WHERE n < 5)", [(2,)]),
        ("SELECT count(*) FROM s WHERE n NOT IN (SELECT n FROM db.t)", [(4,)]),
        ("SELECT count(*) FROM db.t WHERE n NOT IN (SELECT n FROM s)", [(4,)]),
        ("SELECT count(*) FROM db.t WHERE EXISTS (SELECT 1 FROM s WHERE s.n = t.n)", [(2,)]),
        ("SELECT count(DISTINCT n) FROM s", [(3,)]),
        ("SELECT max(s.n) FROM s JOIN db.t USING (id) WHERE t.n = 1", [(LAST,)]),
    ],
)
def test_operators_above_a_chain_finish(node, user, query, expected):
    assert run_query(node, f"{create_chain(DOUBLING)} {query}", user) == expected


@pytest.mark.parametrize(
    ("step", "source", "expected"),
    [
        (RECODING, "SELECT * FROM db.t", 4),
        (DOUBLING + " WHERE n > 0", "SELECT * FROM db.t", 4),
        (DOUBLING + " GROUP BY 1, 2", "SELECT * FROM db.t", 2),
        (DOUBLING, "SELECT id, n FROM db.t ORDER BY id LIMIT 5", 3),
        (DOUBLING, "SELECT id, sum(n) OVER (ORDER BY id)::bigint n FROM db.t", 4),
        (DOUBLING, "SELECT id, a.n + b.n AS n FROM db.t a JOIN db.t b USING (id)", 8),
    ],
)
def test_filter_above_other_chains_finishes(node, step, source, expected):
    condition = f"n = {STEP_COUNT}" if step == RECODING else "n > 0"
    query = f"SELECT id FROM s WHERE {condition} ORDER BY id"
    assert len(run_query(node, f"{create_chain(step, source)} {query}")) == expected


def test_chain_of_structs_finishes(node):
    step = "SELECT id, named_struct('n', r['n'] + r['n']) AS r FROM {0}"
    chain = create_chain(step, "SELECT id, named_struct('n', n) AS r FROM db.t")
    assert run_query(node, f"{chain} SELECT max(r['n']) FROM s WHERE r['n'] > 0") == [(100 * LAST,)]


def test_filter_above_subqueries_without_aliases_finishes(node):
    source = "db.t"
    for _ in range(STEP_COUNT):
        source = f"({DOUBLING.format(source)})"
    assert run_query(node, f"SELECT id FROM {source} WHERE n = {LAST}") == [(2,), (2,)]
