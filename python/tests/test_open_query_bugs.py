"""Queries that PostgreSQL answers and Shoal does not yet answer in the same way."""

from decimal import Decimal

import psycopg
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-82")
def test_nested_volatile_with_query_of_a_lateral_subquery_runs_once(node):
    sql = """
        WITH a AS (
            WITH b AS (SELECT pieces, random() AS r FROM db.loads)
            SELECT x.r FROM b x, LATERAL (SELECT r FROM b y WHERE y.pieces = x.pieces) z)
        SELECT count(*) FROM a JOIN a other USING (r)"""
    assert run_query(node, sql) == [(3,)]


@pytest.mark.xfail(strict=True, raises=psycopg.ProgrammingError, reason="PROM-67")
def test_lateral_subquery_reads_one_of_two_sums_of_equal_constants(node):
    sql = """
        SELECT count(*)
        FROM (SELECT sum(0.25) AS a, sum(DISTINCT pieces)::bigint AS b, sum(0.25::float8) AS c
              FROM db.loads HAVING count(*) >= 0) totals
        JOIN LATERAL (SELECT pieces FROM db.loads WHERE b = 14 OR a < -2.00) t ON pieces > 0"""
    assert run_query(node, sql) == [(3,)]
