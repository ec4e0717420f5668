"""A sort by a computed key stays within its query's memory."""

import numpy as np
import pytest

from support.local_nodes import LocalNodes, run_query

ROW_COUNT = 400_000


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        nodes.write_table("db.t", {"id": np.arange(ROW_COUNT)})
        yield nodes


def test_sort_by_a_computed_key_spills(nodes):
    node = nodes.start_node("--disable=skew")
    numbers = "SELECT id, row_number() OVER (ORDER BY lpad(id::text, 800)) n FROM db.t"

    rows = run_query(node, f"SELECT count(*), bool_and(n = id + 1) FROM ({numbers})")

    assert rows == [(ROW_COUNT, True)]
