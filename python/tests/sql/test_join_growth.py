"""A join's time grows with its input and its output, for every key type, and when it spills.

The tables are so large that testing each matching pair, or each pair, cannot finish.
"""

import numpy as np
import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query

ROW_COUNT = 200_000
UUID = "md5((n % 2)::text)::uuid"


@pytest.fixture(scope="module", params=["1GiB", "16MiB"])
def connection(request, binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("growth")) as nodes:
        nodes.config_path.write_text(f'classes.analyst.limits.memory = "{request.param}"')
        nodes.write_table("db.t", {"n": np.arange(ROW_COUNT)})
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute("SET statement_timeout = '60s'")
            yield connection


@pytest.mark.parametrize(
    "key",
    [
        "n % 2 * 0.5::float8",
        UUID,
        "ARRAY[n % 2, NULL]",
        "n % 2 * 100000000000000000000000",
    ],
)
def test_existence_of_a_frequent_key(connection, key):
    sql = f"""WITH k AS NOT MATERIALIZED (SELECT {key} AS key FROM db.t)
        SELECT count(*) FROM k WHERE EXISTS (SELECT FROM k b WHERE b.key = k.key)"""

    assert connection.execute(sql).fetchall() == [(ROW_COUNT,)]


def test_existence_of_a_frequent_key_of_many_columns(connection):
    keys = ", ".join(f"n % 2 * {1_000_000 + index}" for index in range(5))
    sql = f"SELECT count(*) FROM db.t WHERE ({keys}) IN (SELECT {keys} FROM db.t)"

    assert connection.execute(sql).fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("a.n % 2 = b.n % 2 AND a.id <> b.id", ROW_COUNT),
        ("a.n < b.n", ROW_COUNT - 1),
        ("a.n % 2 = b.n % 2 AND a.n + 100000 <= b.n", 100_000),
    ],
)
@pytest.mark.parametrize("test", ["EXISTS ({})", "a.n < 0 OR EXISTS ({})"])
def test_existence_with_a_condition(connection, test, condition, expected):
    sql = f"""WITH k AS NOT MATERIALIZED (SELECT n, md5(n::text)::uuid AS id FROM db.t)
        SELECT count(*) FROM k a WHERE {test.format(f"SELECT FROM k b WHERE {condition}")}"""

    assert connection.execute(sql).fetchall() == [(expected,)]


@pytest.mark.parametrize(
    ("join", "expected"),
    [
        (f"JOIN db.t b ON a.n > b.n + {ROW_COUNT - 2}", 1),
        (f"FULL JOIN db.t b ON a.n > b.n + {ROW_COUNT - 2}", 2 * ROW_COUNT - 1),
        (
            "FULL JOIN db.t b ON nullif(a.n % 2, 0) = nullif(b.n % 2, 0)"
            " AND nullif(a.n, 1) IS NOT DISTINCT FROM nullif(b.n, 1)",
            ROW_COUNT * 3 // 2,
        ),
        ("JOIN db.t b ON a.n / 1000000 > b.n / 1000000", 0),
        ("JOIN db.t b ON a.n < b.n AND -a.n < -b.n", 0),
        ("JOIN db.t b ON a.n BETWEEN b.n AND b.n + 1", 2 * ROW_COUNT - 1),
        ("JOIN db.t b ON a.n % 2 = b.n % 2 AND a.n BETWEEN b.n AND b.n + 1", ROW_COUNT),
        (
            "JOIN db.t b ON lpad(a.n::text, 40, '0')"
            " BETWEEN lpad(b.n::text, 40, '0') AND lpad(b.n::text, 40, '0') || 'z'",
            ROW_COUNT,
        ),
    ],
)
def test_join_without_a_selective_equality(connection, join, expected):
    assert connection.execute(f"SELECT count(*) FROM db.t a {join}").fetchall() == [(expected,)]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [("true", None), ("n > 0", 1), ("n < 0", ROW_COUNT)],
    ids=["with_null", "without_null", "empty"],
)
def test_not_in_of_a_nullable_key(connection, condition, expected):
    keys = f"SELECT lpad(nullif(n, 0)::text, 100) FROM db.t WHERE {condition}"
    test = f"lpad(n::text, 100) NOT IN ({keys})"

    rows = connection.execute(f"SELECT nullif(count(*), 0) FROM db.t WHERE {test}").fetchall()

    assert rows == [(expected,)]


def test_cross_join_of_wide_rows(connection):
    wide = "(SELECT lpad(n::text, 500000) AS text FROM db.t WHERE n < 40)"
    sql = f"SELECT count(*), count(*) FILTER (WHERE a.text = b.text) FROM {wide} a, {wide} b"

    assert connection.execute(sql).fetchall() == [(1600, 40)]


@pytest.mark.parametrize(
    ("subquery", "condition", "expected"),
    [
        ("b.n % 7 <> a.n", "row_count > 0", 2),
        # None of the first outer rows qualifies, or only one.
        ("b.n < 2 AND b.n <> a.n - 5000", "row_count = 1 AND a.n < 9000", 2),
        ("b.n < 2 AND b.n * 5000 <> a.n", "row_count = 1 AND a.n < 9000", 2),
        ("b.n < 1 AND b.n <> a.n", "row_count = 0 AND a.n < 9000", 1),
    ],
)
def test_limit_above_a_filter_stops_a_lateral_subquery(connection, subquery, condition, expected):
    sql = f"""SELECT a.n FROM db.t a,
        LATERAL (SELECT count(*) AS row_count FROM db.t b WHERE {subquery}) counts
        WHERE {condition} LIMIT 2"""

    rows = connection.execute(sql).fetchall()

    assert len(rows) == len(set(rows)) == expected


def test_input_of_long_strings_is_not_broadcast(binary_directory, tmp_path):
    generator = np.random.default_rng(1)
    payloads = [generator.bytes(1000).hex() for _ in range(5000)]
    sql = "EXPLAIN SELECT a.text < b.text FROM db.t a JOIN db.t b ON a.n = b.n + 1"
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        nodes.write_table("db.t", {"n": np.arange(5000), "text": payloads}, file_count=8)

        assert "shuffled by" in str(run_query(nodes.start_node(), sql))


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT count(*) FROM db.visits WHERE tenant IN (SELECT tenant FROM db.visits)", 500_000),
        ("SELECT count(*) FROM db.t a JOIN db.t b ON a.n > b.n + 299998", 1),
        (
            """SELECT row_count > 0 FROM db.t a,
            LATERAL (SELECT count(*) AS row_count FROM db.t b WHERE b.n % 7 <> a.n) counts
            WHERE row_count > 0 LIMIT 1""",
            True,
        ),
    ],
    ids=["float_key", "one_bound", "lateral"],
)
def test_join_of_larger_tables_ends_within_its_timeout(binary_directory, tmp_path, sql, expected):
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        nodes.write_table("db.t", {"n": np.arange(300_000)})
        nodes.write_table("db.visits", {"tenant": np.arange(500_000) % 2 * 0.5})
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute("SET statement_timeout = '2s'")
            assert connection.execute(sql).fetchall() == [(expected,)]
