"""`sum` and `avg` of an `integer` column whose total exceeds the range of `bigint`."""

import psycopg
import pyarrow as pa
import pytest

from support.local_nodes import LocalNodes, connect_postgres

INTEGER_MAX = 2**31 - 1
#: Its 2^33 rows are never produced, because the aggregate starts below the join.
JOIN = "db.scans JOIN db.depots USING (depot)"


def test_sum_beyond_bigint_is_an_error_and_the_mean_is_right(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        values = pa.array([INTEGER_MAX] * 2**18, pa.int32())
        nodes.write_table("db.scans", {"depot": [1] * len(values), "value": values})
        nodes.write_table("db.depots", {"depot": [1] * 2**15})
        with connect_postgres(nodes.start_node("--test-switch=force-join-rewrites")) as connection:
            connection.execute("SET statement_timeout = '60s'")
            mean = connection.execute(f"SELECT avg(value) FROM {JOIN}").fetchone()
            assert mean == (INTEGER_MAX,)
            for dialect in ["postgresql", "trino"]:
                connection.execute(f"SET shoal.dialect = '{dialect}'")
                with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                    connection.execute(f"SELECT sum(value) FROM {JOIN}")
