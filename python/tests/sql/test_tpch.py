"""TPC-H, written by pyiceberg to MinIO, gives DuckDB's answers on a cluster of four nodes.

SHOAL_TPCH_SCALE_FACTOR sets the size. The default is 0.05, and the full check uses 1.
"""

import os
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import StaticTable

from shoal_check.client import check_query, connect_shoal
from shoal_check.compare import fetch_expected_result
from shoal_tpch import NAMESPACE, generate_tables, load_queries, publish_table, write_table

SCALE_FACTOR = float(os.environ.get("SHOAL_TPCH_SCALE_FACTOR", "0.05"))
QUERY_NUMBERS = range(1, 23)


@pytest.fixture(scope="module")
def queries(pytestconfig: pytest.Config) -> dict[int, str]:
    return load_queries(pytestconfig.cache.mkdir("tpch"))


@pytest.fixture(scope="module")
def source_paths(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    return generate_tables(SCALE_FACTOR, tmp_path_factory.mktemp("tpch"))


@pytest.fixture(scope="module")
def reference(source_paths: dict[str, Path]) -> Iterator[duckdb.DuckDBPyConnection]:
    with duckdb.connect() as connection:
        for name, path in source_paths.items():
            connection.read_parquet(str(path)).create_view(name)
        yield connection


@pytest.fixture(scope="module")
def warehouse_url(
    minio, source_paths: dict[str, Path], tmp_path_factory: pytest.TempPathFactory
) -> str:
    minio.create_bucket("tpch")
    url = "s3://tpch/warehouse"
    database_path = tmp_path_factory.mktemp("catalog") / "catalog.db"
    properties = minio.get_iceberg_properties()
    catalog = SqlCatalog("tpch", uri=f"sqlite:///{database_path}", warehouse=url, **properties)
    for name, path in source_paths.items():
        publish_table(write_table(catalog, name, path))
    return url


@pytest.fixture(scope="module")
def cluster(minio, warehouse_url: str, start_cluster):
    minio.create_bucket("tpch-ledger")
    ledger_url = "s3://tpch-ledger/ledger"
    with start_cluster(warehouse_url, node_count=4, ledger_url=ledger_url, store=minio) as cluster:
        yield cluster


def test_warehouse_holds_the_generated_rows(minio, warehouse_url: str, source_paths, reference):
    assert len(source_paths) == 8
    for name in source_paths:
        location = f"{warehouse_url}/{NAMESPACE}/{name}"
        scan = StaticTable.from_metadata(location, minio.get_iceberg_properties()).scan()
        assert len(list(scan.plan_files())) > 1
        actual, expected = reference.from_arrow(scan.to_arrow()), reference.view(name)
        checksum = "count(*), sum(hash(*COLUMNS(*)))"
        assert actual.aggregate(checksum).fetchall() == expected.aggregate(checksum).fetchall()


@pytest.mark.parametrize("query_number", QUERY_NUMBERS)
def test_query_matches_duckdb(cluster, reference, queries: dict[int, str], query_number: int):
    sql = queries[query_number]
    dsn = cluster.get_dsn(query_number % len(cluster.nodes))
    # Quotients and averages of decimals are doubles in DuckDB, so they get the float tolerance.
    expected = fetch_expected_result(reference, sql)
    with connect_shoal(dsn, NAMESPACE) as connection:
        assert check_query(connection, sql, expected, is_ordered=True) is None
