"""One run: load and faults, recovery, and an audit of every accepted query on new nodes."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from shoal_faults.client import WAIT_TIMEOUT_SECONDS
from shoal_faults.injector import ROUND_COUNTS, Injector
from shoal_faults.lake import LakeWriter
from shoal_faults.load import PROTOCOLS, AcceptedQuery, Load
from shoal_faults.processes import LEDGER_URL, Cluster, Node, Store, get_object_path
from shoal_faults.record import RECORD_FILE, Audit, Recorder, get_micros
from shoal_faults.tasks import TaskGroup, wait_until

#: Longer than the deadline for an outcome, so that the check sees a missed one.
RECOVERY_TIMEOUT_SECONDS = 75
#: A short run continues until each kind of fault has been injected, at most for this long.
FIRST_ROUND_TIMEOUT_SECONDS = 120
AUDIT_THREAD_COUNT = 48


@dataclass(frozen=True)
class RunOptions:
    binary_directory: Path
    output_directory: Path
    node_count: int
    duration_seconds: float
    seed: int
    row_count: int
    queries_per_second: float


def record_run(options: RunOptions) -> None:
    """Write the record, the lake and the nodes' logs to `options.output_directory`."""
    directory, seed = options.output_directory, options.seed
    with ExitStack() as stack:
        recorder = stack.enter_context(closing(Recorder(directory / RECORD_FILE)))
        store = stack.enter_context(closing(Store(options.binary_directory, directory, seed)))
        writer = LakeWriter(directory, options.row_count, seed)
        cluster = Cluster(options.binary_directory, directory, store, recorder)
        load = Load(cluster, recorder, seed)
        # In reverse order: clients that still wait for a reply end only when their nodes do.
        stack.callback(load.tasks.join_tasks)
        stack.callback(cluster.close)
        cluster.start_nodes(options.node_count)

        _run_load(options, writer, load, Injector(cluster, store, load, recorder, seed))
        active_directory = get_object_path(directory, f"{LEDGER_URL}/active")
        wait_until(
            lambda: load.tasks.is_idle() and not any(active_directory.glob("*")),
            RECOVERY_TIMEOUT_SECONDS,
        )
        load.tasks.stop.set()
        active_query_ids = sorted(path.name for path in active_directory.glob("*"))
        queries = list(load.accepted.values())
        _compare_nodes(cluster.nodes, [query for query in queries if query.fault_count])

        cluster.replace_nodes_and_disks(cluster.kill_all_nodes())
        replaced_micros = get_micros()
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as pool:
            list(pool.map(partial(_audit_query, cluster.nodes), queries))
        manifest_times = _read_manifest_times(directory, queries)
        recorder.add_event(Audit(active_query_ids, manifest_times, replaced_micros))


def _run_load(options: RunOptions, writer: LakeWriter, load: Load, injector: Injector) -> None:
    sources = TaskGroup()
    with ExitStack() as stack:
        stack.callback(injector.tasks.join_tasks)
        stack.callback(sources.join_tasks)
        sources.start_task(partial(writer.commit_until, sources.stop))
        sources.start_task(partial(load.submit_until, sources.stop, options.queries_per_second))
        max_fault_seconds = options.duration_seconds / 3
        sources.start_task(partial(injector.inject_until, sources.stop, max_fault_seconds))
        sources.stop.wait(options.duration_seconds)
        wait_until(
            lambda: injector.injected_kinds == set(ROUND_COUNTS), FIRST_ROUND_TIMEOUT_SECONDS
        )


def _compare_nodes(nodes: list[Node], queries: list[AcceptedQuery]) -> None:
    """Request the status of each query at every node."""

    def request_statuses(query: AcceptedQuery) -> None:
        for node in nodes:
            query.client.get_status(node, query.query_id, WAIT_TIMEOUT_SECONDS)

    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as pool:
        list(pool.map(request_statuses, queries))


def _audit_query(nodes: list[Node], query: AcceptedQuery) -> None:
    """Request the status, by idempotency key if there is one, and the result at another node."""
    client, index = query.client, query.client.query.index
    node, other_node = nodes[index % len(nodes)], nodes[(index + 1) % len(nodes)]
    if client.query.idempotency_key:
        client.submit_http(node)
    else:
        client.get_status(node, query.query_id, WAIT_TIMEOUT_SECONDS)
    if query.status.has_final_state():
        client.read_result(other_node, query.query_id, PROTOCOLS[index // len(nodes) % 2])


def _read_manifest_times(output_directory: Path, queries: list[AcceptedQuery]) -> dict[str, int]:
    urls = {query.query_id: query.status.manifest_url for query in queries}
    paths = {id_: get_object_path(output_directory, url) for id_, url in urls.items() if url}
    return {id_: path.stat().st_mtime_ns // 1000 for id_, path in paths.items() if path.exists()}
