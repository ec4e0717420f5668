"""Vended credentials of tables that are dropped, created again or renamed."""

import json
import os
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial

import psycopg
import pyarrow as pa
import pytest
from flask import after_this_request, request

from catalogs.test_catalogs import Lake, create_command
from support.catalog_servers import run_vending_rest
from support.http_mocks import run_s3_proxy
from support.local_nodes import LocalNodes, connect_postgres, is_ready, run_query, submit_query
from support.nodes import TIMEOUT_SECONDS, get_metric, run_node, wait_until


@pytest.fixture
def lake(binary_directory, minio, stand_in, tmp_path) -> Iterator[Lake]:
    """The node's own endpoint is another store, in which no table's file exists."""
    with ExitStack() as stack:
        server = stack.enter_context(run_vending_rest(minio, tmp_path))
        stand_in.create_bucket(server.writer.properties["warehouse"].removeprefix("s3://"))
        server = replace(server, environment=stand_in.get_environment())
        command = create_command(binary_directory, server, tmp_path)
        command += ["--test-switch=no-caches", "--disable=hedging"]
        node = stack.enter_context(run_node(command, tmp_path, server.environment))
        yield Lake(server, tmp_path, [node])


def test_table_that_was_absent_once_gets_credentials_later(lake):
    def deny_table(_):
        return ({}, 404) if "X-Iceberg-Access-Delegation" in request.headers else None

    def is_readable() -> bool:
        with suppress(psycopg.errors.UndefinedFile):
            return lake.list_ids("db.t") == [1]
        return False

    lake.create_table("db", "t", 1)
    lake.server.rest_server.intercept_request = deny_table
    assert not is_readable()
    lake.server.rest_server.intercept_request = lambda _: None
    assert is_readable()


def test_file_of_a_dropped_table_is_read_by_the_table_that_imported_it(lake):
    server = lake.server.rest_server
    server.credential_lifetime_seconds = 0
    staging = lake.create_table("db", "staging", 1)
    assert lake.list_ids("db.staging") == [1]
    server.external_locations["loads"] = staging.location()
    (task,) = staging.scan().plan_files()
    with (
        lake.create_table("db", "loads").transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        append.append_data_file(task.file)
    lake.server.writer.drop_table("db.staging")

    def has_outlasted_a_renewal() -> bool:
        assert lake.list_ids("db.loads") == [1]
        return server.vend_counts["loads"] > 3

    wait_until(has_outlasted_a_renewal)


def test_query_continues_after_another_table_takes_its_tables_name(lake, minio):
    writer, results = lake.server.writer, []
    lake.create_table("db", "replacement", 2)
    # The file exceeds 1 MiB, so its column is requested after its footer.
    rows = pa.table({"payload": [os.urandom(1000) for _ in range(2000)]})
    writer.create_table("db.loads", rows.schema).append(rows)

    def swap_tables(s3_request) -> None:
        if s3_request.path.endswith(".parquet") and writer.table_exists("db.replacement"):
            writer.rename_table("db.loads", "db.former")
            writer.rename_table("db.replacement", "db.loads")
            results.append(lake.list_ids("db.loads"))

    with run_s3_proxy(minio, swap_tables) as proxy:
        lake.server.rest_server.vended_endpoint = proxy.endpoint
        assert lake.run_query("SELECT sum(length(payload)) FROM db.loads") == [(2_000_000,)]
    assert results == [[2]]


def test_query_gets_credentials_after_another_table_takes_its_tables_name(lake):
    writer, is_swapped = lake.server.writer, False
    lake.create_table("db", "loads", 1)
    lake.create_table("db", "replacement", 2)

    def swap_tables(_) -> None:
        nonlocal is_swapped
        if "X-Iceberg-Access-Delegation" in request.headers and not is_swapped:
            is_swapped = True
            writer.rename_table("db.loads", "db.former")
            writer.rename_table("db.replacement", "db.loads")

    lake.server.rest_server.intercept_request = swap_tables

    assert lake.list_ids("db.loads") in ([1], [2])


@pytest.mark.parametrize(("source_name", "expected_id"), [("replacement", 2), ("former", 1)])
def test_query_after_a_swap_ignores_a_request_for_credentials_during_it(
    lake, source_name, expected_id
):
    writer = lake.server.writer
    lake.create_table("db", "loads", 1)
    lake.create_table("db", "replacement", 2)

    def rename_table(_) -> None:
        if "X-Iceberg-Access-Delegation" in request.headers:
            lake.server.rest_server.intercept_request = lambda _: None
            writer.rename_table("db.loads", "db.former")

    lake.server.rest_server.intercept_request = rename_table
    with pytest.raises(psycopg.errors.UndefinedTable):
        lake.list_ids("db.loads")
    writer.rename_table(f"db.{source_name}", "db.loads")
    assert lake.list_ids("db.loads") == [expected_id]


def test_query_after_a_swap_ignores_the_credentials_of_a_table_with_imported_files(lake):
    staging = lake.create_table("db", "staging", 1)
    lake.create_table("db", "replacement", 2)
    lake.server.rest_server.external_locations["loads"] = staging.location()
    (task,) = staging.scan().plan_files()
    with (
        lake.create_table("db", "loads").transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        append.append_data_file(task.file)
    assert lake.list_ids("db.loads") == [1]
    lake.server.writer.rename_table("db.loads", "db.former")
    lake.server.writer.rename_table("db.replacement", "db.loads")
    assert lake.list_ids("db.loads") == [2]


def test_query_is_taken_over_after_another_table_takes_its_tables_name(
    binary_directory, minio, tmp_path
):
    has_driver_ended = threading.Event()

    def block_data_file(s3_request) -> None:
        if s3_request.path.endswith(".parquet"):
            has_driver_ended.wait(TIMEOUT_SECONDS)

    with ExitStack() as stack:
        server = stack.enter_context(run_vending_rest(minio, tmp_path))
        proxy = stack.enter_context(run_s3_proxy(minio, block_data_file))
        server.rest_server.vended_endpoint = proxy.endpoint
        lake = Lake(server, tmp_path, [])
        lake.create_table("db", "loads", 1)
        lake.create_table("db", "replacement", 2)
        command = create_command(binary_directory, server, tmp_path)
        with run_node(command, tmp_path, server.environment) as driver:
            query_id = submit_query(driver, "SELECT id FROM db.loads")
            server.writer.rename_table("db.loads", "db.former")
            server.writer.rename_table("db.replacement", "db.loads")
            successor = stack.enter_context(run_node(command, tmp_path, server.environment))
            wait_until(lambda: get_metric(successor, "shoal_cluster_members") == 2)
        has_driver_ended.set()
        assert run_query(successor, f"SELECT * FROM query_result('{query_id}')") == [(1,)]


def test_imported_file_is_read_after_its_table_is_renamed(lake):
    server = lake.server.rest_server
    server.credential_lifetime_seconds = 0
    staging = lake.create_table("db", "staging", 1)
    server.external_locations |= dict.fromkeys(["loads", "former"], staging.location())
    with (
        lake.create_table("db", "loads").transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        append.append_data_file(next(iter(staging.scan().plan_files())).file)
    with connect_postgres(lake.nodes[0]) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM db.loads LIMIT 0")
        lake.server.writer.rename_table("db.loads", "db.former")
        # A node uses credentials for at least a second.
        time.sleep(1.5)
        assert connection.execute("SELECT id FROM db.loads").fetchall() == [(1,)]


def test_node_that_lacks_a_new_catalog_stays_ready(binary_directory, minio, tmp_path):
    with (
        run_vending_rest(minio, tmp_path) as server,
        LocalNodes(binary_directory, tmp_path) as nodes,
    ):
        Lake(server, tmp_path, []).create_table("db", "loads", *range(12))
        start_node = partial(
            nodes.start_node, "--test-switch=tiny-tasks,no-caches", environment=server.environment
        )
        former_node = start_node()
        nodes.config_path = tmp_path / "new.toml"
        lines = [f"catalogs.extra.{key} = {json.dumps(it)}" for key, it in server.options.items()]
        nodes.config_path.write_text("\n".join(lines))
        node = start_node(f"--catalog=extra={server.url}")
        nodes.wait_for_members()

        # It examines its failed reads every second.
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            assert run_query(node, "SELECT sum(id) FROM extra.db.loads") == [(66,)]
            assert is_ready(former_node)


def test_table_without_a_metadata_location_is_read(lake):
    lake.create_table("db", "unlocated", 1)

    def remove_location(response):
        if isinstance(document := response.get_json(silent=True), dict):
            document.pop("metadata-location", None)
            response.set_data(json.dumps(document))
        return response

    def intercept_request(_) -> None:
        after_this_request(remove_location)

    lake.server.rest_server.intercept_request = intercept_request

    assert lake.list_ids("db.unlocated") == [1]
