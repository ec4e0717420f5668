"""Scans skip what a query does not need, report what they read, and obey a limit on its size."""

import hashlib
import re
from random import Random

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.local_nodes import LocalNodes, run_query
from support.nodes import get_metric

FILE_COUNT = 8
ROWS_PER_FILE = 20_000


def generate_orders(file_index: int) -> list[dict]:
    random = Random(file_index)
    first_id = file_index * ROWS_PER_FILE
    return [
        {
            "id": order_id,
            "tenant": random.randrange(200),
            # It has ties across files.
            "period": (order_id + random.randrange(5000)) // 7000,
            "score": None if file_index % 3 == 1 and order_id % 997 == 0 else order_id // 9,
        }
        for order_id in range(first_id, first_id + ROWS_PER_FILE)
    ]


def create_event(index: int) -> dict | None:
    body = hashlib.sha256(str(index).encode()).hexdigest()
    event = {"body": body, "kind": index % 3 or None, "source": {"host": body, "port": index % 2}}
    return event if index % 10 else None


@pytest.fixture(scope="module")
def orders():
    return [generate_orders(index) for index in range(FILE_COUNT)]


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory, orders):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        for index, rows in enumerate(orders):
            directory = nodes.directory / f"warehouse/public/orders/part={index}"
            directory.mkdir(parents=True)
            pq.write_table(pa.Table.from_pylist(rows), directory / "0.parquet", 2000)
        events = [create_event(index) for index in range(60_000)]
        nodes.write_table("public.clicks", {"id": range(len(events)), "event": events})
        nodes.write_users(analyst="", limited='limits.scan_size = "500KiB"')
        nodes.start_node()
        yield nodes


def explain_query(node: dict, statement: str) -> str:
    return "\n".join(row[0] for row in run_query(node, statement))


@pytest.mark.parametrize("column", ["period", "score"])
@pytest.mark.parametrize("direction", ["ASC", "DESC"])
@pytest.mark.parametrize("nulls", ["FIRST", "LAST"])
def test_top_n_keeps_ties_and_nulls(nodes, orders, column, direction, nulls):
    def get_sort_key(row):
        value = (row[column] or 0) * (1 if direction == "ASC" else -1)
        return (row[column] is None) == (nulls == "LAST"), value, row["id"] % 11, row["id"]

    rows = sorted((row for rows in orders for row in rows), key=get_sort_key)
    # The later tenants are found by value indexes.
    for condition, limit in [("> 9", 5), ("> 9", 100), ("= 1", 3), ("= 2", 799), ("= 3", 20)]:
        sql = f"""SELECT id FROM orders WHERE tenant {condition}
            ORDER BY {column} {direction} NULLS {nulls}, id % 11, id LIMIT {limit}"""
        tenants = range(10, 200) if condition == "> 9" else [int(condition[-1])]
        expected = [(row["id"],) for row in rows if row["tenant"] in tenants][:limit]
        assert run_query(nodes.nodes[0], sql) == expected


def test_top_n_skips_row_groups(nodes):
    sql = "EXPLAIN ANALYZE SELECT id FROM orders WHERE tenant > 5 ORDER BY id DESC LIMIT 10"
    match = re.search(r"Read: (\d+) of 80 row groups", explain_query(nodes.nodes[0], sql))
    assert match and int(match[1]) <= FILE_COUNT


@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        ("SELECT sum((event).kind) FROM clicks", [(54_000,)]),
        ("SELECT count(*) FROM clicks WHERE (event).source.port = 1 AND id < 9", [(4,)]),
        (
            "SELECT (event -> 'kind')::text, event ->> 'kind' FROM clicks WHERE id IN (0, 1, 3)",
            [(None, None), ("1", "1"), ("null", None)],
        ),
    ],
)
def test_only_the_used_fields_of_a_struct_are_read(nodes, sql, expected_rows):
    node = nodes.nodes[0]
    earlier_bytes = get_metric(node, "shoal_scan_bytes_total")
    assert run_query(node, sql) == expected_rows
    # Either string field takes over 3 MB.
    assert get_metric(node, "shoal_scan_bytes_total") - earlier_bytes < 1_000_000


def test_struct_is_read_whole_if_it_is_used_whole(nodes):
    sql = "SELECT event, (event).kind FROM clicks WHERE (event).source.port = 1 AND id = 1"
    assert run_query(nodes.nodes[0], sql) == [(create_event(1), 1)]


def test_explain_gives_files_and_tiers(nodes):
    sql = "SELECT sum(tenant + part) FROM orders WHERE part < 2"
    assert "files=2 of 8" in explain_query(nodes.nodes[0], f"EXPLAIN {sql}")
    run_query(nodes.nodes[0], sql)
    profile = explain_query(nodes.nodes[0], f"EXPLAIN ANALYZE {sql} AND part >= 0")
    assert re.search(r"20 of 20 row groups; \S+ KiB from memory, 0 B from disk, 0 B from", profile)


def test_scan_limit_refuses_a_query_before_it_runs(nodes):
    node, sql = nodes.nodes[0], "SELECT max(id + 1) FROM orders"
    assert run_query(node, sql) == [(FILE_COUNT * ROWS_PER_FILE,)]
    row_count = get_metric(node, "shoal_scan_rows_total")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=r"scan_size.*public\.orders"):
        run_query(node, sql, "limited")
    assert get_metric(node, "shoal_scan_rows_total") == row_count
    assert run_query(node, f"{sql} WHERE part = 0", "limited") == [(ROWS_PER_FILE,)]
