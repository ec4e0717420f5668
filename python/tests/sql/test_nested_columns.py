"""Recursion and distinct counts on arrays, rows, maps and UUIDs."""

from uuid import UUID

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from shoal_tpch import publish_table
from support.local_nodes import LocalNodes, run_query

# The Arrow type of each pair of columns, and their values.
COLUMNS = {
    "uuid": (pa.uuid(), UUID(int=1).bytes, UUID(int=2).bytes),
    "list": (pa.list_(pa.string()), ["a"], ["b"]),
    "uuid_list": (pa.list_(pa.uuid()), None, None),
    "struct": (pa.struct({"x": pa.list_(pa.int64())}), {"x": [1]}, {"x": [2]}),
    "map": (pa.map_(pa.string(), pa.int64()), [("k", 1)], [("k", 2)]),
}


@pytest.fixture(scope="module")
def connection(start_cluster, tmp_path_factory):
    url = tmp_path_factory.mktemp("warehouse").as_uri()
    catalog = SqlCatalog("nested", uri="sqlite:///:memory:", warehouse=url)
    catalog.create_namespace("db")
    columns = {}
    for name, (arrow_type, *values) in COLUMNS.items():
        for prefix, value in zip("ab", values, strict=True):
            columns[f"{prefix}_{name}"] = (
                pa.array([value], arrow_type) if value else pa.nulls(1, arrow_type)
            )
    rows = pa.table(columns)
    table = catalog.create_table("db.t", rows.schema)
    table.append(rows)
    publish_table(table)
    with (
        start_cluster(url, node_count=1) as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        yield connection


@pytest.mark.parametrize("name", COLUMNS)
def test_recursive_terms_read_different_columns(connection, name):
    sql = f"""WITH RECURSIVE r (n, v) AS (
        SELECT 1, a_{name} FROM db.t UNION ALL SELECT 2, b_{name} FROM db.t, r WHERE n = 1
    ) SELECT v FROM r ORDER BY n"""
    expected = connection.execute(f"SELECT a_{name}, b_{name} FROM db.t").fetchone()
    assert tuple(value for (value,) in connection.execute(sql)) == expected


def test_recursive_term_appends_to_a_list_column(connection):
    sql = """WITH RECURSIVE r (n, v) AS (
        SELECT 1, a_list FROM db.t UNION ALL SELECT 2, v || b_list FROM db.t, r WHERE n = 1
    ) SELECT v FROM r WHERE n = 2"""
    assert connection.execute(sql).fetchall() == [(["a", "b"],)]


@pytest.mark.parametrize("value", ["(a, b)", "ARRAY[a, b]"])
def test_many_distinct_values_are_counted(binary_directory, tmp_path, value):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.pairs", {"a": range(30_000), "b": [1, None] * 15_000}, file_count=2)
        sql = f"SELECT count(DISTINCT {value}) FROM db.pairs"
        assert run_query(nodes.start_node(), sql) == [(30_000,)]
