"""Lookups in the Hadoop layout on an object store, for tables that retain many versions."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor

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

    def count_requests(self, name="shoal_storage_requests_total", node_index=0) -> float:
        url = f"{self.cluster.get_http_url(node_index)}/metrics"
        lines = requests.get(url, timeout=TIMEOUT_SECONDS).text.splitlines()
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
def history(stand_in, tmp_path, request):
    options = getattr(request, "param", {})
    uri = f"sqlite:///{tmp_path / 'catalog.db'}"
    catalog = SqlCatalog("tables", uri=uri, warehouse=tmp_path.as_uri())
    catalog.create_namespace("db")
    table = catalog.create_table("db.t", pa.schema({"id": pa.int64()}))
    bucket = f"history-{uuid.uuid4().hex}"
    environment, catalog_url = stand_in.get_environment(), f"s3://{bucket}"
    if options.get("is_rest"):
        catalog_url = f"{environment['AWS_ENDPOINT_URL']}/_iceberg/{bucket}"
    directory = stand_in.root / bucket / "db/t/metadata"
    directory.mkdir(parents=True)
    with (
        run_cluster(
            catalog_url, node_count=options.get("node_count", 1), environment=environment
        ) as nodes,
        psycopg.connect(nodes.get_dsn(), autocommit=True) as connection,
    ):
        document = json.loads(table.metadata.model_dump_json())
        yield History(directory, document | {"location": f"s3://{bucket}/db/t"}, nodes, connection)


def format_foreign_name(version: int) -> str:
    return f"{version:05}-{uuid.UUID(int=version)}.metadata.json"


def test_lookup_lists_each_version_once_and_finds_each_commit(history):
    for version in RETAINED_VERSIONS:
        (history.directory / f"v{version}.metadata.json").touch()
    history.write_version(RETAINED_VERSIONS[-1])
    # Twelve ranges of versions, and one of another catalog's files.
    assert history.measure_lookup() == 13
    for version in [10_502, 10_950, 10_999, 11_001, 11_990, 12_050]:
        history.write_version(version)
        assert history.query_version() == version


def test_lookup_lists_few_files_of_another_catalog_and_finds_its_commit(history):
    for version in RETAINED_VERSIONS:
        (history.directory / format_foreign_name(version)).touch()
    history.write_version(RETAINED_VERSIONS[-1], format_foreign_name(RETAINED_VERSIONS[-1]))
    history.write_version(RETAINED_VERSIONS[-1])
    assert history.measure_lookup() <= 5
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


@pytest.mark.parametrize(("known_version", "version"), [(1, 5000), (20_000, 100_000)])
def test_later_lookup_finds_any_commit_of_another_catalog_among_many_manifests(
    history, known_version, version
):
    history.write_version(known_version, format_foreign_name(known_version))
    history.write_version(known_version)
    for index in range(3000):
        (history.directory / f"{index % 10}{index:07x}-m0.avro").touch()
    assert [history.query_version() for _ in range(3)] == [known_version] * 3
    history.write_version(version, format_foreign_name(version))
    with pytest.raises(FeatureNotSupported, match=format_foreign_name(version)):
        history.query_version()


def test_later_lookup_finds_any_version_of_a_short_history(history):
    for version in [150, 999, 10_500, 2_000_000]:
        history.write_version(version)
        assert history.query_version() == version


def test_version_after_a_gap_of_thousands_in_a_long_history_is_found_at_once(history):
    for version in RETAINED_VERSIONS:
        (history.directory / f"v{version}.metadata.json").touch()
    for version in [RETAINED_VERSIONS[-1], 20_000]:
        history.write_version(version)
        assert history.query_version() == version


def test_lookup_of_a_short_history_takes_one_request(history):
    for version in range(1, 11):
        history.write_version(version)
    assert history.measure_lookup() == 1


@pytest.mark.parametrize(
    ("history", "metric"),
    [
        ({"node_count": 3}, "shoal_catalog_listings_total"),
        ({"node_count": 3, "is_rest": True}, "shoal_catalog_lookups_total"),
    ],
    ids=["hadoop", "rest"],
    indirect=["history"],
)
def test_one_node_looks_up_a_table_for_all_and_none_reads_a_stale_version(history, metric):
    def query_versions(node_index: int, query_count: int) -> set[str]:
        with psycopg.connect(history.cluster.get_dsn(node_index), autocommit=True) as connection:
            sql = "SELECT * FROM db.t LIMIT 0"
            cursors = (connection.execute(sql, prepare=False) for _ in range(query_count))
            return {cursor.description[0].name for cursor in cursors}

    def commit_version(version: int) -> None:
        temporary_path = history.directory / "next"
        history.write_version(version, temporary_path.name)
        temporary_path.rename(history.directory / f"v{version}.metadata.json")
        temporary_path.write_text(str(version))
        temporary_path.rename(history.directory / "version-hint.text")

    commit_version(1)
    for node_index in range(3):
        assert query_versions(node_index, 30) == {"v1"}
    *other_counts, _ = sorted(history.count_requests(metric, index) for index in range(3))
    assert sum(other_counts) < 30
    with ThreadPoolExecutor(3) as executor:
        # These keep lookups in flight that began before each commit.
        background_queries = executor.map(query_versions, range(3), [60] * 3)
        for version in range(2, 20):
            commit_version(version)
            assert query_versions(version % 3, 1) == {f"v{version}"}
        list(background_queries)
