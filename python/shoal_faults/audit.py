"""The last phase of a run: nodes that replaced all others serve every accepted query."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from shoal_faults.client import WAIT_TIMEOUT_SECONDS, Client
from shoal_faults.endpoint import Endpoint
from shoal_faults.history import QueryHistory, build_histories
from shoal_faults.processes import get_object_path
from shoal_faults.record import PROTOCOLS, RECORD_FILE, Audit, Recorder, get_micros, read_record

AUDIT_THREAD_COUNT = 48


def audit_results(output_directory: Path, nodes: Sequence[Endpoint], recorder: Recorder) -> None:
    replaced_micros = get_micros()
    histories = build_histories(read_record(output_directory / RECORD_FILE))
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as pool:
        list(pool.map(lambda history: _audit_query(history, nodes, recorder), histories))
    recorder.add_event(Audit(_read_manifest_times(output_directory, histories), replaced_micros))


def _audit_query(history: QueryHistory, nodes: Sequence[Endpoint], recorder: Recorder) -> None:
    """Request the status, by idempotency key if there is one, and the result at another node."""
    if not (history.accept and (query_id := history.accept.query_id)):
        return
    client, index = Client(history.query, recorder), history.query.index
    node, other_node = nodes[index % len(nodes)], nodes[(index + 1) % len(nodes)]
    if history.query.idempotency_key:
        client.submit_http(node)
    else:
        client.get_status(node, query_id, WAIT_TIMEOUT_SECONDS)
    if history.final_status:
        client.read_result(other_node, query_id, PROTOCOLS[index // len(nodes) % len(PROTOCOLS)])


def _read_manifest_times(output_directory: Path, histories: list[QueryHistory]) -> dict[str, int]:
    times = {}
    for status in filter(None, (history.final_status for history in histories)):
        path = get_object_path(output_directory, status.manifest_url or "")
        if status.query_id and path.is_file():
            times[status.query_id] = path.stat().st_mtime_ns // 1000
    return times
