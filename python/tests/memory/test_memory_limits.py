"""Queries that must finish, or fail alone, within a node's memory limit."""

import time
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.local_nodes import LocalNodes, connect_postgres, run_query

MIB = 1 << 20
# A node that ignores its limit aborts here, long before it could harm the machine.
PREFIX = ["prlimit", "--data=4000000000"]


@pytest.fixture
def cluster(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        yield cluster


def start_node(cluster, limit_mib: int = 512, query_mib: int | None = None):
    if query_mib:
        cluster.config_path.write_text(f'classes.analyst.limits.memory = "{query_mib}MiB"')
    command = [it for it in cluster.create_command() if it != "--memory-limit=2GiB"]
    cluster.create_command = lambda: [*command, f"--memory-limit={limit_mib}MiB"]
    return cluster.start_node(prefix=PREFIX)


def read_peak_bytes(node: dict) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


def create_texts(count: int, length: int) -> list[str]:
    return [f"{index:0{length}}" for index in range(count)]


def test_large_computed_pattern_is_refused(cluster):
    cluster.write_table("db.t", {"word": create_texts(1000, 20_000)})
    node = start_node(cluster)

    with pytest.raises(psycopg.errors.OutOfMemory, match="a regular expression"):
        run_query(node, "SELECT 'a' ~* string_agg(word, '|') FROM db.t")

    assert read_peak_bytes(node) < 512 * MIB


def test_parsing_of_large_jsonb_stops_with_its_query(cluster):
    node = start_node(cluster)
    text = """'[' || repeat('{"a":1},', n) || '1]'"""

    with pytest.raises(psycopg.errors.OutOfMemory):
        run_query(
            node, f"SELECT ({text})::jsonb IS NULL FROM generate_series(1e6::int, 1e6::int) t (n)"
        )

    time.sleep(2)
    assert read_peak_bytes(node) < 512 * MIB


def test_long_lists_are_decoded_in_segments(cluster):
    lists = pa.ListArray.from_arrays(np.arange(101, dtype="int32") * 20_000, np.zeros(2_000_000))
    cluster.write_table("db.t", {"id": range(2000), "samples": pa.chunked_array([lists] * 20)})
    node = start_node(cluster)

    assert run_query(node, "SELECT samples[1] FROM db.t WHERE id = 5") == [(0,)]


def test_containment_of_long_arrays_takes_linear_time(cluster):
    node = cluster.start_node()
    arrays = "SELECT array_agg(n) a, array_agg(-n) b FROM generate_series(1, 200000) t (n)"
    tests = "a @> a, a @> b, a && b, a <@ (b || a), "
    tests += "a @> (a || NULL::int), (a || NULL::int) && (b || NULL::int)"
    with connect_postgres(node) as connection:
        connection.execute("SET statement_timeout = '60s'")
        rows = connection.execute(f"SELECT {tests} FROM ({arrays}) arrays").fetchall()

    assert rows == [(True, False, False, True, False, False)]


def test_string_agg_distinct_of_small_groups_finishes(cluster):
    cluster.write_table("db.t", {"id": np.arange(100_000) // 2, "code": create_texts(100_000, 20)})
    node = start_node(cluster)
    groups = "SELECT string_agg(DISTINCT code, ',') codes FROM db.t GROUP BY id"

    assert run_query(node, f"SELECT count(*), min(length(codes)) FROM ({groups})") == [(50_000, 41)]


def test_top_n_of_wide_rows_spills(cluster):
    cluster.write_table("db.t", {"id": range(20_000), "text": create_texts(20_000, 1000)}, 8)
    node = start_node(cluster, limit_mib=2048, query_mib=96)
    rows = "SELECT * FROM db.t ORDER BY id * 7919 % 20000 LIMIT 120000"

    assert run_query(node, f"SELECT count(*), sum(length(text)) FROM ({rows})") == [
        (120_000, 120_000_000)
    ]


def test_sort_spills_under_a_low_limit_of_its_query(cluster):
    cluster.write_table("db.t", {"id": np.arange(250_000) * 7919 % 1_000_003}, file_count=8)
    node = start_node(cluster, limit_mib=2048, query_mib=16)
    ranks = "SELECT dense_rank() OVER (ORDER BY id) r FROM db.t"

    assert run_query(node, f"SELECT count(*), max(r) FROM ({ranks})") == [(2_000_000, 250_000)]


def test_asof_join_is_partitioned_by_its_keys(cluster):
    ids = np.arange(200_000)
    cluster.write_table("db.t", {"id": ids, "lane": ids % 1000, "code": create_texts(200_000, 200)})
    node = start_node(cluster, limit_mib=2048, query_mib=32)
    join = "db.t a ASOF JOIN db.t b MATCH_CONDITION (a.id > b.id) ON a.lane = b.lane"

    assert run_query(node, f"SELECT count(*), count(b.code), sum(a.id - b.id) FROM {join}") == [
        (200_000, 199_000, 199_000_000)
    ]


def test_long_chain_of_or_is_planned_in_linear_time(cluster):
    cluster.write_table("db.t", {"n": [-3999, -5, 1, None]})
    node = cluster.start_node()
    conditions = " OR ".join(f"n + {index} = 0" for index in range(4000))
    with connect_postgres(node) as connection:
        connection.execute("SET statement_timeout = '40s'")
        rows = connection.execute(f"SELECT n FROM db.t WHERE {conditions} ORDER BY n").fetchall()

    assert rows == [(-3999,), (-5,)]


def test_streaming_window_frees_the_strings_of_finished_rows(cluster):
    ids = np.arange(10_000)
    texts = [np.random.default_rng(it).bytes(1000).hex() for it in ids]
    cluster.write_table("db.t", {"id": ids, "text": texts}, file_count=15)
    node = start_node(cluster)
    firsts = "SELECT first_value(text) OVER (ORDER BY id) first FROM db.t"

    assert run_query(node, f"SELECT count(*), min(first), max(first) FROM ({firsts})") == [
        (150_000, texts[0], texts[0])
    ]


def test_windows_of_a_streamed_input_equal_those_of_a_loaded_one(cluster):
    texts = [np.random.default_rng(it).bytes(60).hex() for it in range(80_000)]
    texts = [None if index % 9 == 0 else text for index, text in enumerate(texts)]
    columns = {"id": range(80_000), "key": create_texts(2, 20) * 40_000, "text": texts}
    cluster.write_table("db.t", columns)
    cluster.write_users(analyst="", small='limits = { memory = "20MiB" }')
    node = cluster.start_node("--disable=skew")
    sql = """SELECT count(*), sum(id * ascii(a)), sum(id * ascii(b)), sum(id * c), sum(id * d),
        sum(id * ascii(e)), sum(id * ascii(text)) FROM (SELECT id, text, lag(text, 2, 'x') OVER w a,
            nth_value(text, 3) OVER w b, count(text) FILTER (WHERE text > 'a') OVER w c,
            dense_rank() OVER w d, max(text) OVER (w ROWS 2 PRECEDING) e
        FROM db.t WINDOW w AS (PARTITION BY key, left(key, 1) ORDER BY text, id))"""

    assert run_query(node, sql, "small") == run_query(node, sql)


def test_distinct_count_of_a_rollup_finishes(cluster):
    columns = {"region": np.arange(800_000) % 2, "code": create_texts(800_000, 64)}
    cluster.write_table("db.t", columns)
    node = start_node(cluster, limit_mib=2048, query_mib=48)
    sql = "SELECT region, count(DISTINCT code) FROM db.t GROUP BY ROLLUP (region) ORDER BY 1"

    assert run_query(node, sql) == [(0, 400_000), (1, 400_000), (None, 800_000)]


@pytest.mark.parametrize("user", ["analyst", "dashboard"])
def test_scans_on_many_threads_wait_for_the_memory_of_a_small_node(cluster, user):
    row_count, file_count = 750_000, 8
    digits = np.random.default_rng(0).bytes(16 * row_count).hex()
    codes = [digits[start : start + 32] for start in range(0, len(digits), 32)]
    ids = np.arange(row_count)
    rows = pa.table({"a": ids, "b": ids * 7919, "c": ids * 104_729, "code": codes})
    directory = cluster.directory / "warehouse/db/t"
    directory.mkdir(parents=True)
    pq.write_table(rows, directory / "0.parquet")
    for index in range(1, file_count):
        (directory / f"{index}.parquet").hardlink_to(directory / "0.parquet")
    command = [it for it in cluster.create_command() if it != "--threads=2"]
    command += ["--threads=8", f"--cache-dir={cluster.directory}/cache"]
    cluster.create_command = lambda: command
    cluster.write_users(analyst="", dashboard='workload_class = "dashboard"')
    node = start_node(cluster, limit_mib=600)
    percentiles = "median(b) b, median(c) c, percentile_disc(1) WITHIN GROUP (ORDER BY code) code"
    groups = f"SELECT {percentiles} FROM db.t WHERE a % 4 = 0 GROUP BY a"

    result = run_query(node, f"SELECT count(*), max(b), min(c), max(code) FROM ({groups})", user)

    assert result == [(row_count // 4, (row_count - 4) * 7919, 0, max(codes[::4]))]
    # The memory guard stops a query at 516 MiB.
    assert read_peak_bytes(node) < 495 * MIB


def test_long_filter_is_not_copied_into_each_operand_of_a_union(cluster):
    cluster.write_table("db.t", {"id": range(10)})
    node = start_node(cluster)
    union = " UNION ALL ".join(["SELECT id FROM db.t"] * 200)
    values = ", ".join(f"id + {it}" for it in range(10_000))

    rows = run_query(node, f"SELECT count(*) FROM ({union}) WHERE 5 IN ({values}) AND id > 1")

    assert rows == [(4 * 200,)]
    assert read_peak_bytes(node) < 512 * MIB


def test_long_in_list_is_not_copied_into_each_operand_of_a_union(cluster):
    cluster.write_table("db.t", {"code": [str(it) for it in range(100)]})
    union = " UNION ALL ".join(["SELECT code FROM db.t"] * 100)
    values = ",".join(f"'{2 * it}'" for it in range(40_000))
    sql = f"SELECT count(*) FROM ({union}) WHERE code IN ({values})"

    assert run_query(start_node(cluster), sql) == [(5000,)]


def test_attempts_that_exceed_the_node_together_run_in_turn(cluster):
    # Each file has one row whose tree takes over 50 MB, which no budget counts.
    cluster.write_table("db.t", {"n": np.arange(600_000)}, file_count=7)
    command = [it for it in cluster.create_command() if it != "--threads=2"]
    cluster.create_command = lambda: [*command, "--threads=8"]
    value = "('[' || repeat('0,', 800000 + n::int) || '0]')::jsonb"
    sql = f"SELECT sum(jsonb_array_length({value})) FROM db.t WHERE n % 600000 = 0 AND n::text > ''"

    assert run_query(start_node(cluster), sql) == [(7 * 800_001,)]
