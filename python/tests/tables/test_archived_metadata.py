"""A table in the Hadoop layout beside a metadata file of another catalog that cannot be read."""

import time
from dataclasses import replace

import pyarrow as pa
import pytest
from psycopg.errors import InsufficientPrivilege

from shoal_tpch.warehouse import publish_table
from support.catalog_servers import create_sqlite_writer
from support.http_mocks import forward_request, run_http_server
from support.local_nodes import LocalNodes, run_query
from tables.test_table_resources import start_node_with_catalog

# The `Last-Modified` header has whole seconds.
TIMESTAMP_RESOLUTION_SECONDS = 1


def test_archived_file_fails_queries_only_if_it_is_newer(binary_directory, stand_in, tmp_path):
    catalog = create_sqlite_writer(stand_in, tmp_path)
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [1]}))
    publish_table(table)

    def create_reply(request, body):
        is_foreign_file = "/0000" in request.path and request.path.endswith(".metadata.json")
        if request.command == "GET" and is_foreign_file:
            return 403, {}, b"<Error><Code>InvalidObjectState</Code></Error>"
        return forward_request(stand_in, request, body)

    with run_http_server(create_reply) as url, LocalNodes(binary_directory, tmp_path) as nodes:
        proxy = replace(stand_in, endpoint=url)
        node = start_node_with_catalog(nodes, catalog.properties["warehouse"], proxy)
        assert run_query(node, "SELECT sum(id) FROM db.t") == [(1,)]
        time.sleep(TIMESTAMP_RESOLUTION_SECONDS + 0.1)
        table.append(pa.table({"id": [2]}))
        with pytest.raises(InsufficientPrivilege, match="00002-"):
            run_query(node, "SELECT sum(id) FROM db.t")
