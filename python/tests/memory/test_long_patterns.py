"""Tests and searches with long or computed patterns stay within memory, and can be cancelled."""

import time
from pathlib import Path

import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import wait_until

# A node that ignores its limit aborts here, long before it could harm the machine.
PREFIX = ["prlimit", "--data=4000000000"]
LIMIT_MIB = 512


@pytest.fixture
def node(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path, memory_limit=f"{LIMIT_MIB}MiB") as nodes:
        nodes.write_table("db.one", {"n": [1]})
        yield nodes.start_node(prefix=PREFIX)


def read_peak_mib(node: dict) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def count_running_threads(node: dict) -> int:
    stats = [path.read_text() for path in Path(f"/proc/{node['pid']}/task").glob("*/stat")]
    return sum("(compute) R" in stat for stat in stats)


def test_like_pattern_of_megabytes_needs_no_memory(node):
    pattern = "repeat('a_', 3000000 * n)"
    tests = f"'a' LIKE {pattern}, 'a' NOT ILIKE {pattern}, 'a' LIKE ANY (ARRAY[{pattern}, '_'])"

    assert run_query(node, f"SELECT {tests} FROM db.one") == [(False, True, True)]
    with connect_postgres(node) as connection:
        cursor = connection.execute("SELECT %s LIKE %s", ["ab" * 500_000, "a_" * 500_000])
        assert cursor.fetchall() == [(True,)]
    assert read_peak_mib(node) < LIMIT_MIB


@pytest.mark.parametrize("function", ["regexp_extract_all", "split"])
def test_array_of_more_parts_than_fit_in_memory_is_refused(node, function):
    sql = f"SELECT cardinality({function}(repeat('a', 60000000 * n), 'a')) FROM db.one"
    # The function's own check races the memory guard. crates/sql tests that check alone.
    with pytest.raises(psycopg.errors.OutOfMemory, match=f"({function}|the query) needs"):
        run_query(node, sql)

    wait_until(lambda: count_running_threads(node) == 0)
    assert run_query(node, "TABLE db.one") == [(1,)]
    assert read_peak_mib(node) < LIMIT_MIB


def test_pattern_whose_groups_do_not_fit_is_refused_before_its_search(node):
    with pytest.raises(psycopg.errors.OutOfMemory, match="a regular expression"):
        run_query(node, "SELECT regexp_match('aa', repeat('(a?)', 10000 * n)) FROM db.one")


@pytest.mark.parametrize(
    "expression",
    [
        "repeat('a', 2000000 * n) LIKE '%' || repeat('a_', 10000) || 'b%'",
        "repeat('a', 2000000 * n) ~ (repeat('a[ab]', 50000) || 'b')",
        "regexp_count(repeat('a', 1000000 * n), 'a|a*b')",
        r"'a' ~* repeat('[a-\uffff]', 20000 * n)",
        pytest.param(
            "regexp_extract('a', '(?i)' || repeat('[a-\uffff]', 20000 * n))",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="CRASH-12: the library compiles it"
            ),
        ),
    ],
)
def test_cancel_stops_a_function_of_long_values(node, expression):
    with connect_postgres(node) as connection, pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("SET statement_timeout = '2s'")
        connection.execute(f"SELECT {expression} FROM db.one")
    time.sleep(1)

    assert count_running_threads(node) == 0


def test_searches_with_two_long_arguments_take_linear_time(node):
    text, characters = "repeat('é', 500000 * n)", "repeat('ü', 500000) || 'é'"
    calls = [f"{name}({text} || 'x' || {text}, {characters})" for name in ["ltrim", "rtrim"]]
    calls = [f"length({call})" for call in calls] + [f"btrim({text} || 'x', {characters})"]
    calls += [
        f"strpos(repeat('a', 9000000 * n) || 'b', repeat('a', 1000000) || '{it}')" for it in "bc"
    ]
    with connect_postgres(node) as connection:
        connection.execute("SET statement_timeout = '30s'")
        rows = connection.execute(f"SELECT {', '.join(calls)} FROM db.one").fetchall()

    assert rows == [(500_001, 500_001, "x", 8_000_001, 0)]


def test_regular_expression_on_a_long_text_finds_the_same_matches(node):
    pattern = "'(x.{100})+y'"
    text = "repeat('é', 200000 * n) || 'x' || repeat('é', 100) || 'y' || repeat('a', 400000)"
    calls = [f"text ~ {pattern}", f"text ~ ({pattern} || n)", f"text ~ ({pattern} || 'a+$')"]
    calls += [f"regexp_instr(text, {pattern})", f"regexp_count(text, {pattern})"]
    calls += [r"text ~ ('\m.{99}' || repeat('é', n))", r"text ~ ('\mx.{99}' || n)"]

    rows = run_query(node, f"SELECT {', '.join(calls)} FROM (SELECT n, {text} AS text FROM db.one)")

    assert rows == [(True, False, True, 200_001, 1, True, False)]


def test_computed_patterns_are_keys_of_grouping_sets(node):
    tests = "'ab' LIKE pattern, 'ab' ~ pattern"
    patterns = "(VALUES ('a%'), ('b'), ('b')) t (pattern)"
    sql = f"SELECT {tests}, count(*) FROM {patterns} GROUP BY GROUPING SETS (1, 2) ORDER BY 1, 2"

    rows = run_query(node, sql)

    assert rows == [(False, None, 2), (True, None, 1), (None, False, 1), (None, True, 2)]


def test_values_of_a_large_group_are_counted_across_sorted_chunks(node):
    values = "SELECT g * 7919 % 1000 + (g = 40000)::int AS v FROM generate_series(1, 50000) t (g)"
    calls = "mode() WITHIN GROUP (ORDER BY v), cardinality(histogram(v)), histogram(v)[1]"

    assert run_query(node, f"SELECT {calls} FROM ({values})") == [(1, 1000, 51)]
