"""Nodes copy decoded columns from their peers, in place of reading the store."""

import random
from itertools import count

from support.local_nodes import LocalNodes, connect_postgres
from support.nodes import get_metric, wait_until

FILE_COUNT = 16
# A smaller file is read whole, together with its footer.
VALUES = random.Random(1).sample(range(1 << 40), 200_000)


def test_new_node_fills_its_cache_from_peers(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("test.numbers", {"n": VALUES}, file_count=FILE_COUNT)
        old_nodes = [nodes.start_node("--disable=avoidance,hedging") for _ in range(2)]
        nodes.wait_for_members()
        total, addends = sum(VALUES), count()

        def query_until(is_done) -> None:
            def run_queries() -> bool:
                for addend in [next(addends) for _ in range(20)]:
                    sql = f"SELECT sum(n) FROM test.numbers WHERE n <> -1 - {addend}"
                    assert connection.execute(sql).fetchall() == [(FILE_COUNT * total,)]
                return is_done()

            with connect_postgres(old_nodes[0], "dashboard") as connection:
                connection.execute("SET shoal.fragment_cache = off")
                wait_until(run_queries)

        query_until(lambda: all(get_metric(node, "shoal_node_warm") for node in old_nodes))
        new_node = nodes.start_node("--disable=avoidance,hedging")
        nodes.wait_for_members()
        query_until(lambda: get_metric(new_node, "shoal_node_warm"))
        peer_bytes = get_metric(new_node, "shoal_scan_peer_bytes_total")
        assert peer_bytes > 2 * get_metric(new_node, "shoal_scan_fetched_bytes_total")


def test_evaluators_read_large_files_through_their_replicas(binary_directory, tmp_path):
    """Each query has its own evaluator, which needs all files. A file has two replicas."""
    values = random.Random(2).sample(range(1 << 60), 2_400_000)
    file_count = 3
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("test.numbers", {"n": values}, file_count=file_count)
        options = ["--disable=avoidance,hedging", "--test-switch=force-incremental"]
        started = [nodes.start_node(*options) for _ in range(6)]
        nodes.wait_for_members()
        with connect_postgres(started[0], "dashboard") as connection:
            for divisor in range(2, 10):
                sql = f"SELECT count(*) FROM test.numbers WHERE n % {divisor} = 0"
                expected = file_count * sum(value % divisor == 0 for value in values)
                assert connection.execute(sql).fetchall() == [(expected,)]
        assert sum(get_metric(node, "shoal_scan_peer_bytes_total") for node in started) > 16 << 20
