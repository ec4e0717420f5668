"""A cluster and a PostgreSQL server that hold the same tables."""

import secrets
from collections.abc import Iterator

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from pyiceberg.catalog.sql import SqlCatalog

from shoal_check.cluster import Cluster
from shoal_tpch import publish_table
from shoal_verify.postgres import run_postgres

from .tables import POSTGRES_DDL, TABLES


@pytest.fixture(scope="package")
def lake(tmp_path_factory) -> SqlCatalog:
    warehouse_url = tmp_path_factory.mktemp("warehouse").as_uri()
    catalog = SqlCatalog("clients", uri="sqlite:///:memory:", warehouse=warehouse_url)
    for (namespace, name), rows in TABLES.items():
        catalog.create_namespace_if_not_exists(namespace)
        table = catalog.create_table((namespace, name), rows.schema)
        table.append(rows)
        publish_table(table)
    return catalog


@pytest.fixture(scope="package")
def cluster(start_cluster, lake) -> Iterator[Cluster]:
    with start_cluster(lake.properties["warehouse"]) as cluster:
        yield cluster


@pytest.fixture
def connection(cluster) -> Iterator[psycopg.Connection]:
    with psycopg.connect(cluster.get_dsn(), autocommit=True) as connection:
        yield connection


@pytest.fixture(scope="package")
def postgres_dsn() -> Iterator[str]:
    password = secrets.token_hex()
    with run_postgres() as dsn:
        with psycopg.connect(dsn) as connection, connection.cursor() as cursor:
            cursor.execute(f"{POSTGRES_DDL} ALTER USER analyst PASSWORD '{password}'")
            for (namespace, name), rows in TABLES.items():
                with cursor.copy(f'COPY {namespace}."{name}" FROM STDIN') as copy:
                    for row in rows.to_pylist():
                        copy.write_row(list(row.values()))
        yield make_conninfo(dsn, host="127.0.0.1", password=password)
