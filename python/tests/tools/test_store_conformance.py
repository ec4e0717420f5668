"""The S3 behaviour that Shoal relies on. Each test runs against the stand-in and against MinIO."""

import itertools
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from urllib.request import urlopen

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

WRITER_COUNT = 16
MIN_PART_BYTES = 5 << 20
CONTENT = b"0123456789"

# In byte order. "-" and "." precede "/", and "0" follows it, so a walk that sorts directories by
# name alone gets this order wrong.
SORTED_KEYS = ["B", "a-1", "a.x/1", "a/1", "a/b-1", "a/b/1", "a/b/2", "a/c", "a0", "z/1", "é"]


class Bucket:
    """A new bucket, with short forms of the client's calls."""

    def __init__(self, client):
        self.client = client
        self.name = f"test-{uuid.uuid4().hex}"
        client.create_bucket(Bucket=self.name)

    def call_operation(self, operation, **parameters):
        return getattr(self.client, operation)(**{"Bucket": self.name, **parameters})

    def get_error(self, operation, **parameters):
        """Return the HTTP status and S3 error code of a call that must fail."""
        with pytest.raises(ClientError) as error:
            self.call_operation(operation, **parameters)
        response = error.value.response
        return response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]

    def put_object(self, key, content=CONTENT, **parameters):
        return self.call_operation("put_object", Key=key, Body=content, **parameters)["ETag"]

    def read_object(self, key, **parameters):
        return self.call_operation("get_object", Key=key, **parameters)["Body"].read()

    def list_pages(self, operation="list_objects_v2", **parameters):
        """Return the keys and common prefixes of each page, merged in byte order."""
        pages = []
        for page in self.client.get_paginator(operation).paginate(Bucket=self.name, **parameters):
            keys = [entry["Key"] for entry in page.get("Contents", [])]
            assert keys == sorted(keys)
            pages.append(sorted(keys + [each["Prefix"] for each in page.get("CommonPrefixes", [])]))
        return pages

    def list_keys(self, operation="list_objects_v2", **parameters):
        return list(itertools.chain(*self.list_pages(operation, **parameters)))

    def upload_parts(self, key, contents):
        """Upload the parts in reverse order, and return the parameters that complete the upload."""
        upload_id = self.call_operation("create_multipart_upload", Key=key)["UploadId"]
        upload = {"Key": key, "UploadId": upload_id}
        parts = []
        for number, content in reversed(list(enumerate(contents, start=1))):
            reply = self.call_operation("upload_part", PartNumber=number, Body=content, **upload)
            parts.insert(0, {"PartNumber": number, "ETag": reply["ETag"]})
        return {**upload, "MultipartUpload": {"Parts": parts}}


@pytest.fixture(scope="module", params=["stand_in", "minio"])
def client(request):
    server = request.getfixturevalue(request.param)
    return boto3.client(
        "s3",
        endpoint_url=server.endpoint,
        region_name=server.region,
        aws_access_key_id=server.access_key,
        aws_secret_access_key=server.secret_key,
        config=Config(
            signature_version="s3v4",
            s3={"addressing_style": "path"},
            retries={"total_max_attempts": 1},
            max_pool_connections=WRITER_COUNT,
        ),
    )


@pytest.fixture
def bucket(client):
    return Bucket(client)


@pytest.fixture(scope="module")
def sorted_bucket(client):
    bucket = Bucket(client)
    for key in reversed(SORTED_KEYS):
        bucket.put_object(key)
    return bucket


def race_writers(bucket, key, **condition):
    """Send one conditional PUT from each writer at once, and return the contents that won."""
    barrier = threading.Barrier(WRITER_COUNT)

    def try_write(_):
        content = uuid.uuid4().bytes
        barrier.wait()
        try:
            bucket.put_object(key, content, **condition)
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] in (409, 412)
            return None
        return content

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        return [content for content in pool.map(try_write, range(WRITER_COUNT)) if content]


@pytest.mark.parametrize(
    ("requested", "first", "last"),
    [("0-0", 0, 0), ("2-5", 2, 5), ("7-", 7, 9), ("8-99", 8, 9), ("-3", 7, 9), ("-99", 0, 9)],
)
def test_range_returns_the_bytes_and_the_total_size(sorted_bucket, requested, first, last):
    reply = sorted_bucket.call_operation("get_object", Key="B", Range=f"bytes={requested}")
    assert reply["ResponseMetadata"]["HTTPStatusCode"] == 206
    assert reply["ContentRange"] == f"bytes {first}-{last}/10"
    assert reply["Body"].read() == CONTENT[first : last + 1]


def test_range_past_the_end_is_rejected(sorted_bucket):
    error = sorted_bucket.get_error("get_object", Key="B", Range="bytes=10-11")
    assert error == (416, "InvalidRange")


def test_reads_and_listings_see_each_write(bucket):
    etags = set()
    for content in [b"", b"first", b"other", b"a longer one"]:
        etag = bucket.put_object("key", content)
        etags.add(etag)
        assert bucket.read_object("key") == content
        head = bucket.call_operation("head_object", Key="key")
        [listed] = bucket.call_operation("list_objects_v2")["Contents"]
        assert (head["ETag"], head["ContentLength"]) == (etag, len(content))
        assert (listed["ETag"], listed["Size"]) == (etag, len(content))
        assert head["LastModified"] == listed["LastModified"].replace(microsecond=0)
        assert abs(head["LastModified"] - datetime.now(UTC)) < timedelta(hours=1)
    assert len(etags) == 4


def test_concurrent_overwrites_are_atomic(bucket):
    contents = [bytes([index]) * (300_000 + index) for index in range(WRITER_COUNT)]

    def write_then_read(content):
        bucket.put_object("key", content)
        return bucket.read_object("key")

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        assert set(pool.map(write_then_read, contents * 3)) <= set(contents)


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
@pytest.mark.parametrize("page_size", [1, 3, 1000])
@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        ({}, SORTED_KEYS),
        ({"Prefix": "a/b"}, ["a/b-1", "a/b/1", "a/b/2"]),
        ({"Prefix": "missing/"}, []),
        ({"Delimiter": "/"}, ["B", "a-1", "a.x/", "a/", "a0", "z/", "é"]),
        ({"Delimiter": "/", "Prefix": "a"}, ["a-1", "a.x/", "a/", "a0"]),
        ({"Delimiter": "/", "Prefix": "a/"}, ["a/1", "a/b-1", "a/b/", "a/c"]),
    ],
)
def test_listing_is_paged_in_byte_order(sorted_bucket, operation, page_size, parameters, expected):
    pages = sorted_bucket.list_pages(operation, MaxKeys=page_size, **parameters)
    assert list(itertools.chain(*pages)) == expected
    assert all(len(page) <= page_size for page in pages)


@pytest.mark.parametrize("start", ["A", "a-1", "a/", "a/b/1", "a/bb", "é"])
def test_listing_starts_after_the_given_key(sorted_bucket, start):
    expected = [key for key in SORTED_KEYS if key > start]
    assert sorted_bucket.list_keys(StartAfter=start) == expected
    assert sorted_bucket.list_keys("list_objects", Marker=start) == expected


def test_page_holds_at_most_1000_keys(bucket):
    keys = [f"data/{index:04}" for index in range(1005)]
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(bucket.put_object, keys))
    assert bucket.list_pages(Prefix="data/") == [keys[:1000], keys[1000:]]


def test_conditional_create_has_exactly_one_winner(bucket):
    for key in ["a", "b/1", "b/2", "c/d/e"]:
        assert race_writers(bucket, key, IfNoneMatch="*") == [bucket.read_object(key)]
    error = bucket.get_error("put_object", Key="a", IfNoneMatch="*")
    assert error == (412, "PreconditionFailed")


def test_compare_and_swap_has_exactly_one_winner(bucket):
    bucket.put_object("key")
    for _ in range(4):
        etag = bucket.call_operation("head_object", Key="key")["ETag"]
        assert race_writers(bucket, "key", IfMatch=etag) == [bucket.read_object("key")]
    assert bucket.get_error("put_object", Key="key", IfMatch=etag) == (412, "PreconditionFailed")


# MinIO ignores If-Match on a missing key and creates the object, so Shoal cannot rely on S3's 404.
@pytest.mark.parametrize("client", ["stand_in"], indirect=True)
def test_if_match_on_a_deleted_key_is_not_found(bucket):
    etag = bucket.put_object("key")
    bucket.call_operation("delete_object", Key="key")
    assert bucket.get_error("put_object", Key="key", IfMatch=etag) == (404, "NoSuchKey")


def test_deleted_key_can_be_created_again(bucket):
    bucket.put_object("key")
    bucket.call_operation("delete_object", Key="key")
    bucket.put_object("key", b"again", IfNoneMatch="*")
    assert bucket.read_object("key") == b"again"


def test_conditional_reads_compare_the_etag(bucket):
    old_etag = bucket.put_object("key", b"old")
    etag = bucket.put_object("key", b"new")
    assert bucket.read_object("key", IfMatch=etag) == b"new"
    assert bucket.read_object("key", IfNoneMatch=old_etag) == b"new"
    assert bucket.get_error("get_object", Key="key", IfMatch=old_etag)[0] == 412
    assert bucket.get_error("get_object", Key="key", IfNoneMatch=etag)[0] == 304


def test_multipart_upload_appears_whole_on_completion(bucket):
    contents = [random.Random(1).randbytes(MIN_PART_BYTES), b"last part"]
    completion = bucket.upload_parts("data/key", contents)
    assert bucket.list_keys() == []
    etag = bucket.call_operation("complete_multipart_upload", **completion)["ETag"]
    assert bucket.read_object("data/key", IfMatch=etag) == b"".join(contents)
    boundary = f"bytes={MIN_PART_BYTES - 2}-{MIN_PART_BYTES + 3}"
    assert bucket.read_object("data/key", Range=boundary) == contents[0][-2:] + b"last"


def test_invalid_multipart_completions_are_rejected(bucket):
    completion = bucket.upload_parts("key", [b"small", b"parts"])
    first, second = completion["MultipartUpload"]["Parts"]
    for parts, code in [
        ([first, second], "EntityTooSmall"),
        ([second, first], "InvalidPartOrder"),
        ([{**first, "ETag": second["ETag"]}], "InvalidPart"),
        ([{**first, "PartNumber": 3}], "InvalidPart"),
    ]:
        parameters = {**completion, "MultipartUpload": {"Parts": parts}}
        assert bucket.get_error("complete_multipart_upload", **parameters) == (400, code)
    assert bucket.list_keys() == []


def test_aborted_upload_cannot_complete(bucket):
    completion = bucket.upload_parts("key", [CONTENT])
    bucket.call_operation("abort_multipart_upload", Key="key", UploadId=completion["UploadId"])
    assert bucket.get_error("complete_multipart_upload", **completion) == (404, "NoSuchUpload")


def test_multipart_completion_honours_if_none_match(bucket):
    completion = bucket.upload_parts("key", [b"new"])
    bucket.put_object("key")
    assert bucket.get_error("complete_multipart_upload", IfNoneMatch="*", **completion)[0] == 412
    assert bucket.read_object("key") == CONTENT


def test_deletes_are_idempotent_and_leave_no_common_prefix(bucket):
    for key in ["a/b/1", "a/b/2", "c/1", "d"]:
        bucket.put_object(key)
    for _ in range(2):
        bucket.call_operation("delete_object", Key="c/1")
    keys = ["a/b/1", "a/b/2", "missing"]
    objects = [{"Key": key} for key in keys]
    reply = bucket.call_operation("delete_objects", Delete={"Objects": objects})
    assert sorted(entry["Key"] for entry in reply["Deleted"]) == keys
    assert bucket.list_keys(Delimiter="/") == ["d"]


# MinIO has this race itself, and sometimes answers `AccessDenied`.
@pytest.mark.parametrize("client", ["stand_in"], indirect=True)
def test_writes_succeed_while_their_directory_is_being_emptied(bucket):
    def write_then_delete(index):
        key = f"a/b/c/{index}"
        bucket.put_object(key)
        bucket.call_operation("delete_object", Key=key)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_then_delete, range(200)))
    assert bucket.list_keys() == []


def test_directory_marker_is_an_object(bucket):
    bucket.put_object("a/", b"")
    assert bucket.call_operation("head_object", Key="a/")["ContentLength"] == 0
    assert bucket.list_keys() == ["a/"]
    bucket.call_operation("delete_object", Key="a/")
    assert bucket.list_keys(Delimiter="/") == []


@pytest.mark.parametrize(
    "key",
    ["city=S%C3%A3o+Paulo/f", "a%2Fb", "t=2024-01-01 10:00/f", "é/雪", "a&b<c>'\"?#;", ".hidden"],
)
def test_key_is_preserved_by_put_copy_and_list(bucket, key):
    bucket.put_object(key)
    source = {"Bucket": bucket.name, "Key": key}
    bucket.call_operation("copy_object", Key=f"{key}.copy", CopySource=source)
    assert bucket.read_object(key) == bucket.read_object(f"{key}.copy") == CONTENT
    expected = [key, f"{key}.copy"]
    assert bucket.list_keys(Prefix=key) == bucket.list_keys(MaxKeys=1) == expected


def test_presigned_url_is_accepted(sorted_bucket):
    parameters = {"Bucket": sorted_bucket.name, "Key": "B"}
    with urlopen(sorted_bucket.client.generate_presigned_url("get_object", parameters)) as reply:
        assert reply.read() == CONTENT


def test_wrong_checksum_is_rejected(bucket):
    status, _ = bucket.get_error("put_object", Key="key", Body=CONTENT, ChecksumCRC32="AAAAAA==")
    assert status == 400
    assert bucket.list_keys() == []


@pytest.mark.parametrize(
    ("operation", "parameters", "expected"),
    [
        ("get_object", {"Key": "missing"}, (404, "NoSuchKey")),
        ("get_object", {"Key": "a/b"}, (404, "NoSuchKey")),
        ("get_object", {"Key": "B/child"}, (404, "NoSuchKey")),
        ("head_object", {"Key": "missing"}, (404, "404")),
        ("get_object", {"Bucket": "missing", "Key": "B"}, (404, "NoSuchBucket")),
        ("put_object", {"Bucket": "missing", "Key": "B"}, (404, "NoSuchBucket")),
        ("list_objects_v2", {"Bucket": "missing"}, (404, "NoSuchBucket")),
        ("head_bucket", {"Bucket": "missing"}, (404, "404")),
        ("delete_bucket", {}, (409, "BucketNotEmpty")),
    ],
)
def test_error_codes(sorted_bucket, operation, parameters, expected):
    assert sorted_bucket.get_error(operation, **parameters) == expected
