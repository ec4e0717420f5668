"""Open bugs of the dialect and of operators. Each test is expected to fail."""

import numpy as np
import pytest
from psycopg.errors import OutOfMemory, QueryCanceled

from support.local_nodes import LocalNodes, connect_postgres, run_query

ROW_COUNT = 300_000


@pytest.fixture
def nodes(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"n": np.arange(ROW_COUNT)})
        yield nodes


@pytest.mark.xfail(
    strict=True, raises=(QueryCanceled, OutOfMemory), reason="CRASH-11: each pair of rows is tested"
)
@pytest.mark.parametrize(
    ("tables", "expected"),
    [
        (f"db.t a JOIN db.t b ON a.n > b.n + {ROW_COUNT - 2}", 1),
        (
            "(db.t a CROSS JOIN db.t b) RIGHT JOIN (SELECT 1) c ON true"
            " WHERE a.n + floor(random())::int = b.n",
            ROW_COUNT,
        ),
    ],
    ids=["one_bound", "volatile_key_below_right_join"],
)
def test_join_without_a_hash_key_is_not_quadratic(nodes, tables, expected):
    with connect_postgres(nodes.start_node()) as connection:
        connection.execute("SET statement_timeout = '2s'")
        assert connection.execute(f"SELECT count(*) FROM {tables}").fetchall() == [(expected,)]


@pytest.mark.xfail(
    strict=True, raises=QueryCanceled, reason="CRASH-11: the subquery runs for all outer values"
)
def test_limit_above_a_filter_stops_a_lateral_subquery(nodes):
    sql = """SELECT row_count > 0 FROM db.t a,
        LATERAL (SELECT count(*) AS row_count FROM db.t b WHERE b.n % 7 <> a.n) counts
        WHERE row_count > 0 LIMIT 1"""
    with connect_postgres(nodes.start_node()) as connection:
        connection.execute("SET statement_timeout = '2s'")
        assert connection.execute(sql).fetchall() == [(True,)]


@pytest.mark.xfail(strict=True, raises=OutOfMemory, reason="PROM-10: the operator does not spill")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT length(string_agg(text, '')) > 0 FROM texts",
        "SELECT count(*) > 0 FROM db.t WHERE n::text NOT IN (SELECT text FROM texts)",
        """SELECT count(*) > 0 FROM db.t
            WHERE n::text NOT IN (SELECT text FROM texts WHERE text IS NOT NULL)""",
        "SELECT cardinality(histogram(text)) > 0 FROM texts",
    ],
)
def test_operator_spills_beyond_the_memory_of_its_query(nodes, sql):
    nodes.config_path.write_text('classes.analyst.limits.memory = "16MiB"')
    texts = "WITH texts AS (SELECT lpad(n::text, 200) AS text FROM db.t)"

    assert run_query(nodes.start_node(), f"{texts} {sql}") == [(True,)]
