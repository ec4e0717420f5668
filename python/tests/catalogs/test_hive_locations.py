"""A Hive table that is absent, replaced or half written is never read as empty or partial.

A mock of Glue makes each change at a fixed point of the query.
"""

import json
import shutil
import threading
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.errors import DataCorrupted, FeatureNotSupported, SerializationFailure, UndefinedFile

from support.http_mocks import Reply, run_http_server
from support.local_nodes import LocalNodes, connect_postgres, run_query

PARQUET_FORMAT = "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat"
PAGE_SIZE = 2
TASK_DIRECTORY = "_temporary/0/task_202601010000000000000000000000001_0001_m_000001"


@dataclass
class Glue:
    """It has the table `db.t`, whose files are on a local disk or in the S3 stand-in."""

    directory: Path = Path()
    url: str = ""
    node: dict = field(default_factory=dict)
    table: dict | None = None
    partitions: list[dict] = field(default_factory=list)
    #: Called after each page of partitions is built.
    after_page: Callable[[], object] = lambda: None
    table_lookup: threading.Event = field(default_factory=threading.Event)

    def create_reply(self, request, body: bytes) -> Reply:
        action, arguments = request.headers["x-amz-target"], json.loads(body)
        if action == "AWSGlue.GetDatabases":
            reply = {"DatabaseList": [{"Name": "db"}]}
        elif self.table is None:
            return 400, {}, b'{"__type": "EntityNotFoundException"}'
        elif action == "AWSGlue.GetTable":
            reply = {"Table": self.table}
            self.table_lookup.set()
        else:
            end = int(arguments.get("NextToken", 0)) + PAGE_SIZE
            reply = {"Partitions": self.partitions[end - PAGE_SIZE : end]}
            reply |= {"NextToken": str(end)} if end < len(self.partitions) else {}
            self.after_page()
        return 200, {}, json.dumps(reply).encode()

    def change_between_pages(self, change: Callable[[], object]) -> None:
        """Waits for the next lookup, since a query on a predicted table lists during that."""
        self.table_lookup.clear()
        self.after_page = lambda: self.table_lookup.wait(60) and change()

    def define_table(self, url: str = "", parts: list | None = None, **fields) -> None:
        url = url or self.url
        storage = {"InputFormat": PARQUET_FORMAT, "Columns": [{"Name": "id", "Type": "bigint"}]}
        keys = [] if parts is None else [{"Name": "part", "Type": "int"}]
        self.table = {"StorageDescriptor": storage | {"Location": url}, "PartitionKeys": keys}
        self.table |= fields
        self.partitions = [
            {"Values": [str(it)], "StorageDescriptor": storage | {"Location": f"{url}/part={it}"}}
            for it in parts or []
        ]

    def write_file(self, path: str, *ids: int) -> None:
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"id": ids}), self.directory / path)

    def write_partitions(self, count: int) -> None:
        for part in range(count):
            self.write_file(f"part={part}/a.parquet", part)
        self.define_table(parts=list(range(count)))

    def list_ids(self, condition: str = "true", user: str = "analyst") -> list[int]:
        rows = run_query(self.node, f"SELECT id FROM db.t WHERE {condition} ORDER BY 1", user)
        return [it[0] for it in rows]


@pytest.fixture(scope="module")
def server(binary_directory, stand_in, tmp_path_factory) -> Iterator[Glue]:
    glue = Glue()
    with (
        run_http_server(glue.create_reply) as url,
        LocalNodes(binary_directory, tmp_path_factory.mktemp("nodes")) as nodes,
    ):
        nodes.catalog_url = "glue://"
        grant = 'tables = ["db.t", "db.u"]'
        nodes.write_users(analyst=grant, tenant=grant + ', row_filters = { "db.t" = "part = 0" }')
        environment = stand_in.get_environment() | {"AWS_ENDPOINT_URL_GLUE": url}
        glue.node = nodes.start_node(environment=environment)
        yield glue


@pytest.fixture(params=["disk", "s3"])
def glue(server, stand_in, request) -> Glue:
    bucket = f"hive-{uuid.uuid4().hex}"
    server.directory, server.after_page = stand_in.root / bucket / "t", lambda: None
    server.url = f"s3://{bucket}/t" if request.param == "s3" else server.directory.as_uri()
    server.directory.mkdir(parents=True)
    return server


def test_table_that_is_deleted_between_two_pages_fails(glue):
    glue.write_partitions(3)
    assert glue.list_ids() == [0, 1, 2]
    glue.change_between_pages(lambda: setattr(glue, "table", None))
    with pytest.raises(SerializationFailure, match="dropped, renamed or replaced"):
        glue.list_ids()


def test_partitions_of_two_tables_of_one_name_are_not_combined(glue):
    glue.write_partitions(4)
    for part in range(4):
        glue.write_file(f"next/part={part}/a.parquet", 10 + part)
    glue.change_between_pages(lambda: glue.define_table(f"{glue.url}/next", list(range(4))))
    with pytest.raises(SerializationFailure, match="dropped, renamed or replaced"):
        glue.list_ids()
    assert glue.list_ids() == [10, 11, 12, 13]


@pytest.mark.parametrize("glue", ["disk"], indirect=True)
def test_missing_directory_is_not_empty(glue):
    glue.write_partitions(2)
    shutil.rmtree(glue.directory / "part=1")
    with pytest.raises(UndefinedFile, match="part=1 does not exist"):
        glue.list_ids()
    assert glue.list_ids("part = 0") == [0]
    (glue.directory / "part=1").mkdir()
    assert glue.list_ids() == [0]
    glue.define_table(f"{glue.url}/absent")
    with pytest.raises(UndefinedFile, match="absent does not exist"):
        glue.list_ids()


@pytest.mark.parametrize("glue", ["s3"], indirect=True)
def test_root_of_a_bucket_is_a_location_and_a_prefix_without_keys_is_empty(glue):
    glue.define_table()
    assert glue.list_ids() == []
    glue.write_file("../a.parquet", 1)
    glue.define_table(glue.url.removesuffix("t"))
    assert glue.list_ids() == [1]


def test_location_may_be_a_file_but_not_a_glob(glue):
    glue.write_file("export_1/a.parquet", 1)
    glue.define_table(f"{glue.url}/export_1/a.parquet")
    assert glue.list_ids() == [1]
    glue.define_table(f"{glue.url}/export_*")
    with pytest.raises(FeatureNotSupported, match="glob"):
        glue.list_ids()


def test_names_of_subdirectories_have_no_meaning(glue):
    for index, directory in enumerate([".", "hour=1", "run=2/run=3", "metadata"]):
        glue.write_file(f"{directory}/a.parquet", index)
    glue.define_table()
    assert glue.list_ids() == [0, 1, 2, 3]


def test_job_that_has_moved_only_some_files_is_skipped_in_all_partitions(glue):
    glue.write_partitions(2)
    suffix = f"{uuid.uuid4()}.c000.parquet"
    glue.write_file(f"part=0/part-00000-{suffix}", 10)
    glue.write_file(f"{TASK_DIRECTORY}/part=1/part-00001-{suffix}", 11)
    assert (glue.list_ids(), glue.list_ids("part = 0")) == ([0, 1], [0])
    # The remaining temporary file is then a speculative attempt's.
    glue.write_file(f"part=1/part-00001-{suffix}", 11)
    assert (glue.list_ids(), glue.list_ids("part = 0")) == ([0, 1, 10, 11], [0, 10])


def test_overwrite_that_has_replaced_only_some_partitions_fails(glue):
    glue.write_partitions(2)
    job_id = uuid.uuid4()
    for part in range(2):
        glue.write_file(f".spark-staging-{job_id}/part={part}/part-00000-{job_id}.parquet", 10)
    assert glue.list_ids() == [0, 1]
    shutil.rmtree(glue.directory / "part=0")
    (glue.directory / f".spark-staging-{job_id}/part=0").rename(glue.directory / "part=0")
    with pytest.raises(SerializationFailure, match="INSERT OVERWRITE"):
        glue.list_ids()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K15: no file marks the overwrite")
def test_overwrite_without_a_job_id_is_not_read_in_part(glue):
    glue.write_partitions(2)
    glue.write_file("part=0/a.parquet", 10)
    assert glue.list_ids() in ([0, 1], [10, 11])


def test_partitioned_streaming_sink_is_refused(glue):
    glue.write_partitions(1)
    glue.write_file("_spark_metadata/0", 0)
    with pytest.raises(FeatureNotSupported, match="streaming sink"):
        glue.list_ids()


@pytest.mark.parametrize("is_changed", [False, True])
def test_repeatable_read_finds_a_further_table_unchanged_or_fails(glue, is_changed):
    """The mock has its table under any name."""
    glue.write_partitions(2)
    begin, sql = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE db.t", "SELECT count(*) FROM db.u"
    with connect_postgres(glue.node) as connection:
        connection.execute(begin)
        if is_changed:
            glue.define_table(parts=[0])
            with pytest.raises(SerializationFailure, match="repeat the transaction"):
                connection.execute(sql)
            connection.execute(f"ROLLBACK; {begin}")
        assert connection.execute(sql).fetchall() == [(1 if is_changed else 2,)]


def test_repeatable_read_keeps_the_partitions_that_it_has_not_read(glue):
    glue.write_partitions(2)
    with connect_postgres(glue.node) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute("SELECT id FROM db.t WHERE part = 0").fetchall() == [(0,)]
        for part in range(3):
            glue.write_file(f"part={part}/b.parquet", 10)
        glue.define_table(parts=[0, 1, 2])
        assert connection.execute("SELECT id FROM db.t ORDER BY 1").fetchall() == [(0,), (1,)]
    assert glue.list_ids() == [0, 1, 10, 10, 10]


def test_limit_reads_enough_partitions(glue):
    glue.write_partitions(70)
    for limit, expected in [(1, 1), (40, 40), (80, 70)]:
        assert len(set(run_query(glue.node, f"SELECT id FROM db.t LIMIT {limit}"))) == expected


def test_hidden_partition_with_an_invalid_value_is_not_reported(glue):
    glue.write_partitions(1)
    glue.define_table(parts=["", "other_tenant", 0])
    assert glue.list_ids(user="tenant") == [0]
    assert glue.list_ids("part = 1", user="tenant") == []
    glue.define_table(parts=["other_tenant", 0])
    with pytest.raises(DataCorrupted, match="other_tenant"):
        glue.list_ids("part = 0")


def test_unregistered_partitions_of_spark_have_their_declared_types(glue):
    fields = [{"name": "part", "type": "string"}, {"name": "id", "type": "long"}]
    schema, prefix = json.dumps({"type": "struct", "fields": fields}), "spark.sql.sources.schema"
    parameters = {"spark.sql.sources.provider": "parquet", f"{prefix}.numParts": "2"}
    parameters |= {f"{prefix}.part.0": schema[:9], f"{prefix}.part.1": schema[9:]}
    parameters |= {f"{prefix}.numPartCols": "1", f"{prefix}.partCol.0": "part"}
    for path in ["part=9999/a.parquet", "part=10115/a.parquet", "backup/part=1/a.parquet"]:
        glue.write_file(path, 1)
    glue.define_table(parts=[], Parameters=parameters)
    assert run_query(glue.node, "SELECT min(part), count(id) FROM db.t") == [("10115", 2)]
