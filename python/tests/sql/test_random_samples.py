"""A random sample is drawn anew for each query, although the fragments of a top-n are cached."""

from support.local_nodes import LocalNodes, run_query

RUN_COUNT = 20


def test_random_order_is_not_replayed_from_the_cache(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("sales.orders", {"id": range(100_000)})
        node = cluster.start_node()
        sql = "SELECT id FROM sales.orders ORDER BY random() LIMIT 5"
        rows = {row for _ in range(RUN_COUNT) for row in run_query(node, sql)}
        # Among the 100 sampled rows, 0.05 repetitions are expected.
        assert len(rows) > 85
