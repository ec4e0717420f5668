"""Queries that PostgreSQL answers and Shoal does not yet answer in the same way."""

from decimal import Decimal

import pyarrow as pa
import pytest
from local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("queries")) as cluster:
        charges = pa.array(map(Decimal, ["1383.37", "7467.88", "4351.45"]), pa.decimal128(12, 2))
        cluster.write_table(
            "db.loads", {"charge": charges, "pieces": pa.array([2, 5, 7], pa.int32())}
        )
        yield cluster.start_node()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-81")
def test_computed_quotient_column_equals_its_inline_expression(node):
    sql = """
        SELECT count(*) FROM (SELECT *, charge / 100 * pieces AS cost FROM db.loads) t
        WHERE cost / 12 = charge / 100 * pieces / 12"""
    assert run_query(node, sql) == [(3,)]
