"""Percentiles and map aggregates finish although their rows exceed the memory of their query."""

import numpy as np
import psycopg
import pytest

from support.local_nodes import LocalNodes, run_query

ROW_COUNT = 100_000
TEXT = "lpad(id::text, 400)"
MEDIAN = f"(percentile_disc(0.5) WITHIN GROUP (ORDER BY {TEXT}))::int"


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.config_path.write_text('classes.analyst.limits.memory = "16MiB"')
        cluster.write_table("db.t", {"id": np.arange(ROW_COUNT)})
        yield cluster


def test_percentile_of_a_group_larger_than_memory_spills(cluster):
    assert run_query(cluster.start_node(), f"SELECT {MEDIAN} FROM db.t") == [(49_999,)]


def test_spilled_percentiles_stay_with_their_groups(cluster):
    sql = f"""SELECT nullif(least(id / 2, 3000), 7) AS k, {MEDIAN}, count(*),
        percentile_cont(0.25) WITHIN GROUP (ORDER BY id DESC) FILTER (WHERE id > 1),
        (percentile_disc(1) WITHIN GROUP (ORDER BY {TEXT}))::int FROM db.t GROUP BY k"""
    expected = {
        (None if key == 7 else key, 2 * key, 2, 2 * key + 0.75 if key else None, 2 * key + 1)
        for key in range(3000)
    }
    expected.add((3000, 52_999, 94_000, 76_499.25, 99_999))

    assert set(run_query(cluster.start_node(), sql)) == expected


def test_percentiles_of_many_large_groups_spill(cluster):
    # Each group has 4.8 MB of values, and one alone fits.
    sql = """SELECT median(id), median(id + i) FROM db.t, generate_series(0, 14) r (i)
        GROUP BY id % 5 ORDER BY 1"""
    expected = [(49_997.5 + key, 50_004.5 + key) for key in range(5)]

    assert run_query(cluster.start_node(), sql) == expected


@pytest.mark.parametrize(("group_by", "group_count"), [("", 1), ("GROUP BY id % 2", 2)])
def test_map_aggregates_hold_only_distinct_keys(cluster, group_by, group_count):
    key, first_key = "lpad((id % 5)::text, 400)", "lpad('1', 400)"
    calls = f"histogram({key})[{first_key}], map_agg({key}, id % 5)[{first_key}]"

    rows = run_query(cluster.start_node(), f"SELECT {calls} FROM db.t {group_by}")

    assert rows == [(ROW_COUNT // 5 // group_count, 1)] * group_count


def test_query_fails_at_the_spill_limit_of_its_node(cluster):
    node = cluster.start_node("--spill-limit=64KiB")

    with pytest.raises(psycopg.Error, match="spill space"):
        run_query(node, f"SELECT {MEDIAN} FROM db.t")

    assert run_query(node, "SELECT count(*) FROM db.t") == [(ROW_COUNT,)]


def test_mode_of_a_group_larger_than_memory_spills(cluster):
    # The values 5, 6 and 70,000 occur twice, and all others once.
    text = "lpad((CASE id WHEN 0 THEN 70000 WHEN 1 THEN 5 WHEN 2 THEN 6 ELSE id END)::text, 400)"
    modes = [f"(mode() WITHIN GROUP (ORDER BY {text} {it}))::int" for it in ("ASC", "DESC")]

    rows = run_query(cluster.start_node(), f"SELECT {', '.join(modes)}, {MEDIAN} FROM db.t")

    assert rows == [(5, 70_000, 49_999)]


def test_quantile_of_a_group_larger_than_memory_spills(cluster):
    sql = "SELECT quantile_cont(id, 0.5) FROM db.t, generate_series(1, 30)"

    assert run_query(cluster.start_node(), sql) == [(49_999.5,)]


@pytest.mark.parametrize("role", ["keys", "states"])
def test_aggregate_of_many_string_columns_merges_its_runs(cluster, role):
    # The key ranges of the runs are disjoint, so each merge spills whole batches again.
    row_count, column_count = 30_000, 24
    texts = [f"lpad((id + {index})::text, 60)" for index in range(column_count)]
    outputs = [f"{it if role == 'keys' else f'max({it})'} AS t{n}" for n, it in enumerate(texts)]
    ids = f"SELECT abs(n % {row_count}) AS id FROM generate_series(1, {row_count}) r (n)"
    keys = ", ".join(texts) if role == "keys" else "id"
    groups = f"SELECT {', '.join(outputs)} FROM ({ids}) GROUP BY {keys}"
    total = " + ".join(f"t{index}::int - t0::int" for index in range(column_count))

    rows = run_query(cluster.start_node(), f"SELECT count(*), sum({total}) FROM ({groups})")

    assert rows == [(row_count, row_count * sum(range(column_count)))]


def test_many_groups_of_map_aggregates_spill(cluster):
    calls = f"histogram({TEXT}) AS counts, map_agg(id, {TEXT}) AS texts"
    groups = f"SELECT id / 2 AS k, {calls} FROM db.t GROUP BY k"
    sql = f"SELECT sum(cardinality(counts)), sum(texts[2 * k + 1]::int - 2 * k) FROM ({groups})"

    assert run_query(cluster.start_node(), sql) == [(ROW_COUNT, ROW_COUNT // 2)]


@pytest.mark.parametrize(
    ("other_value", "clause"),
    [
        ("sum(count(*)) OVER ()", ""),
        ("2 * count(*)", "HAVING count(*) > (SELECT min(id) FROM db.t)"),
        ("2 * count(*)", "LIMIT 5"),
        ("2 * count(*)", "ORDER BY k LIMIT 5"),
        (f"max_by({ROW_COUNT} + id / 2, -id)", ""),
    ],
)
def test_percentile_spills_below_other_operators(cluster, other_value, clause):
    sql = f"SELECT id % 2 AS k, {MEDIAN}, {other_value} FROM db.t GROUP BY k {clause}"

    rows = run_query(cluster.start_node(), sql)

    assert sorted(rows) == [(0, 49_998, ROW_COUNT), (1, 49_999, ROW_COUNT)]


def test_long_lists_of_partial_states_keep_their_pairs(binary_directory, tmp_path):
    groups = """SELECT array_agg(id) AS ids, array_agg(-id) AS negated, count(*) AS row_count,
        avg(id) AS mean FROM db.t GROUP BY id % 2"""
    sql = f"""SELECT count(*), max(abs(id + negation)), max(row_count), max(mean)
        FROM ({groups}), unnest(ids, negated) pairs (id, negation)"""
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("db.t", {"id": np.arange(400_000)}, file_count=2)

        assert run_query(cluster.start_node(), sql) == [(800_000, 0, 400_000, 200_000)]


@pytest.mark.parametrize("group_by", ["", "GROUP BY id / 1000000"])
@pytest.mark.parametrize("other_value", [MEDIAN, "max(id) / 2"])
def test_distinct_values_of_a_group_larger_than_memory_spill(cluster, other_value, group_by):
    sql = f"SELECT count(DISTINCT {TEXT}), {other_value} FROM db.t {group_by}"

    assert run_query(cluster.start_node(), sql) == [(ROW_COUNT, 49_999)]


def test_spilled_distinct_values_stay_with_their_groups(cluster):
    sql = f"""SELECT nullif(least(id / 2, 3000), 7) AS k, sum(DISTINCT nullif(id / 4, 0)), {MEDIAN},
        count(DISTINCT {TEXT}) FILTER (WHERE id > 2), count(*) FROM db.t GROUP BY k"""
    expected = {
        (None if key == 7 else key, key // 2 or None, 2 * key, min(key, 2), 2)
        for key in range(3000)
    }
    expected.add((3000, sum(range(1500, 25_000)), 52_999, 94_000, 94_000))

    assert set(run_query(cluster.start_node(), sql)) == expected


def test_percentile_spills_beside_a_separate_distinct_aggregate(cluster):
    # The table is large enough for its distinct values to be partitioned by themselves.
    cluster.write_table("db.large", {"id": np.arange(ROW_COUNT), "code": ["x"] * ROW_COUNT}, 6)
    median = "(percentile_disc(0.5) WITHIN GROUP (ORDER BY lpad(id::text, 80)))::int"
    sql = f"""SELECT least(id, 2), count(DISTINCT id / 2), {median}, count(code), mode() WITHIN
        GROUP (ORDER BY code) FROM db.large GROUP BY 1 HAVING {median} > 0"""
    node = cluster.start_node()

    assert "HashJoinExec" in str(run_query(node, f"EXPLAIN {sql}"))
    assert sorted(run_query(node, sql)) == [(1, 1, 1, 6, "x"), (2, 49_999, 50_000, 599_988, "x")]
