"""PyArrow and pyiceberg, with their default retries, against each profile of the stand-in."""

import random
from concurrent.futures import ThreadPoolExecutor

import boto3
import pyarrow as pa
import pytest
import requests
from pyarrow.fs import FileSelector, FileType
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO

OBJECT_COUNT = 2000
PARTITION_COUNT = 500
THREAD_COUNT = 64


@pytest.fixture(params=["s3", "express", "instant"])
def profile(request):
    return request.param


@pytest.fixture
def server(start_stand_in, profile):
    with start_stand_in(profile) as server:
        server.create_bucket("lake")
        yield server


def assert_faults_match_profile(server, profile):
    counters = requests.get(f"{server.endpoint}/_shoal/counters", timeout=60).json()
    faults = counters["buckets"]["lake"]["faults"]
    assert bool(faults) == (profile != "instant")
    assert not faults.keys() & {"conflict", "late_write", "slow_down"}


def test_pyarrow_writes_and_reads_thousands_of_objects(server, profile):
    filesystem = server.create_filesystem()
    generator = random.Random(1)
    contents = {
        f"lake/data/part={index % 10}/{index}": generator.randbytes(generator.randrange(4096))
        for index in range(OBJECT_COUNT)
    }
    contents["lake/data/multipart"] = generator.randbytes(25 << 20)

    def write_then_read(path):
        with filesystem.open_output_stream(path) as stream:
            stream.write(contents[path])
        with filesystem.open_input_file(path) as file:
            return file.read() == contents[path]

    filesystem.create_dir("lake/data/empty")
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        assert all(pool.map(write_then_read, contents))

    entries = filesystem.get_file_info(FileSelector("lake/data", recursive=True))
    sizes = {entry.path: entry.size for entry in entries if entry.is_file}
    assert sizes == {path: len(content) for path, content in contents.items()}
    assert len(filesystem.get_file_info(FileSelector("lake/data"))) == 12
    filesystem.delete_dir("lake/data")
    assert filesystem.get_file_info("lake/data").type == FileType.NotFound
    assert_faults_match_profile(server, profile)


def test_pyarrow_retries_a_failed_read_of_one_byte(start_stand_in):
    with start_stand_in("instant") as server:
        server.create_bucket("lake")
        filesystem = server.create_filesystem()
        with filesystem.open_output_stream("lake/byte") as stream:
            stream.write(b"x")
        profile = {"error_probability": 0.02}
        requests.put(f"{server.endpoint}/_shoal/profile", json=profile, timeout=60)
        for _ in range(300):
            assert filesystem.open_input_file("lake/byte").read() == b"x"
        assert_faults_match_profile(server, profile)


def test_pyiceberg_writes_and_reads_thousands_of_files(server, profile, tmp_path):
    catalog = SqlCatalog(
        "test",
        uri=f"sqlite:///{tmp_path}/catalog.db",
        warehouse="s3://lake/warehouse",
        **server.get_iceberg_properties(),
    )
    catalog.create_namespace("freight")
    ids = range(OBJECT_COUNT)
    lanes = [f"lane {index % PARTITION_COUNT}/é" for index in ids]
    rows = pa.table({"id": ids, "lane": lanes})
    table = catalog.create_table("freight.shipments", rows.schema)
    assert isinstance(table.io, PyArrowFileIO)
    with table.update_spec() as update:
        update.add_identity("lane")
    for offset in range(0, OBJECT_COUNT, PARTITION_COUNT):
        table.append(rows.slice(offset, PARTITION_COUNT))

    scan = catalog.load_table("freight.shipments").scan()
    assert len(list(scan.plan_files())) == OBJECT_COUNT
    assert scan.to_arrow().sort_by("id").to_pydict() == rows.to_pydict()
    assert_faults_match_profile(server, profile)


def test_repeated_multipart_completion_succeeds_without_writing_again(stand_in):
    client = boto3.client(
        "s3",
        endpoint_url=stand_in.endpoint,
        region_name=stand_in.region,
        aws_access_key_id="any",
        aws_secret_access_key="any",
    )
    stand_in.create_bucket("completions")
    name = {"Bucket": "completions", "Key": "key"}
    upload = {**name, "UploadId": client.create_multipart_upload(**name)["UploadId"]}
    etag = client.upload_part(**upload, PartNumber=1, Body=b"old")["ETag"]
    completion = {**upload, "MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}
    first_reply = client.complete_multipart_upload(**completion)
    client.put_object(**name, Body=b"new")
    assert client.complete_multipart_upload(**completion)["ETag"] == first_reply["ETag"]
    assert client.get_object(**name)["Body"].read() == b"new"
