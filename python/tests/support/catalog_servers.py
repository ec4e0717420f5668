"""Starts each kind of catalog on loopback. `weed`, `initdb` and `postgres` come from PATH."""

import json
import os
import secrets
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.request import Request, urlopen

import psycopg
from pyiceberg.catalog import Catalog
from pyiceberg.catalog.glue import GlueCatalog
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table

from shoal_check.cluster import (
    find_free_address,
    find_free_port,
    is_healthy,
    is_listening,
    run_server,
)
from support.certificates import create_certificate
from support.rest_catalog import CLIENT_ID, CLIENT_SECRET, WAREHOUSE, RestServer
from support.s3_server import S3Server


@dataclass
class CatalogServer:
    """A catalog, as pyiceberg writes it and as Shoal reads it."""

    writer: Catalog
    url: str
    environment: dict[str, str]
    #: The `[catalog]` table of Shoal's configuration.
    options: dict[str, str] = field(default_factory=dict)
    #: Makes the latest commit to a table visible to Shoal.
    publish_table: Callable[[Table], None] = lambda table: None
    rest_server: RestServer | None = None


def create_sqlite_writer(store: S3Server, directory: Path, name: str = "main") -> SqlCatalog:
    return _create_sql_writer(store, f"sqlite:///{directory / 'catalog.db'}", name)


def _create_sql_writer(store: S3Server, uri: str, name: str = "main") -> SqlCatalog:
    properties = store.get_iceberg_properties()
    return SqlCatalog(name, uri=uri, warehouse=_create_warehouse(store), **properties)


def _create_warehouse(store: S3Server) -> str:
    bucket = f"warehouse-{secrets.token_hex(4)}"
    store.create_bucket(bucket)
    return f"s3://{bucket}"


@contextmanager
def run_hadoop(store: S3Server, directory: Path) -> Iterator[CatalogServer]:
    def publish_table(table: Table) -> None:
        version = len(table.metadata.metadata_log) + 1
        path = f"{table.location().removeprefix('s3://')}/metadata/v{version}.metadata.json"
        store.create_filesystem().copy_file(table.metadata_location.removeprefix("s3://"), path)

    writer = create_sqlite_writer(store, directory)
    url = writer.properties["warehouse"]
    yield CatalogServer(writer, url, store.get_environment(), publish_table=publish_table)


@contextmanager
def run_sqlite(store: S3Server, directory: Path) -> Iterator[CatalogServer]:
    writer = create_sqlite_writer(store, directory)
    yield CatalogServer(writer, writer.properties["uri"], store.get_environment())


@contextmanager
def run_postgres(store: S3Server, _: Path) -> Iterator[CatalogServer]:
    """The server requires TLS and SCRAM."""
    # PostgreSQL does not run as root, and other users cannot enter pytest's directories.
    user = "nobody" if os.geteuid() == 0 else None
    address, password = find_free_address(), secrets.token_hex()
    with TemporaryDirectory(prefix="shoal-postgres-") as name:
        directory = Path(name)
        certificate, key = create_certificate(directory)
        (directory / "password").write_text(password)
        (directory / "hba").write_text("hostssl all all 127.0.0.1/32 scram-sha-256\n")
        for path in [directory, key] if user else []:
            shutil.chown(path, user)
        command = ["initdb", "--no-sync", "--username=shoal", "--pwfile=password", "data"]
        subprocess.run(command, user=user, cwd=directory, check=True, capture_output=True)
        command = ["postgres", "-D", directory / "data", "-k", "", f"--hba_file={directory}/hba"]
        command += ["-h", "127.0.0.1", "-p", address.split(":")[1], "--log_min_messages=panic"]
        command += ["--ssl=on", f"--ssl_cert_file={certificate}", f"--ssl_key_file={key}"]
        url = f"postgres://shoal@{address}/postgres"

        def is_ready() -> bool:
            return psycopg.pq.PGconn.ping(url.encode()) == psycopg.pq.Ping.OK

        with run_server(command, is_ready, user=user):
            uri = f"postgresql+psycopg://shoal:{password}@{address}/postgres"
            writer = _create_sql_writer(store, uri)
            environment = store.get_environment()
            options = {"password": password, "ca_file": str(certificate)}
            yield CatalogServer(writer, f"{url}?sslmode=verify-full", environment, options)
            writer.close()


@contextmanager
def run_glue(store: S3Server, _: Path) -> Iterator[CatalogServer]:
    """moto verifies the signature of every request against the key of an IAM user."""
    address = find_free_address()
    moto = replace(store, endpoint=f"http://{address}")
    command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", address.split(":")[1]]
    with run_server(command, lambda: is_listening(address)):
        iam = moto.create_client("iam")
        iam.create_user(UserName="shoal")
        statement = {"Effect": "Allow", "Action": "glue:*", "Resource": "*"}
        policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        iam.put_user_policy(UserName="shoal", PolicyName="glue", PolicyDocument=policy)
        key = iam.create_access_key(UserName="shoal")["AccessKey"]
        headers = {"Content-Type": "text/plain"}
        urlopen(Request(f"{moto.endpoint}/moto-api/reset-auth", b"0", headers)).close()
        # The stand-in accepts any credentials.
        identity = {"access_key": key["AccessKeyId"], "secret_key": key["SecretAccessKey"]}
        client = replace(moto, **identity).create_client("glue")
        properties = {"warehouse": _create_warehouse(store), **store.get_iceberg_properties()}
        environment = replace(store, **identity).get_environment()
        environment["AWS_ENDPOINT_URL_GLUE"] = moto.endpoint
        yield CatalogServer(GlueCatalog("main", client, **properties), "glue://", environment)


@contextmanager
def run_seaweedfs(_: S3Server, directory: Path) -> Iterator[CatalogServer]:
    """SeaweedFS is both the REST catalog and the object store."""
    services = ["master", "volume", "filer", "s3"]
    flags = [f"{name}.port{suffix}" for name in services for suffix in ["", ".grpc"]]
    port_flags = {flag: find_free_port() for flag in [*flags, "s3.port.iceberg"]}
    store = S3Server(f"http://127.0.0.1:{port_flags['s3.port']}", directory)
    url = f"http://127.0.0.1:{port_flags['s3.port.iceberg']}"
    command = ["weed", "server", f"-dir={directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"]
    command += ["-master.telemetry=false", "-volume.preStopSeconds=0", "-volume.minFreeSpace=0"]
    command += ["-master.volumeSizeLimitMB=16", "-volume.max=100"]
    command += [f"-{flag}={port}" for flag, port in port_flags.items()]
    environment = store.get_environment()
    with run_server(command, lambda: is_healthy(f"{url}/v1/config"), environment) as process:
        # Its REST catalog serves the table bucket of this name.
        store.create_client("s3tables").create_table_bucket(name="warehouse")
        writer = RestCatalog("main", uri=url, **store.get_iceberg_properties())
        yield CatalogServer(writer, url, environment)
        # An orderly shutdown takes ten seconds.
        process.kill()


@contextmanager
def run_vending_rest(
    minio: S3Server, directory: Path, server_type: type[RestServer] = RestServer
) -> Iterator[CatalogServer]:
    """MinIO refuses the nodes' own credentials, so every read needs vended ones."""
    writer = create_sqlite_writer(minio, directory)
    environment = replace(minio, access_key="unknown").get_environment()
    options = {"warehouse": WAREHOUSE, "client_id": CLIENT_ID, "client_secret": CLIENT_SECRET}
    with server_type(writer, minio).run() as server:
        yield CatalogServer(writer, server.url, environment, options, rest_server=server)
