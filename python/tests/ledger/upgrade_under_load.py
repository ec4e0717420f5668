"""The changelog's upgrade steps, with clients that neither retry nor reattach.

It needs an earlier build in SHOAL_OLD_BIN_DIR, so pytest runs it only by name.
"""

import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from ledger.test_ledger_retention import drain_node, fetch_result
from support.local_nodes import LocalNodes, connect_postgres, is_ready, run_query, submit_query
from support.nodes import get_metric, wait_until

NODE_COUNT, CLIENT_COUNT = 3, 8
FILE_COUNT, ROWS_PER_FILE = 12, 50_000
PHASE_SECONDS = 15
MAX_ANSWER_GAP_SECONDS = 3
SERIES_LENGTH = 1_400_000_000
LONG_QUERY = f"SELECT max(n % 7), count(*) FROM generate_series(1, {SERIES_LENGTH}) t(n)"


@dataclass(frozen=True)
class Answer:
    query_id: str
    rows: list[tuple]
    node_pid: int
    finished_at: float


def run_checked_query(node: dict, user: str) -> Answer:
    """One in ten results has thousands of rows."""
    start = random.randrange(ROWS_PER_FILE // 2)
    ids = range(start, start + random.randrange(1, 20_000))
    source = f"FROM sales.orders WHERE id >= {ids.start} AND id < {ids.stop}"
    if random.random() < 0.1:
        sql = f"SELECT id, count(*) {source} GROUP BY 1 ORDER BY 1"
        expected = [(it, FILE_COUNT) for it in ids]
    else:
        sql = f"SELECT count(*), max(id) {source}"
        expected = [(len(ids) * FILE_COUNT, ids[-1])]
    notices = []
    with connect_postgres(node, user) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        assert connection.execute(sql).fetchall() == expected
    return Answer(notices[0].removeprefix("query_id="), expected, node["pid"], time.monotonic())


def start_nodes(nodes: LocalNodes, binary_directory: Path, environment: dict) -> list[dict]:
    nodes.program = binary_directory / "shoal"
    started = [nodes.start_node(environment=environment) for _ in range(NODE_COUNT)]
    wait_until(lambda: all(get_metric(it, "shoal_cluster_members") >= NODE_COUNT for it in started))
    wait_until(lambda: all(map(is_ready, started)))
    return started


def test_upgrade_fails_no_query_and_loses_no_result(binary_directory, start_stand_in):
    with start_stand_in("s3") as store, LocalNodes(binary_directory, store.root, "s3:/") as nodes:
        nodes.write_table("sales.orders", {"id": range(ROWS_PER_FILE)}, FILE_COUNT)
        nodes.write_users(
            analyst="admin = true",
            dashboard='tables = ["*"], workload_class = "dashboard"',
        )
        environment = store.get_environment()
        old_nodes = start_nodes(nodes, Path(os.environ["SHOAL_OLD_BIN_DIR"]), environment)
        backends, answers = list(old_nodes), []

        def run_client(user: str) -> None:
            while current_backends := list(backends):
                answers.append(run_checked_query(random.choice(current_backends), user))
                time.sleep(0.1)

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            users = ["analyst"] + ["dashboard"] * (CLIENT_COUNT - 1)
            clients = [pool.submit(run_client, user) for user in users]
            try:
                time.sleep(PHASE_SECONDS)
                new_nodes = start_nodes(nodes, binary_directory, environment)
                time.sleep(PHASE_SECONDS)
                long_id = submit_query(old_nodes[0], LONG_QUERY, idempotency_key="long")
                backends[:] = new_nodes
                assert submit_query(new_nodes[0], LONG_QUERY, idempotency_key="long") == long_id
                assert fetch_result(new_nodes[1], long_id) == [[6, SERIES_LENGTH]]
                for node in old_nodes:
                    drain_node(node)
                time.sleep(PHASE_SECONDS)
            finally:
                backends.clear()
            for client in clients:
                client.result()

        def count_logged_rows() -> set[int]:
            rows = run_query(new_nodes[0], "SELECT query_id FROM system.query_log")
            row_counts = Counter(query_id for (query_id,) in rows)
            return {row_counts[answer.query_id] for answer in answers}

        def check_saved_result(answer: Answer) -> None:
            sql = f"SELECT * FROM query_result('{answer.query_id}')"
            assert sorted(run_query(random.choice(new_nodes), sql)) == answer.rows

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(check_saved_result, answers))
        wait_until(lambda: count_logged_rows() == {1})
        times = sorted(answer.finished_at for answer in answers)
        max_gap_seconds = max(later - earlier for earlier, later in pairwise(times))
        old_count = sum(it.node_pid in [node["pid"] for node in old_nodes] for it in answers)
        print(f"{len(answers)} answers, {old_count} of old nodes; max gap {max_gap_seconds:.2f} s")
        assert 0 < old_count < len(answers)
        assert max_gap_seconds < MAX_ANSWER_GAP_SECONDS
