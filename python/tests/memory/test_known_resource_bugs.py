"""Statements that take far more than their size requires. Each test is expected to fail."""

from collections.abc import Iterator

import numpy as np
import psycopg
import pytest

from support.local_nodes import LocalNodes, connect_postgres


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    directory = tmp_path_factory.mktemp("resources")
    with LocalNodes(binary_directory, directory, memory_limit="512MiB") as nodes:
        nodes.start_node("--allow-writes")
        yield nodes


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.QueryCanceled, reason="M6: each matching pair is visited"
)
def test_semi_join_on_a_float_key_is_not_quadratic(nodes):
    nodes.write_table("db.visits", {"tenant": np.arange(500_000) % 2 * 0.5})
    sql = "SELECT count(*) FROM db.visits WHERE tenant IN (SELECT tenant FROM db.visits)"
    with connect_postgres(nodes.nodes[0]) as connection:
        connection.execute("SET statement_timeout = '2s'")
        assert connection.execute(sql).fetchall() == [(500_000,)]
