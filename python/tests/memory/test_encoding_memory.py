"""Results are encoded, and uploads decoded, in pieces that do not grow with their text."""

import csv
import io
import json
import time
from base64 import b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from adbc_driver_flightsql import dbapi

from memory.test_memory_limits import MIB, PREFIX
from memory.test_request_memory import measure_memory_mib
from shoal_careless.watchdog import reset_peak_bytes
from support.local_nodes import LocalNodes, connect_postgres, submit_query
from support.nodes import TIMEOUT_SECONDS
from support.trino_client import connect_trino, fetch_rows

PARQUET = "application/vnd.apache.parquet"
#: Each value exceeds the encoder's buffer of 1 MiB. Only the last byte of `plain` needs quotes.
TEXT = 'a"b\\c\t,é\n' * 150_000
PLAIN = "x" * 1_200_000
LARGE_ROWS = {
    "id": [1, 2, 3],
    "text": ["", TEXT, None],
    "plain": ["NULL", PLAIN + ",", PLAIN],
    "bytes": [b"", bytes(range(256)) * 4001, b"\1"],
    "texts": [[], ["", TEXT, None, PLAIN, "NULL"], [f"{it} " for it in range(150_000)]],
}


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[LocalNodes]:
    """Each test has a new node, because free memory that a node has kept would hide its growth."""
    with LocalNodes(binary_directory, tmp_path, memory_limit="512MiB") as nodes:
        nodes.start_node("--flight-listen=127.0.0.1:0", prefix=PREFIX)
        yield nodes


@pytest.fixture
def node(nodes) -> dict:
    return nodes.nodes[0]


@contextmanager
def limit_growth(node: dict, max_mib: int) -> Iterator[None]:
    """The pages of the program that the node first runs meanwhile do not count."""

    def measure_peak_mib() -> int:
        return measure_memory_mib(node, "VmHWM") - measure_memory_mib(node, "RssFile")

    reset_peak_bytes(node["pid"])
    start_mib = measure_peak_mib()
    yield
    assert measure_peak_mib() - start_mib < max_mib


def open_download(node: dict, query_id: str, media_type: str) -> requests.Response:
    url = f"http://{node['http']}/v1/queries/{query_id}/result"
    options = {"headers": {"Accept": media_type}, "timeout": TIMEOUT_SECONDS, "stream": True}
    response = requests.get(url, **options)
    assert response.ok, response.text
    return response


def list_pages(node: dict, sql: str) -> Iterator[requests.Response]:
    options = {"headers": {"X-Trino-User": "analyst"}, "timeout": TIMEOUT_SECONDS}
    response = requests.post(f"http://{node['http']}/v1/statement", sql, **options)
    while url := response.json().get("nextUri"):
        yield (response := requests.get(url, **options))


def test_large_values_are_exact_in_every_format(nodes, node):
    nodes.write_table("db.large", LARGE_ROWS)
    sql, expected = (
        "SELECT * FROM db.large ORDER BY id",
        list(zip(*LARGE_ROWS.values(), strict=True)),
    )
    with connect_postgres(node) as connection:
        for is_binary in [False, True]:
            assert connection.execute(sql, binary=is_binary).fetchall() == expected
        for name in ["text", "binary"]:
            with connection.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT {name})") as copy:
                copy.set_types(["int8", "text", "text", "bytea", "text[]"])
                assert list(copy.rows()) == expected
        texts = connection.execute(sql).pgresult
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT csv)") as copy:
            copied_csv = b"".join(copy).decode()
    query_id = submit_query(node, sql)
    assert open_download(node, query_id, "text/csv").text.partition("\n")[2] == copied_csv
    assert f",{PLAIN}," in copied_csv
    csv.field_size_limit(1 << 30)
    assert list(csv.reader(io.StringIO(copied_csv))) == [
        [(texts.get_value(row, it) or b"").decode() for it in range(5)] for row in range(3)
    ]
    assert open_download(node, query_id, "application/json").json()["rows"] == [
        [*it[:3], f"\\x{it[3].hex()}", it[4]] for it in expected
    ]
    parquet = open_download(node, query_id, PARQUET).content
    assert pq.read_table(io.BytesIO(parquet)).to_pydict() == LARGE_ROWS
    rows = [row for it in list_pages(node, sql) for row in it.json().get("data", [])]
    assert rows == [[*it[:3], b64encode(it[3]).decode(), it[4]] for it in expected]


def test_row_whose_text_is_far_larger_than_its_values_is_streamed(nodes, node):
    element, element_count = {"f" * 2000: True}, 60_000
    nodes.write_table("db.nested", {"flags": [[element] * element_count]})
    query_id = submit_query(node, "SELECT * FROM db.nested")
    expected_bytes = len(json.dumps([element] * element_count, separators=",:"))
    open_download(node, query_id, PARQUET).close()
    with limit_growth(node, 60):
        for media_type in ["application/json", "text/csv"]:
            chunks = open_download(node, query_id, media_type).iter_content(MIB)
            assert expected_bytes < sum(map(len, chunks)) < 1.01 * expected_bytes
        with connect_postgres(node) as connection:
            result = connection.execute(f"SELECT * FROM query_result('{query_id}')").pgresult
            assert len(result.get_value(0, 0)) == expected_bytes


def test_row_beyond_a_message_of_postgres_fails_its_statement_only(nodes, node):
    flags = pa.StructArray.from_arrays([np.ones(40_000, bool)], ["f" * 60_000])
    nodes.write_table("db.huge", {"flags": pa.ListArray.from_arrays([0, len(flags)], flags)})
    with connect_postgres(node) as connection, limit_growth(node, 100):
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="HTTP API"):
            connection.execute("SELECT * FROM db.huge")
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_trino_pages_of_booleans_are_bounded_and_repeatable(nodes, node):
    ids = np.arange(200_000)
    nodes.write_table("db.flags", {"id": ids} | {f"c{it}": ids < 0 for it in range(20)})
    pages = list(list_pages(node, "SELECT * FROM db.flags"))
    assert max(len(it.content) for it in pages) < 10 * MIB
    rows = [it.json().get("data", []) for it in pages]
    assert sorted(row[0] for it in rows for row in it) == list(ids)
    assert requests.get(pages[-2].url, timeout=TIMEOUT_SECONDS).json()["data"] == rows[-2]


def test_trino_row_that_exceeds_a_page_is_followed_by_the_other_rows(nodes, node):
    texts = ["a", "\1" * 2_000_000, "b", "\2" * 2_000_000]
    nodes.write_table("db.escaped", {"text": texts})
    assert fetch_rows(connect_trino(node), "SELECT * FROM db.escaped") == [[it] for it in texts]


def test_parquet_downloads_of_a_wide_result_take_turns(node):
    columns = ", ".join(f"i + {index} AS c{index}" for index in range(1000))
    query_id = submit_query(node, f"SELECT {columns} FROM generate_series(1, 100) AS g(i)")

    def count_rows(_) -> int:
        return pq.read_metadata(io.BytesIO(open_download(node, query_id, PARQUET).content)).num_rows

    count_rows(0)
    with ThreadPoolExecutor(12) as pool, limit_growth(node, 200):
        assert list(pool.map(count_rows, range(12))) == [100] * 12


def test_parquet_download_of_several_row_groups_has_all_rows(node):
    sql = "SELECT n FROM generate_series(1, 2500000) AS g(n)"
    content = io.BytesIO(open_download(node, submit_query(node, sql), PARQUET).content)
    assert pq.read_metadata(content).num_row_groups > 1
    assert np.array_equal(np.sort(pq.read_table(content)["n"]), np.arange(1, 2_500_001))


@pytest.mark.parametrize(
    ("column_type", "data", "expression", "expected"),
    [
        ("integer[]", b"{}\n{7}\n" * 250_000, "sum(cardinality(c))", 250_000),
        ("integer[]", b"{" + b"1," * 2_500_000 + b"7}\n", "sum(c[2500001])", 7),
        ("numeric", b"1\n" * 1_500_000, "count(c)", 1_500_000),
    ],
    ids=["short_arrays", "long_array", "short_numbers"],
)
def test_copy_converts_few_values_at_a_time(node, column_type, data, expression, expected):
    with connect_postgres(node) as connection:
        connection.execute(f"CREATE TEMP TABLE t (c {column_type})")
        with limit_growth(node, 150), connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(data)
        assert connection.execute(f"SELECT {expression} FROM t").fetchall() == [(expected,)]


def test_copy_reports_the_line_of_an_error_after_full_batches(node):
    with connect_postgres(node) as connection:
        connection.execute("CREATE TEMP TABLE t (c integer)")
        with (
            pytest.raises(psycopg.errors.InvalidTextRepresentation, match="line 300001"),
            connection.cursor().copy("COPY t FROM STDIN") as copy,
        ):
            copy.write(b"1\n" * 300_000 + b"x\n")


def test_flight_ingest_expands_the_elements_of_few_rows_at_a_time(node):
    words = pa.DictionaryArray.from_arrays(np.zeros(15_000_000, np.int8), ["a"])
    rows = pa.table({"words": pa.ListArray.from_arrays(np.arange(0, len(words) + 1, 1000), words)})
    options = {"adbc.flight.sql.rpc.with_cookie_middleware": "true"}
    with (
        dbapi.connect(f"grpc://{node['flight']}", options, autocommit=True) as connection,
        connection.cursor() as cursor,
        limit_growth(node, 180),
    ):
        assert cursor.adbc_ingest("t", rows, temporary=True) == rows.num_rows


def test_array_parameter_is_bound_in_parts(node):
    array = "{" + ",".join(map(str, range(0, 7_000_000, 7))) + "}"
    rows = "(VALUES (0::bigint), (1), (1400000), (6999993), (7000000)) AS t (n)"
    with connect_postgres(node) as connection, limit_growth(node, 300):
        sql = f"SELECT n FROM {rows} WHERE n = ANY(%s) ORDER BY 1"
        assert connection.execute(sql, [array]).fetchall() == [(0,), (1400000,), (6999993,)]


def test_parts_of_a_long_array_may_differ(node):
    for key, element_type, last_element, expected in [
        ("n", "bigint", "NULL", [True, None]),
        ("n", "bigint", 1 << 40, [True, False]),
        ("n", "numeric", 20000.5, [True, False]),
        ("n::text", "text", 20000, [True, True]),
        ("n::real", "real", 20000, [True, True]),
    ]:
        array = "{" + ",".join(map(str, [*range(10_000), last_element])) + "}"
        sql = f"SELECT {key} = ANY(%s::{element_type}[]) FROM (VALUES (9999), (20000)) t (n)"
        with connect_postgres(node) as connection:
            assert [it[0] for it in connection.execute(f"{sql} ORDER BY n", [array])] == expected


def test_refused_ingest_reports_its_cause_to_a_client_that_is_still_sending(node):
    # ADBC reports the failed write of a dictionary instead of the reply.
    batches = [pa.record_batch({"kind": pa.array([it]).dictionary_encode()}) for it in "abc"]
    delayed_batches = (time.sleep(0.3) or it for it in batches)
    rows = pa.RecordBatchReader.from_batches(batches[0].schema, delayed_batches)
    with (
        dbapi.connect(f"grpc://{node['flight']}", autocommit=True) as connection,
        connection.cursor() as cursor,
        pytest.raises(dbapi.Error, match="25006"),
    ):
        cursor.adbc_ingest("absent", rows, "append", db_schema_name="db")
