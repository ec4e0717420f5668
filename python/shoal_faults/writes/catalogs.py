"""The Hadoop layout, a REST catalog and Glue, whose tables pyiceberg creates and reads."""

import json
import subprocess
import sys
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Any

import boto3
import pyarrow as pa
from pyiceberg.catalog import Catalog as IcebergCatalog
from pyiceberg.catalog.glue import GlueCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException, NoSuchTableError
from pyiceberg.table import CommitTableRequest, StaticTable, Table

from shoal_check.cluster import find_free_address, is_listening
from shoal_faults.http_proxy import ProxiedRequest, Reply, run_http_server, run_proxy
from shoal_faults.lake import ROOT_PROPERTY, StandInFileIO
from shoal_faults.processes import (
    CATALOG_URL,
    START_TIMEOUT_SECONDS,
    STORE_DIRECTORY,
    get_object_path,
    kill_process,
)
from shoal_faults.tasks import wait_until
from shoal_faults.writes.record import INITIAL_ROW_COUNT, Catalog, TableRead
from shoal_faults.writes.workload import NAMESPACE

#: Concurrent appends then cause no conflict, so that more row changes commit.
TABLE_PROPERTIES = {
    f"write.{it}.isolation-level": "snapshot" for it in ("delete", "update", "merge")
}
GLUE_CONFLICT = b'{"__type": "ConcurrentModificationException", "Message": "outdated VersionId"}'


def forward_to_glue(glue: Any, request: ProxiedRequest) -> Reply:
    """Enforce `VersionId`, which moto ignores. The caller must serialise the calls."""
    fields = json.loads(request.body)
    if request.headers["X-Amz-Target"].endswith(".UpdateTable") and "VersionId" in fields:
        name = fields["TableInput"]["Name"]
        table = glue.get_table(DatabaseName=fields["DatabaseName"], Name=name)["Table"]
        if fields["VersionId"] != table["VersionId"]:
            return 400, {}, GLUE_CONFLICT
    return request.forward()


class Catalogs(ExitStack):
    """pyiceberg uses the stand-in's files directly, so no fault affects it."""

    def start_servers(self, directory: Path) -> None:
        self._directory = directory
        self._properties = {
            "py-io-impl": f"{StandInFileIO.__module__}.{StandInFileIO.__name__}",
            ROOT_PROPERTY: str(directory / STORE_DIRECTORY),
        }
        self._rest_lock, self._glue_lock = threading.Lock(), threading.Lock()
        self._catalogs: dict[Catalog, IcebergCatalog] = {}
        self._add_sql_catalog("hadoop", CATALOG_URL)
        self._add_sql_catalog("rest", f"{CATALOG_URL}-rest")
        self.rest_url = self.enter_context(run_http_server(self._create_rest_reply))
        self._start_glue(f"{CATALOG_URL}-glue")

    def create_tables(self, name: str) -> None:
        columns = {"id": range(INITIAL_ROW_COUNT), "amount": [0] * INITIAL_ROW_COUNT}
        rows = pa.table({column: pa.array(it, pa.int32()) for column, it in columns.items()})
        for kind, catalog in self._catalogs.items():
            table = catalog.create_table(
                (NAMESPACE, name), rows.schema, properties=TABLE_PROPERTIES
            )
            table.append(rows)
            if kind == "hadoop":
                path = get_object_path(self._directory, table.metadata_location)
                path.rename(path.with_name("v1.metadata.json"))
                # A node writes no table whose directory has another catalog's metadata files.
                for earlier_path in path.parent.glob("0*.metadata.json"):
                    earlier_path.unlink()

    def read_table(self, catalog: Catalog, table: str) -> TableRead:
        try:
            rows = self._load_table(catalog, table.rpartition(".")[2]).scan().to_arrow()
        except NoSuchTableError:
            return TableRead(table, "pyiceberg", None)
        except OSError as error:
            return TableRead(table, "pyiceberg", None, repr(error))
        return TableRead(table, "pyiceberg", [[it["id"], it["amount"]] for it in rows.to_pylist()])

    def _load_table(self, catalog: Catalog, name: str) -> Table:
        if catalog != "hadoop":
            return self._catalogs[catalog].load_table((NAMESPACE, name))
        url = f"{CATALOG_URL}/{NAMESPACE}/{name}/metadata"
        paths = get_object_path(self._directory, url).glob("v*.metadata.json")
        if not (versions := [int(path.name[1:].partition(".")[0]) for path in paths]):
            raise NoSuchTableError(name)
        return StaticTable.from_metadata(f"{url}/v{max(versions)}.metadata.json", self._properties)

    def _add_sql_catalog(self, kind: Catalog, warehouse: str) -> None:
        uri = f"sqlite:///{self._directory / kind}.db"
        self._catalogs[kind] = SqlCatalog(kind, uri=uri, warehouse=warehouse, **self._properties)
        self._catalogs[kind].create_namespace(NAMESPACE)

    def _start_glue(self, warehouse: str) -> None:
        address = find_free_address()
        host, port = address.split(":")
        command = [sys.executable, "-m", "moto.server", "-H", host, "-p", port]
        log = self.enter_context((self._directory / "glue.log").open("wb"))
        self.callback(kill_process, subprocess.Popen(command, stdout=log, stderr=log))
        if not wait_until(lambda: is_listening(address), START_TIMEOUT_SECONDS):
            raise TimeoutError(f"moto did not start in {START_TIMEOUT_SECONDS} s: see {log.name}")
        glue = boto3.client(
            "glue",
            endpoint_url=f"http://{address}",
            region_name="us-east-1",
            aws_access_key_id="any",
            aws_secret_access_key="any",
        )
        catalog = self._catalogs["glue"] = GlueCatalog("glue", glue, **self._properties)
        catalog.create_namespace(NAMESPACE, {"location": f"{warehouse}/{NAMESPACE}"})

        def intercept(request: ProxiedRequest) -> Reply:
            with self._glue_lock:
                return forward_to_glue(glue, request)

        proxy = self.enter_context(run_proxy(f"http://{address}"))
        proxy.intercept, self.glue_url = intercept, proxy.url

    def _create_rest_reply(self, request: BaseHTTPRequestHandler, body: bytes) -> Reply:
        status, document = 200, {}
        try:
            with self._rest_lock:
                document = self._handle_rest_request(request.path.partition("?")[0], body)
        except (NoSuchTableError, CommitFailedException) as error:
            status = 404 if isinstance(error, NoSuchTableError) else 409
            fields = {"message": str(error), "type": type(error).__name__, "code": status}
            document = {"error": fields}
        return status, {"Content-Type": "application/json"}, json.dumps(document).encode()

    def _handle_rest_request(self, path: str, body: bytes) -> dict[str, Any]:
        """Serve the listings, and the loads and commits of existing tables."""
        catalog = self._catalogs["rest"]
        match path.split("/")[2:]:
            case ["config"]:
                return {"defaults": {}, "overrides": {}}
            case ["namespaces"]:
                return {"namespaces": catalog.list_namespaces()}
            case ["namespaces", namespace] if namespace == NAMESPACE:
                return {"namespace": [namespace], "properties": {}}
            case ["namespaces", namespace, "tables"] if namespace == NAMESPACE:
                names = [it[-1] for it in catalog.list_tables(namespace)]
                return {"identifiers": [{"namespace": [namespace], "name": it} for it in names]}
            case ["namespaces", namespace, "tables", name]:
                table = catalog.load_table((namespace, name))
                if body:
                    identifier = {"identifier": {"namespace": [namespace], "name": name}}
                    text = json.dumps(json.loads(body) | identifier)
                    commit = CommitTableRequest.model_validate_json(text)
                    catalog.commit_table(table, commit.requirements, commit.updates)
                    table.refresh()
                metadata = json.loads(table.metadata.model_dump_json())
                return {"metadata-location": table.metadata_location, "metadata": metadata}
        raise NoSuchTableError(path)
