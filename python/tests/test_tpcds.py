"""TPC-DS, written by pyiceberg, gives DuckDB's answers on a cluster of four nodes.

SHOAL_TPCDS_SCALE_FACTOR sets the size. The default is 0.01, at which many answers are empty, and
`python -m shoal_tpcds` runs the full check.
"""

import os
from collections.abc import Iterator
from contextlib import closing

import pytest

from shoal_tpcds import Suite

SCALE_FACTOR = float(os.environ.get("SHOAL_TPCDS_SCALE_FACTOR", "0.01"))
QUERY_NUMBERS = range(1, 100)


@pytest.fixture(scope="module")
def suite(pytestconfig: pytest.Config, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Suite]:
    directory, cache_directory = tmp_path_factory.mktemp("tpcds"), pytestconfig.cache.mkdir("tpcds")
    with closing(Suite(SCALE_FACTOR, directory, cache_directory)) as suite:
        yield suite


@pytest.fixture(scope="module")
def cluster(suite: Suite, start_cluster):
    with start_cluster(suite.warehouse_url, node_count=4) as cluster:
        yield cluster


@pytest.mark.parametrize("query_number", QUERY_NUMBERS)
def test_query_matches_duckdb(cluster, suite: Suite, query_number: int):
    dsn = cluster.get_dsn(query_number % len(cluster.nodes))
    assert suite.check_query(dsn, query_number) is None
