"""Lookups in the Hadoop layout on an object store, for tables that retain many versions."""

import json
import uuid

import psycopg
import pyarrow as pa
import pytest
import requests
from psycopg.errors import FeatureNotSupported
from pyiceberg.catalog.sql import SqlCatalog

from shoal_check.cluster import run_cluster
from support.nodes import TIMEOUT_SECONDS

RETAINED_VERSIONS = range(1, 10_501)


class History:
    """The table `db.t`, whose only column is named after its current version."""

    def __init__(self, directory, document, cluster, connection):
        self.directory, self.document = directory, document
        self.cluster, self.connection = cluster, connection

    def write_version(self, version: int, file_name: str = "") -> None:
        self.document["schemas"][0]["fields"][0]["name"] = f"v{version}"
        self.document["schemas"][0]["schema-id"] = self.document["current-schema-id"] = version
        self.document["last-updated-ms"] = version
        path = self.directory / (file_name or f"v{version}.metadata.json")
        path.write_text(json.dumps(self.document))

    def query_version(self) -> int:
        cursor = self.connection.execute("SELECT * FROM db.t LIMIT 0", prepare=False)
        return int(cursor.description[0].name.removeprefix("v"))

    def count_requests(self) -> float:
        url = f"{self.cluster.get_http_url()}/metrics"
        lines = requests.get(url, timeout=TIMEOUT_SECONDS).text.splitlines()
        name = "shoal_storage_requests_total"
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def measure_lookup(self) -> float:
        """Return the fewest requests of a warm query, since polls and hedges add some."""
        counts = []
        for _ in range(8):
            previous_count = self.count_requests()
            self.query_version()
            counts.append(self.count_requests() - previous_count)
        return min(counts[3:])


@pytest.fixture
def history(stand_in, tmp_path):
    uri = f"sqlite:///{tmp_path / 'catalog.db'}"
    catalog = SqlCatalog("tables", uri=uri, warehouse=tmp_path.as_uri())
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    bucket = f"history-{uuid.uuid4().hex}"
    directory = stand_in.root / bucket / "db/t/metadata"
    directory.mkdir(parents=True)
    with (
        run_cluster(
            f"s3://{bucket}", node_count=1, environment=stand_in.get_environment()
        ) as nodes,
        psycopg.connect(nodes.get_dsn(), autocommit=True) as connection,
    ):
        yield History(directory, json.loads(table.metadata.model_dump_json()), nodes, connection)


def format_foreign_name(version: int) -> str:
    return f"{version:05}-{uuid.UUID(int=version)}.metadata.json"


def test_lookup_lists_few_versions_and_finds_each_commit(history):
    for version in RETAINED_VERSIONS:
        (history.directory / f"v{version}.metadata.json").touch()
    history.write_version(RETAINED_VERSIONS[-1])
    # One for each page would be 11. A lookup has four requests, each of which may be sent twice.
    assert history.measure_lookup() <= 8
    for version in [10_502, 10_950, 10_999, 11_001, 11_990, 12_050]:
        history.write_version(version)
        assert history.query_version() == version


def test_lookup_lists_few_files_of_another_catalog_and_finds_its_commit(history):
    for version in RETAINED_VERSIONS:
        (history.directory / format_foreign_name(version)).touch()
    history.write_version(RETAINED_VERSIONS[-1], format_foreign_name(RETAINED_VERSIONS[-1]))
    history.write_version(RETAINED_VERSIONS[-1])
    assert history.measure_lookup() <= 8
    history.write_version(10_601, format_foreign_name(10_601))
    with pytest.raises(FeatureNotSupported, match=format_foreign_name(10_601)):
        history.query_version()


@pytest.mark.parametrize("version", [1200, 10_200, 912_000])
def test_first_lookup_finds_the_only_retained_commit_of_another_catalog(history, version):
    history.write_version(1)
    history.write_version(version, format_foreign_name(version))
    with pytest.raises(FeatureNotSupported, match=format_foreign_name(version)):
        history.query_version()


@pytest.mark.parametrize("versions", [[9990, 10_400], [10_400], [7, 912_000]])
def test_first_lookup_finds_a_commit_of_another_catalog_among_many_manifests(history, versions):
    history.write_version(1)
    for index in range(3000):
        (history.directory / f"{index:08x}-m0.avro").touch()
    for version in versions:
        history.write_version(version, format_foreign_name(version))
    with pytest.raises(FeatureNotSupported, match=format_foreign_name(versions[-1])):
        history.query_version()


def test_later_lookup_finds_any_version_of_a_short_history(history):
    for version in [150, 999, 10_500, 2_000_000]:
        history.write_version(version)
        assert history.query_version() == version


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-20: a long history is listed in part"
)
def test_version_after_a_gap_of_thousands_in_a_long_history_is_found_at_once(history):
    for version in RETAINED_VERSIONS:
        (history.directory / f"v{version}.metadata.json").touch()
    for version in [RETAINED_VERSIONS[-1], 20_000]:
        history.write_version(version)
        assert history.query_version() == version
