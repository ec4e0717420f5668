"""Statements that are large in their commit, their encoding, their table's metadata or their join.

At scale 1, each once took a node of 512 MiB or 1 GiB past its limit, or never ended.
"""

import json
import re
import shutil
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial

import psycopg
import requests
from psycopg.pq.abc import PGresult

from shoal_careless.clients import Client, Session, bind_large_arrays
from shoal_careless.large_tables import DELTA_VERSION_COUNT, add_earlier_snapshots
from shoal_careless.queries import Query

CHUNK_BYTES = 1 << 20
#: It has all of a page but its rows.
PAGE_HEAD_BYTES = 8 << 10


def format_namespace(scale: int) -> str:
    return f"large_{scale}"


def create_statements(scale: int) -> list[Query]:
    """The `reference` of each has the expected rows, or the count that its client returns."""
    namespace, first_version = format_namespace(scale), 10 * scale + 1
    hashes = ", ".join(f"md5((i * {3 + it})::text) AS c{it}" for it in range(18))
    wide_row = ", ".join(f"i + {it} AS c{it}" for it in range(1000))
    large_row = f"SELECT array_agg(f) FROM {namespace}.flags AS f"
    versions = " UNION ALL ".join(
        f"SELECT id FROM {namespace}.delta_0 FOR VERSION AS OF {first_version + it} WHERE id < 0"
        for it in range(DELTA_VERSION_COUNT)
    )
    run_query = Session.run_query
    cases: dict[str, tuple[Client, str, int]] = {
        "commit_of_many_files": (
            _create_partitioned_table,
            f"SELECT i AS part, {hashes} FROM generate_series(1, {20_000 * scale}) g (i)",
            20_000 * scale,
        ),
        "unordered_partitions": (
            _create_partitioned_table,
            f"SELECT i % 365 AS part, {hashes} FROM generate_series(1, {10_000 * scale}) g (i)",
            10_000 * scale,
        ),
        "long_history": (partial(_insert_after_snapshots, 80_000 * scale), "VALUES (1)", 2),
        "trino_booleans": (
            partial(_repeat_client, 4, _count_trino_rows),
            f"SELECT is_late FROM {namespace}.late",
            30_000_000 * scale,
        ),
        "large_json_row": (partial(_download_result, "application/json", b"]]}"), large_row, 1),
        "large_csv_row": (partial(_download_result, "text/csv", b']"\n'), large_row, 1),
        "wide_parquet": (
            partial(
                _repeat_client,
                30,
                partial(_download_result, "application/vnd.apache.parquet", b"PAR1"),
            ),
            f"SELECT {wide_row} FROM generate_series(1, {100 * scale}) g (i)",
            1,
        ),
        "copy_of_arrays": (
            partial(_repeat_client, 2, partial(_copy_arrays, 2_000_000 * scale)),
            "SELECT count(*) FROM codes",
            2_000_000 * scale,
        ),
        "array_parameters": (
            bind_large_arrays,
            "SELECT count(*) FROM generate_series(1, 700) g (i) WHERE i = ANY(%s::bigint[])",
            100,
        ),
        "delta_versions": (run_query, f"SELECT count(*) FROM ({versions}) t", DELTA_VERSION_COUNT),
        "delta_listing": (
            run_query,
            f"""SELECT count(DISTINCT table_schema) FROM information_schema.columns
                WHERE table_schema = '{namespace}'""",
            1,
        ),
        "large_directory": (run_query, f"SELECT max(id) FROM {namespace}.files", 1),
        "huge_value": (
            run_query,
            f"""SELECT length(array_to_string(array_agg(repeat('a', 10000)), repeat('-', 100000)))
                FROM generate_series(1, {10_000 * scale}) g (i)""",
            110_000 * 10_000 * scale - 100_000,
        ),
        "semi_join_on_floats": (
            run_query,
            f"""SELECT count(*) FROM {namespace}.tenants
                WHERE tenant IN (SELECT tenant FROM {namespace}.tenants)""",
            1_000_000 * scale,
        ),
        "range_join": (
            run_query,
            f"""SELECT count(*) FILTER (WHERE a.owner = b.owner) FROM {namespace}.networks a
                JOIN {namespace}.networks b ON a.low + 7 BETWEEN b.low AND b.high""",
            1_500_000 * scale,
        ),
    }
    return [
        Query(name, sql, reference=f"SELECT {expected}", client=client)
        for name, (client, sql, expected) in cases.items()
    ]


def _repeat_client(count: int, client: Client, session: Session, sql: str) -> PGresult:
    """Return the least result, so that a copy that lacks rows shows."""
    with ThreadPoolExecutor(count) as pool:
        results = list(pool.map(lambda _: client(session, sql), range(count)))
    return min(results, key=lambda it: int(it.get_value(0, 0) or 0))


@contextmanager
def _reserve_table_name(session: Session) -> Iterator[str]:
    """The table's files are deleted afterwards."""
    name = f"t_{uuid.uuid4().hex}"
    (session.lake_directory / "written").mkdir(exist_ok=True)
    try:
        yield name
    finally:
        shutil.rmtree(session.lake_directory / "written" / name, ignore_errors=True)


def _create_partitioned_table(session: Session, sql: str) -> PGresult:
    with _reserve_table_name(session) as name:
        session.run_query(f"CREATE TABLE written.{name} PARTITIONED BY (part) AS {sql}")
        return session.run_query(f"SELECT count(*) FROM written.{name}")


def _insert_after_snapshots(snapshot_count: int, session: Session, sql: str) -> PGresult:
    with _reserve_table_name(session) as name:
        session.run_query(f"CREATE TABLE written.{name} AS SELECT 0 AS id")
        add_earlier_snapshots(session.lake_directory / "written" / name, snapshot_count)
        session.run_query(f"INSERT INTO written.{name} {sql}")
        return session.run_query(f"SELECT count(*) FROM written.{name}")


def _copy_arrays(row_count: int, session: Session, sql: str) -> PGresult:
    deadline = time.monotonic() + session.timeout_seconds
    with closing(session.open_connection()) as connection:
        connection.execute("CREATE TEMP TABLE codes (codes integer[])")
        with connection.cursor().copy("COPY codes FROM STDIN") as copy:
            for _ in range(row_count // 10_000):
                _check_deadline(deadline)
                copy.write(b"{}\n{7}\n" * 5000)
        result = connection.execute(sql).pgresult
        assert result is not None
        return result


def _check_deadline(deadline: float) -> None:
    if time.monotonic() > deadline:
        raise psycopg.errors.QueryCanceled("the client has abandoned its transfer")


@contextmanager
def _open_http_client(session: Session) -> Iterator[Callable[..., Iterator[bytes]]]:
    """Yield a function that returns a response's chunks. It raises errors as psycopg does."""
    deadline = time.monotonic() + session.timeout_seconds

    def send_request(method: str, url: str, body: str = "", accept: str = "*/*") -> Iterator[bytes]:
        headers = {"Accept": accept, "Content-Type": "application/json", "X-Trino-User": "http"}
        with client.request(method, url, data=body, headers=headers, stream=True) as response:
            if not response.ok:
                error = response.json()["error"]
                raise psycopg.errors.lookup(error["code"])(error["message"])
            for chunk in response.iter_content(CHUNK_BYTES):
                _check_deadline(deadline)
                yield chunk

    try:
        with requests.Session() as client:
            yield send_request
    except requests.RequestException as error:
        raise psycopg.OperationalError(str(error)) from error


def _download_result(media_type: str, expected_end: bytes, session: Session, sql: str) -> PGresult:
    url, end = f"{session.http_url}/v1/queries", b""
    settings = {"statement_timeout": f"{session.timeout_seconds}s"}
    with _open_http_client(session) as send_request:
        body = json.dumps({"sql": sql, "settings": settings})
        query_id = json.loads(b"".join(send_request("POST", url, body)))["query_id"]
        for chunk in send_request("GET", f"{url}/{query_id}/result", accept=media_type):
            end = (end + chunk[-len(expected_end) :])[-len(expected_end) :]
    return session.run_query(f"SELECT {int(end == expected_end)}")


def _count_trino_rows(session: Session, sql: str) -> PGresult:
    """Each row must be one boolean."""
    with _open_http_client(session) as send_request:
        page, row_count = b"".join(send_request("POST", f"{session.http_url}/v1/statement", sql)), 0
        while next_uri := re.search(rb'"nextUri":"([^"]+)"', page[:PAGE_HEAD_BYTES]):
            page = b"".join(send_request("GET", next_uri[1].decode()))
            row_count += page.count(b"[true]") + page.count(b"[false]")
    if b'"state":"FAILED"' in page[:PAGE_HEAD_BYTES]:
        error = json.loads(page)["error"]
        raise psycopg.errors.lookup(error["sqlState"])(error["message"])
    return session.run_query(f"SELECT {row_count}")
