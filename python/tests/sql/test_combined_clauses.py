"""Windows in opposite orders, and `WITH` inside a lateral item."""

from decimal import Decimal

import pyarrow as pa
import pytest

from support.local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("queries")) as cluster:
        charges = pa.array(map(Decimal, ["1383.37", "7467.88", "4351.45"]), pa.decimal128(12, 2))
        cluster.write_table(
            "db.loads", {"charge": charges, "pieces": pa.array([2, 5, 7], pa.int32())}
        )
        yield cluster.start_node()


def test_partitioned_window_shares_its_key_with_totals_in_opposite_orders(node):
    frame = "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
    sql = f"""
        SELECT lag(charge, 1, charge) OVER (PARTITION BY charge ORDER BY charge),
            sum(charge) OVER (ORDER BY charge NULLS FIRST {frame}),
            sum(charge) OVER (ORDER BY charge DESC NULLS LAST {frame}), charge
        FROM db.loads"""
    total, charges = Decimal("13202.70"), map(Decimal, ["1383.37", "4351.45", "7467.88"])
    assert sorted(run_query(node, sql)) == [(it, total, total, it) for it in charges]


def test_lateral_item_ends_with_a_table_query(node):
    sql = """
        SELECT z.n FROM db.loads LEFT JOIN LATERAL
            (WITH c AS MATERIALIZED (SELECT pieces + 1 AS n) TABLE c) z ON true ORDER BY 1"""
    assert run_query(node, sql) == [(3,), (6,), (8,)]
