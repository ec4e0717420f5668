"""Queries start on predicted snapshots, which polls keep current. No client sees a stale one."""

import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from psycopg.errors import QueryCanceled, UndefinedColumn, UndefinedTable
from pyiceberg.catalog.sql import SqlCatalog

from shoal_faults.http_proxy import run_http_server
from support.http_mocks import forward_request
from support.local_nodes import LocalNodes, connect_postgres, run_query
from support.nodes import get_metric, wait_until

SQL = "SELECT sum(n) FROM db.t"
REFUTED = r'shoal_catalog_predictions_total\{outcome="refuted"\}'
CONFIRMED = r'shoal_catalog_predictions_total\{outcome="confirmed"\}'
#: A prediction whose check takes longer counts as refuted.
CHECK_TIMEOUT_SECONDS = 0.5


@pytest.fixture(scope="module")
def versions(stand_in, tmp_path_factory) -> list[tuple[str, object]]:
    """The metadata of each version of two tables, with the outcome of `SQL`."""
    stand_in.create_bucket(bucket := f"versions-{uuid.uuid4().hex}")
    uri = f"sqlite:///{tmp_path_factory.mktemp('catalog') / 'catalog.db'}"
    properties = stand_in.get_iceberg_properties()
    catalog = SqlCatalog("tables", uri=uri, warehouse=f"s3://{bucket}", **properties)
    catalog.create_namespace("db")
    versions = []
    for value in [1, 100]:
        table = catalog.create_table(f"db.t{value}", pa.schema({"n": pa.int64()}))
        for count in range(1, 5):
            table.append(pa.table({"n": [value]}))
            versions.append((table.metadata.model_dump_json(), count * value))
        table.update_schema().rename_column("n", "m").commit()
        versions.append((table.metadata.model_dump_json(), UndefinedColumn))
    return versions


class Warehouse:
    """Nodes behind a proxy, which calls `delay_reply` with the path of each answered request."""

    def __init__(self, nodes: LocalNodes, store):
        self.nodes, self.store, self.version = nodes, store, 0
        self.directory = nodes.directory / "warehouse/db/t"
        self.paths, self.delay_reply = [], lambda path: None
        self.url = nodes.enter_context(run_http_server(self.create_reply))

    def create_reply(self, request, body):
        reply = forward_request(self.store, request, body)
        if "ledger" not in request.path:
            self.paths.append(request.path)
            self.delay_reply(request.path)
        return reply

    def start_node(self, *arguments: str) -> dict:
        environment = self.store.get_environment() | {"AWS_ENDPOINT_URL": self.url}
        return self.nodes.start_node(*arguments, environment=environment)

    def commit_version(self, metadata: str) -> None:
        self.version += 1
        is_new = not self.directory.exists()
        directory = self.nodes.directory / "staged" if is_new else self.directory
        (directory / "metadata").mkdir(parents=True, exist_ok=True)
        files = {f"v{self.version}.metadata.json": metadata, "version-hint.text": self.version}
        for name, content in files.items():
            (self.nodes.directory / "next").write_text(str(content))
            (self.nodes.directory / "next").rename(directory / "metadata" / name)
        self.directory.parent.mkdir(exist_ok=True)
        directory.rename(self.directory)


@pytest.fixture
def warehouse(binary_directory, stand_in, request):
    bucket = f"predictions-{uuid.uuid4().hex}"
    with LocalNodes(binary_directory, stand_in.root / bucket, f"s3://{bucket}") as nodes:
        warehouse = Warehouse(nodes, stand_in)
        if getattr(request, "param", "") == "rest":
            nodes.catalog_url = f"{warehouse.url}/_iceberg/{bucket}/warehouse"
        yield warehouse


def observe_outcome(connection) -> object:
    try:
        return connection.execute(SQL, prepare=False).fetchone()[0]
    except (UndefinedColumn, UndefinedTable) as error:
        return type(error)


@pytest.mark.parametrize("warehouse", ["hadoop", "rest"], indirect=True)
def test_outcome_is_that_of_a_state_during_the_query(warehouse, versions):
    """The table is committed to, renamed and replaced, while outdated replies are in flight."""
    generator, is_finished = random.Random(1), threading.Event()
    warehouse.delay_reply = lambda path: time.sleep(generator.uniform(0, 0.04))
    nodes = [warehouse.start_node() for _ in range(2)]
    warehouse.nodes.wait_for_members()
    # The outcome of each change that has begun, and of each that has finished.
    begun, finished = [UndefinedTable], [UndefinedTable]

    def check_query(connection) -> None:
        first_index = len(finished) - 1
        outcome = observe_outcome(connection)
        assert outcome in begun[first_index:]

    def run_reader(node: dict) -> None:
        with connect_postgres(node) as connection:
            while not is_finished.is_set():
                check_query(connection)

    absence = (None, UndefinedTable)
    changes = [*versions[:5], absence, *versions[5:], versions[6], absence, *versions[2:4]]
    with ThreadPoolExecutor(6) as pool, connect_postgres(nodes[0]) as connection:
        readers = [pool.submit(run_reader, node) for node in nodes * 3]
        try:
            for metadata, outcome in changes:
                begun.append(outcome)
                if metadata:
                    warehouse.commit_version(metadata)
                else:
                    warehouse.directory.rename(warehouse.directory.with_name(f"t{len(begun)}"))
                finished.append(outcome)
                for _ in range(3):
                    check_query(connection)
        finally:
            is_finished.set()
        for reader in readers:
            reader.result()
    assert all(get_metric(node, name) > 0 for node in nodes for name in [REFUTED, CONFIRMED])


@pytest.mark.parametrize("warehouse", ["hadoop", "rest"], indirect=True)
def test_commit_is_loaded_and_predicted_without_a_query(warehouse, versions):
    node = warehouse.start_node("--disable=hedging")
    for metadata, expected in versions[:2]:
        warehouse.commit_version(metadata)
        assert run_query(node, SQL) == [(expected,)]

    def count_reads() -> int:
        return sum(path.endswith((".parquet", ".avro")) for path in warehouse.paths)

    for metadata, expected in versions[2:4]:
        warehouse.paths.clear()
        warehouse.commit_version(metadata)
        # They are the manifest list, one manifest and one data file.
        wait_until(lambda: count_reads() == 3)
        refuted_count, confirmed_count = get_metric(node, REFUTED), get_metric(node, CONFIRMED)
        started_at = time.monotonic()
        assert run_query(node, SQL) == [(expected,)]
        may_have_timed_out = time.monotonic() - started_at >= CHECK_TIMEOUT_SECONDS
        new_counts = [
            get_metric(node, REFUTED) - refuted_count,
            get_metric(node, CONFIRMED) - confirmed_count,
        ]
        assert new_counts == [0, 1] or (may_have_timed_out and new_counts == [1, 0])
        assert count_reads() == 3


def test_first_load_continues_after_its_query_has_timed_out(warehouse):
    warehouse.nodes.write_table("db.t", {"n": [1]}, file_count=3)
    is_released = threading.Event()
    warehouse.delay_reply = lambda path: path.endswith(".parquet") and is_released.wait(60)
    node = warehouse.start_node("--disable=hedging")

    def count_reads() -> int:
        return sum(path.endswith(".parquet") for path in warehouse.paths)

    with connect_postgres(node) as connection:
        connection.execute("SET statement_timeout = 200")
        while count_reads() < 3:
            with pytest.raises(QueryCanceled):
                connection.execute(SQL)
        is_released.set()
        connection.execute("RESET statement_timeout")
        assert connection.execute("SELECT n FROM db.t LIMIT 0").fetchall() == []
    assert count_reads() == 3


def test_listing_of_many_tables_checks_only_new_directories(warehouse):
    sql = "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'db'"

    def create_table(name: str) -> None:
        (directory := warehouse.directory.with_name(name) / "metadata").mkdir(parents=True)
        (directory / "version-hint.text").write_text("1")

    for index in range(256):
        create_table(f"t{index}")
    node = warehouse.start_node()
    assert run_query(node, sql) == [(256,)]
    warehouse.paths.clear()

    create_table("new")
    assert run_query(node, sql) == [(257,)]
    warehouse.directory.with_name("t0").rename(warehouse.nodes.directory / "dropped")
    assert run_query(node, sql) == [(256,)]
    assert len(warehouse.paths) < 50
