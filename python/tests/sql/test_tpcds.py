"""TPC-DS, written by pyiceberg, gives DuckDB's answers on a cluster of four nodes.

SHOAL_TPCDS_SCALE_FACTOR sets the size. The default is 0.01, at which many answers are empty, and
`python -m shoal_verify --suites tpcds` runs the full check.
"""

import os
from pathlib import Path

import pytest

from shoal_verify import Mode, start_target, tpc

SCALE_FACTOR = float(os.environ.get("SHOAL_TPCDS_SCALE_FACTOR", "0.01"))


def test_queries_match_duckdb(pytestconfig: pytest.Config, tmp_path: Path):
    cases = tpc.prepare_cases("tpcds", SCALE_FACTOR, tmp_path, pytestconfig.cache.mkdir("tpcds"))
    assert len(cases) == 99
    with start_target(Mode(node_count=4), tmp_path.as_uri()) as target:
        outcomes = zip(cases, target.check_cases(cases), strict=True)
    assert {case.name: failure for case, failure in outcomes if failure} == {}
