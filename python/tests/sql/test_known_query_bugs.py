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
def test_volatile_key_below_a_right_join_is_not_quadratic(nodes):
    sql = """SELECT count(*) FROM (db.t a CROSS JOIN db.t b) RIGHT JOIN (SELECT 1) c ON true
        WHERE a.n + floor(random())::int = b.n"""
    with connect_postgres(nodes.start_node()) as connection:
        connection.execute("SET statement_timeout = '2s'")
        assert connection.execute(sql).fetchall() == [(ROW_COUNT,)]


@pytest.mark.xfail(strict=True, raises=OutOfMemory, reason="PROM-10: the operator does not spill")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT length(string_agg(text, '')) > 0 FROM texts",
        "SELECT cardinality(histogram(text)) > 0 FROM texts",
    ],
)
def test_operator_spills_beyond_the_memory_of_its_query(nodes, sql):
    nodes.config_path.write_text('classes.analyst.limits.memory = "16MiB"')
    texts = "WITH texts AS (SELECT lpad(n::text, 200) AS text FROM db.t)"

    assert run_query(nodes.start_node(), f"{texts} {sql}") == [(True,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="M6: only the files' sizes are known")
def test_input_of_compressible_long_strings_is_not_broadcast(binary_directory, tmp_path):
    payloads = [f"{index:02000}" for index in range(5000)]
    sql = "EXPLAIN SELECT a.text < b.text FROM db.t a JOIN db.t b ON a.n = b.n + 1"
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        nodes.write_table("db.t", {"n": np.arange(5000), "text": payloads}, file_count=8)

        assert "shuffled by" in str(run_query(nodes.start_node(), sql))
