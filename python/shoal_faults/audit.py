"""The last phase of a run: nodes that replaced all others serve every accepted query."""

import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from random import Random

from shoal_faults.client import WAIT_TIMEOUT_SECONDS, Client
from shoal_faults.endpoint import Endpoint
from shoal_faults.history import QueryHistory, build_histories
from shoal_faults.processes import get_object_path
from shoal_faults.record import (
    PROTOCOLS,
    RECORD_FILE,
    Audit,
    Query,
    Recorder,
    get_micros,
    read_record,
)

AUDIT_THREAD_COUNT = 48
MIN_QUERIES_PER_PROCESS = 400


def audit_results(output_directory: Path, nodes: Sequence[Endpoint], recorder: Recorder) -> None:
    """The requests come from several processes, because one Python client is too slow."""
    replaced_micros = get_micros()
    path = output_directory / RECORD_FILE
    record = read_record(path)
    histories = build_histories(record)
    queries = [
        (history.query, history.accept.query_id, history.final_status is not None)
        for history in histories
        if history.accept and history.accept.query_id
    ]
    count = min(len(os.sched_getaffinity(0)), len(queries) // MIN_QUERIES_PER_PROCESS + 1)
    endpoints = [Endpoint(node.id, node.addresses) for node in nodes]
    audit_queries = partial(_audit_queries, path, set(record.results), endpoints)
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(audit_queries, (queries[index::count] for index in range(count))))
    recorder.add_event(Audit(_read_manifest_times(output_directory, histories), replaced_micros))


def _audit_queries(
    path: Path, digests: set[str], nodes: list[Endpoint], queries: list[tuple[Query, str, bool]]
) -> None:
    with (
        closing(Recorder(path, digests)) as recorder,
        ThreadPoolExecutor(AUDIT_THREAD_COUNT) as pool,
    ):
        list(pool.map(lambda query: _audit_query(nodes, recorder, *query), queries))


def _audit_query(
    nodes: list[Endpoint], recorder: Recorder, query: Query, query_id: str, has_outcome: bool
) -> None:
    """Request the status, by idempotency key if there is one, and the result at another node."""
    client, index = Client(query, recorder, Random(query.index)), query.index
    node, other_node = nodes[index % len(nodes)], nodes[(index + 1) % len(nodes)]
    if query.idempotency_key:
        client.submit_http(node)
    else:
        client.get_status(node, query_id, WAIT_TIMEOUT_SECONDS)
    if has_outcome:
        client.read_result(other_node, query_id, PROTOCOLS[index // len(nodes) % len(PROTOCOLS)])


def _read_manifest_times(output_directory: Path, histories: list[QueryHistory]) -> dict[str, int]:
    times = {}
    for status in filter(None, (history.final_status for history in histories)):
        path = get_object_path(output_directory, status.manifest_url or "")
        if status.query_id and path.is_file():
            times[status.query_id] = path.stat().st_mtime_ns // 1000
    return times
