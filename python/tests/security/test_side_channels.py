"""Side channels of hidden rows. The expected failures are in docs/known-issues.md."""

import psycopg
import pyarrow as pa
import pytest
import requests
from pyiceberg.catalog.sql import SqlCatalog

from shoal_tpch.warehouse import write_rows
from support.local_nodes import LocalNodes, connect_postgres, run_query

PERMISSIONS = 'tables = ["hr.*"], row_filters."hr.staff" = "tenant = 1"'
HIDDEN_MAXIMUM = 987654
# No visible salary exceeds either threshold. Only the second prunes all files.
THRESHOLDS = [HIDDEN_MAXIMUM - 1, HIDDEN_MAXIMUM]
SWAP_ATTEMPT_COUNT = 10


def create_catalog(nodes: LocalNodes, warehouse_url: str, **properties: str) -> SqlCatalog:
    nodes.catalog_url = f"sqlite:///{nodes.directory}/sqlite"
    return SqlCatalog("main", uri=nodes.catalog_url, warehouse=warehouse_url, **properties)


def write_staff(catalog: SqlCatalog, hidden_salaries: list[int]) -> None:
    """Write a file of one visible and 99 hidden rows for each of `hidden_salaries`."""
    rows = {
        "tenant": ([1] + [2] * 99) * len(hidden_salaries),
        "salary": [salary for it in hidden_salaries for salary in [101] + [it] * 99],
    }
    write_rows(catalog, ("hr", "staff"), pa.table(rows), len(hidden_salaries))


def raises_error(connection: psycopg.Connection, sql: str, error_type: type[Exception]) -> bool:
    try:
        connection.execute(sql)
    except error_type:
        return True
    return False


def test_error_in_a_joined_table_is_independent_of_hidden_values(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        catalog = create_catalog(nodes, tmp_path.as_uri())
        write_staff(catalog, [HIDDEN_MAXIMUM] * 4)
        # It has over 32 times the rows of one file of `hr.staff`, but not of all four.
        sites = pa.table({"id": range(6400), "divisor": [1] * 6399 + [0]})
        write_rows(catalog, ("hr", "sites"), sites, 1, {"write.parquet.row-group-limit": "800"})
        nodes.write_users(maria=PERMISSIONS)
        sql = (
            "SELECT count(*) FROM hr.sites WHERE 1 / divisor > 0 "
            "AND id < (SELECT count(*) + 1 FROM hr.staff WHERE salary > {})"
        )
        with connect_postgres(nodes.start_node(), "maria") as connection:
            has_failed_unpruned, has_failed_pruned = (
                raises_error(connection, sql.format(it), psycopg.errors.DivisionByZero)
                for it in THRESHOLDS
            )
    assert has_failed_unpruned == has_failed_pruned


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="hidden rows' bounds prune files")
def test_timeout_is_independent_of_hidden_values(binary_directory, tmp_path, start_stand_in):
    with start_stand_in() as store, LocalNodes(binary_directory, tmp_path) as nodes:
        store.create_bucket("lake")
        catalog = create_catalog(nodes, "s3://lake/warehouse", **store.get_iceberg_properties())
        write_staff(catalog, [200, HIDDEN_MAXIMUM, 200])
        nodes.write_users(maria=PERMISSIONS)
        node = nodes.start_node(environment=store.get_environment())
        sql = "SELECT count(*) FROM hr.staff WHERE salary > {}"
        with connect_postgres(node, "maria") as connection:
            # This caches the metadata. A query that reads a further file then times out.
            connection.execute(sql.format(HIDDEN_MAXIMUM + 1))
            profile = {"read_median_ms": 60_000, "read_sigma": 0}
            requests.put(f"{store.endpoint}/_shoal/profile", json=profile).raise_for_status()
            connection.execute("SET statement_timeout = '3s'")
            has_failed_pruned, has_failed_unpruned = (
                raises_error(connection, sql.format(it), psycopg.errors.QueryCanceled)
                for it in reversed(THRESHOLDS)
            )
    assert has_failed_unpruned == has_failed_pruned


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a refusal would show bounds")
def test_scan_limit_applies_under_a_row_filter(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        write_staff(create_catalog(nodes, tmp_path.as_uri()), [HIDDEN_MAXIMUM])
        nodes.write_users(maria=f'{PERMISSIONS}, limits.scan_size = "10B"')
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            run_query(nodes.start_node(), "SELECT sum(salary) FROM hr.staff", "maria")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an approval lasts up to 5 s")
def test_table_is_denied_once_another_node_has_recorded_it(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        catalog = create_catalog(nodes, tmp_path.as_uri())
        write_staff(catalog, [HIDDEN_MAXIMUM])
        nodes.write_users(maria=PERMISSIONS)
        node, recording_node = nodes.start_node(), nodes.start_node()

        def swap_with_staff(name: str) -> None:
            for old_name, new_name in [("staff", "swap"), (name, "staff"), ("swap", name)]:
                catalog.rename_table(f"hr.{old_name}", f"hr.{new_name}")

        # Approvals expire at multiples of 5 s, so a single attempt may be denied by chance.
        for name in (f"next{it}" for it in range(SWAP_ATTEMPT_COUNT)):
            write_rows(catalog, ("hr", name), pa.table({"tenant": [1, 2]}), 1)
            run_query(node, f"TABLE hr.{name}", "maria")
            swap_with_staff(name)
            run_query(recording_node, "TABLE hr.staff", "maria")
            swap_with_staff(name)
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="is or was a name"):
                run_query(node, f"TABLE hr.{name}", "maria")
