"""Self joins that become ranks, and keys that restrict windows and aggregates, against DuckDB."""

from itertools import product
from random import Random

import pyarrow as pa
import pytest

from shoal_check.client import check_query, connect_reference, connect_shoal
from shoal_check.compare import fetch_expected_result
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_verify import MODES, start_target

# The keys are clustered by file. `k` and `v` are sometimes NULL, and values tie within a key.
EVENT_COUNT = 600
JOINED_KEYS = ["e.k = g.k", "e.k IS NOT DISTINCT FROM g.k"]
JOINED_VALUES = ["e.v = g.m", "e.v IS NOT DISTINCT FROM g.m"]
GROUPS = "(SELECT k, {}(v) m FROM events WHERE c < 8 GROUP BY k) g"
LATER_ROW = "SELECT 1 FROM events x WHERE x.c < 8 AND {}"

RANKED_QUERIES = [
    *(
        f"SELECT e.id, g.* FROM events e JOIN {GROUPS.format(function)} ON {key} AND {value}"
        f" WHERE e.c < 8 {condition}"
        for (key, value), (function, condition) in product(
            product(JOINED_KEYS, JOINED_VALUES), [("max", ""), ("min", "AND e.s <> 'a'")]
        )
    ),
    f"""SELECT e.id, p.id FROM events e LEFT JOIN parents p ON p.k = e.k AND p.c > 2
    JOIN {GROUPS.format("max")} ON e.k = g.k AND e.v = g.m AND e.c + p.c > g.m WHERE e.c < 8""",
    """SELECT e.id FROM events e JOIN (SELECT k, c, max(s) m FROM events GROUP BY k, c
    HAVING max(s) > 'a') g ON e.k = g.k AND e.c = g.c AND e.s = g.m""",
    "SELECT id FROM events WHERE (k, v) IN (SELECT k, max(v) FROM events GROUP BY k)",
    "SELECT id FROM events e WHERE c > 3 AND v = (SELECT min(v) FROM events WHERE k = e.k)",
    *(
        f"""SELECT id FROM events e WHERE c < 8 AND v > 0 AND s <> 'b' AND NOT EXISTS
        ({LATER_ROW.format(f"x.v > 0 AND x.k {equality} e.k AND {comparison}")})"""
        for equality in ["=", "IS NOT DISTINCT FROM"]
        for comparison in ["x.v > e.v", "e.v > x.v"]
    ),
]
UNRANKED_QUERIES = [
    # The outer rows are no subset of the grouped ones.
    f"SELECT e.id FROM events e JOIN {GROUPS.format('max')} ON e.k = g.k AND e.v = g.m",
    f"SELECT id FROM events e JOIN {GROUPS.format('max')} ON e.k = g.k AND v = m WHERE c < 9",
    # The join is on other columns, or on only some.
    f"SELECT id FROM events e JOIN {GROUPS.format('max')} ON e.k = g.k AND c = m WHERE c < 8",
    f"SELECT id FROM events e JOIN {GROUPS.format('max')} ON v = m WHERE c < 8 AND id < 9",
    f"SELECT id, m FROM events e LEFT JOIN {GROUPS.format('max')} ON e.k = g.k AND v = m"
    " WHERE c < 8",
    """SELECT id FROM events e WHERE v =
    (SELECT max(v) FILTER (WHERE c > 4) FROM events WHERE k = e.k)""",
    "SELECT id FROM events e WHERE c = (SELECT max(c) FROM parents WHERE k = e.k)",
    """SELECT p.id, e.id FROM parents p LEFT JOIN events e ON e.k = p.k AND e.c < 8
    JOIN (SELECT k, max(v) m FROM events WHERE c < 8 GROUP BY k) g
    ON e.k IS NOT DISTINCT FROM g.k AND e.v IS NOT DISTINCT FROM g.m AND p.c < 2""",
    # A NULL has no later row, and a row is not later than itself.
    *(
        f"SELECT id FROM events e WHERE c < 8 {outer} AND NOT EXISTS ({LATER_ROW.format(inner)})"
        for outer, inner in [
            ("", "x.k IS NOT DISTINCT FROM e.k AND x.v > e.v"),
            ("AND v > 0", "x.v > 0 AND x.k IS NOT DISTINCT FROM e.k AND x.v >= e.v"),
        ]
    ),
]
RESTRICTED_INPUTS = [
    "SELECT k, c, lag(v) OVER (PARTITION BY k ORDER BY id) r FROM events",
    "SELECT k, c, sum(v) OVER (PARTITION BY c, k) r FROM events",
    "SELECT k, c, row_number() OVER (PARTITION BY c ORDER BY id) r FROM events",
    "SELECT k, c, count(*) OVER (PARTITION BY k) + count(*) OVER (PARTITION BY c) r FROM events",
    "SELECT DISTINCT ON (k) k, c, id r FROM events ORDER BY k DESC, v DESC, id",
    "SELECT DISTINCT ON (c) k, c, id r FROM events ORDER BY c, v, id",
    "SELECT k, min(c) c, string_agg(s, '' ORDER BY id) r FROM events GROUP BY k",
    "SELECT k, c, id r FROM events ORDER BY v, id LIMIT 300",
]
KEY_SOURCES = [
    "(SELECT * FROM parents WHERE id < 20 AND c < 5) p JOIN {} w ON p.k = w.k",
    "(SELECT * FROM parents WHERE id < 20) p JOIN {} w ON p.k IS NOT DISTINCT FROM w.k",
    "(SELECT * FROM parents WHERE id < 20) p RIGHT JOIN {} w ON p.k = w.k",
    "(SELECT * FROM parents ORDER BY c, id LIMIT 7) p LEFT JOIN {} w ON p.k = w.k AND p.c < w.c",
    """(SELECT * FROM parents ORDER BY k NULLS FIRST, id LIMIT 9) p
    LEFT JOIN {} w ON p.k IS NOT DISTINCT FROM w.k""",
]
RESTRICTED_QUERIES = [
    f"SELECT p.id, w.* FROM {source.format(f'({rows})')} ORDER BY 1"
    for source, rows in product(KEY_SOURCES, RESTRICTED_INPUTS)
]
TOTAL_QUERIES = [
    "SELECT id, count(*) OVER () FROM events WHERE c < 5 ORDER BY v, id LIMIT 9",
    "SELECT id, count(*) OVER () FROM events WHERE c + v > 50",
    """SELECT id, sum(c) FILTER (WHERE s = 'a') OVER w, max(s) OVER w FROM events
    WINDOW w AS (PARTITION BY v, s)""",
    """SELECT id, min(c) OVER (PARTITION BY v), count(*) OVER (PARTITION BY v ORDER BY c),
    count(k) OVER (PARTITION BY s) FROM events""",
    """SELECT v, n, count(*) FROM (SELECT e.v, count(*) OVER (PARTITION BY e.v) n
    FROM events e JOIN parents p USING (k) WHERE p.id < 20) t GROUP BY v, n""",
    """SELECT p.s, count(*), sum(DISTINCT p.id * 100 + p.v) - sum(DISTINCT p.id * 100),
    count(DISTINCT p.v) FILTER (WHERE e.c > 7), max(e.id + 1)
    FROM parents p LEFT JOIN events e USING (k) GROUP BY 1""",
    """SELECT p.id, count(e.id), max(e.c) FROM parents p LEFT JOIN events e USING (k)
    GROUP BY p.id ORDER BY p.id DESC LIMIT 5""",
    """SELECT e.k, count(*) FROM events e JOIN parents p USING (k)
    GROUP BY e.k ORDER BY e.k LIMIT 20""",
]


def generate_rows(row_count: int, rows_per_key: int) -> pa.Table:
    random = Random(row_count)
    keys = [None if random.random() < 0.05 else it // rows_per_key for it in range(row_count)]
    # All values of every seventh key are NULL.
    values = [None if key and key % 7 == 0 else random.choice([None, 0, 1, 2, 3]) for key in keys]
    categories = [random.randrange(10) for _ in keys]
    texts = [random.choice("abc") for _ in keys]
    return pa.table({"id": range(row_count), "k": keys, "v": values, "c": categories, "s": texts})


@pytest.fixture(scope="module")
def tables():
    return {"events": generate_rows(EVENT_COUNT, 6), "parents": generate_rows(EVENT_COUNT // 6, 1)}


@pytest.fixture(scope="module")
def catalog_url(tables, tmp_path_factory):
    url = tmp_path_factory.mktemp("warehouse").as_uri()
    catalog = create_catalog(url)
    for name, rows in tables.items():
        publish_table(write_rows(catalog, ("db", name), rows, append_count=4))
    return url


@pytest.fixture(scope="module", params=["rewritten-joins", "measured-joins"])
def connection(request, catalog_url):
    with (
        start_target(MODES[request.param], catalog_url) as target,
        connect_shoal(target.dsns[0], "db") as connection,
    ):
        yield connection


def explain_query(connection, sql):
    return "\n".join(row[0] for row in connection.execute(f"EXPLAIN {sql}"))


def test_answers_equal_those_of_duckdb(connection, tables):
    with connect_reference() as reference:
        for name, rows in tables.items():
            reference.register(name, rows)
        for sql in RANKED_QUERIES + UNRANKED_QUERIES + RESTRICTED_QUERIES + TOTAL_QUERIES:
            expected = fetch_expected_result(reference, sql)
            assert check_query(connection, sql, expected, is_ordered=False) is None, sql


def test_self_join_becomes_a_rank_only_if_equivalent(connection):
    for sql in RANKED_QUERIES + UNRANKED_QUERIES:
        assert ("wdw=[rank" in explain_query(connection, sql)) == (sql in RANKED_QUERIES), sql


def test_keys_restrict_the_input_of_a_window(connection):
    plan = explain_query(connection, RESTRICTED_QUERIES[0])
    assert "files=1 of 4" in plan and "files=4 of 4" not in plan
    assert "Semi" in plan


def test_condition_is_evaluated_only_for_the_rows_of_distinct_on(connection):
    sql = """SELECT count(*) FROM (SELECT DISTINCT ON (k) * FROM (VALUES (1, 0), (1, 1), (2, 1))
    t(k, v) ORDER BY k, v DESC) t WHERE 1 / v = 1"""
    assert connection.execute(sql).fetchall() == [(2,)]


def test_pruning_by_join_keys_leaves_no_partial_group(tmp_path):
    # Forced rewrites would filter the keys, so the table must be large enough for default pruning.
    key_count, keys_per_file = 256_000, 64_000
    # Each key has two rows, some in different files. Either row alone divides by zero.
    keys = [None, *(it // 2 for it in range(2 * key_count - 2)), None]
    readings = {"k": keys, "hour": [it % 2 for it in range(len(keys))]}
    orders = {"id": range(key_count), "day": [it // keys_per_file for it in range(key_count)]}
    rate = "60 / (max(hour) - min(hour))"
    join = "SELECT count(r) FROM orders JOIN ({}) g ON k = id WHERE day = 1"
    share = "60 / (count(*) OVER (PARTITION BY k) - 1)"
    expected_counts = {
        join.format(f"SELECT k, {rate} r FROM readings GROUP BY k"): keys_per_file,
        join.format(f"SELECT k, {share} r FROM readings"): 2 * keys_per_file,
        f"""SELECT count((SELECT {rate} FROM readings WHERE k = id))
        FROM orders WHERE day = 0""": keys_per_file,
        f"""SELECT count(*) FROM orders WHERE day = 2
        AND id IN (SELECT k FROM readings GROUP BY k HAVING {rate} > 5)""": keys_per_file,
    }
    catalog = create_catalog(tmp_path.as_uri())
    for name, columns in [("readings", readings), ("orders", orders)]:
        publish_table(write_rows(catalog, ("db", name), pa.table(columns), append_count=4))
    with (
        start_target(MODES["one-node"], tmp_path.as_uri()) as target,
        connect_shoal(target.dsns[0], "db") as connection,
    ):
        for sql, expected_count in expected_counts.items():
            assert connection.execute(sql).fetchall() == [(expected_count,)], sql
            assert "files=4 of 4" not in explain_query(connection, sql), sql
