"""Queries that PostgreSQL answers and Shoal does not yet answer in the same way."""

from decimal import Decimal

import pyarrow as pa
import pytest
from local_nodes import LocalNodes


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("queries")) as cluster:
        charges = pa.array(map(Decimal, ["1383.37", "7467.88", "4351.45"]), pa.decimal128(12, 2))
        cluster.write_table(
            "db.loads", {"charge": charges, "pieces": pa.array([2, 5, 7], pa.int32())}
        )
        yield cluster.start_node()
