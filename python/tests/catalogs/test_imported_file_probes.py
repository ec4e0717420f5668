"""A node checks a failed read of an imported file with that table's vended credentials."""

from contextlib import ExitStack
from dataclasses import replace

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from catalogs.test_catalogs import Lake, create_command
from support.catalog_servers import run_vending_rest
from support.http_mocks import run_s3_proxy
from support.local_nodes import is_ready
from support.nodes import get_metric, run_node, wait_until


def test_missing_imported_file_withdraws_no_new_node(binary_directory, minio, tmp_path):
    with ExitStack() as stack:
        server = stack.enter_context(run_vending_rest(minio, tmp_path))
        # The nodes' own keys are refused.
        proxy = stack.enter_context(run_s3_proxy(minio, lambda _: "ExpiredToken"))
        lake = Lake(replace(server, environment=proxy.get_environment()), tmp_path, [])
        command = [*create_command(binary_directory, lake.server, tmp_path), "--disable=avoidance"]
        location = f"{server.writer.properties['warehouse']}/imported"
        server.rest_server.external_locations["t"] = location
        table = lake.create_table("db", "t")

        def start_node() -> dict:
            node = stack.enter_context(run_node(command, tmp_path, lake.server.environment))
            lake.nodes.append(node)
            return node

        def import_file(value: int) -> str:
            with table.io.new_output(url := f"{location}/{value}.parquet").create() as output:
                pq.write_table(pa.table({"id": [value]}), output)
            table.add_files([url])
            return url

        import_file(0)
        start_node()
        assert lake.list_ids("db.t") == [0]
        new_node = start_node()
        wait_until(lambda: all(get_metric(it, "shoal_cluster_members") == 2 for it in lake.nodes))
        table.io.delete(import_file(1))

        with pytest.raises(psycopg.errors.UndefinedFile):
            lake.run_query("SELECT sum(id + 1) FROM db.t WHERE id = 1", 1)
        # A listing waits for the check of the failed read.
        lake.run_query("SELECT * FROM pg_tables", 1)
        assert all(is_ready(new_node) for _ in range(20))
