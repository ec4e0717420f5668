"""Runs the writes of a round under its fault. Requests trigger the faults, and no timer does."""

import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from shoal_faults.http_proxy import HOLD_TIMEOUT_SECONDS, ProxiedRequest, Reply, repeat_request
from shoal_faults.processes import LEDGER_URL, get_object_path
from shoal_faults.tasks import wait_until
from shoal_faults.writes.clients import call_api, run_write
from shoal_faults.writes.nodes import NodeFactory, ProxiedNode
from shoal_faults.writes.record import Outcome, Round, Write

#: How long the first held write waits for the others, which admission may have queued behind it.
ARRIVAL_TIMEOUT_SECONDS = 2
#: A node deletes a write's files after it has stored the outcome.
CLEANUP_SECONDS = 1

StartWrites = Callable[[], list[Future[Outcome]]]


def copy_ledger(source: Path, destination: Path) -> None:
    """It preserves modification times, and skips the objects that are deleted meanwhile."""
    for _ in range(2):
        with suppress(shutil.Error):
            shutil.copytree(source, destination, dirs_exist_ok=True)


def is_change(request: ProxiedRequest) -> bool:
    is_glue_read = ".Get" in request.headers.get("X-Amz-Target", "")
    return request.method not in ("GET", "HEAD") and not is_glue_read


@dataclass(frozen=True)
class Injector:
    """`front` drives no analyst's query, so it forwards each write to `driver`."""

    factory: NodeFactory
    driver: ProxiedNode
    front: ProxiedNode

    def run_round(self, round_index: int, record: Round, writes: list[Write]) -> None:
        repeated_paths: list[str] = []
        futures: list[Future[Outcome]] = []

        def intercept(request: ProxiedRequest) -> Reply | None:
            if not (record.has_repeated_requests and is_change(request)):
                return None
            repeated_paths.append(request.path)
            return repeat_request(request)

        def start_writes() -> list[Future[Outcome]]:
            for write in writes:
                node = self.front if write.is_forwarded else self.driver
                futures.append(pool.submit(run_write, node.node, write))
            return futures

        for node in (self.driver, self.front):
            node.set_interceptor(intercept)
        with ThreadPoolExecutor(len(writes)) as pool:
            match record.fault:
                case "ledger_copy":
                    self._run_node_on_copy(f"copy-{round_index}", record, start_writes)
                case "reload":
                    record.affected_count = self._revoke_grants(start_writes)
                case "lost_forward_reply":
                    record.affected_count = self._lose_replies(start_writes)
                case _:
                    wait(start_writes())
                    record.affected_count = len(repeated_paths)
        record.outcomes = [future.result() for future in futures]

    @contextmanager
    def _hold_writes(
        self, start_writes: StartWrites
    ) -> Iterator[tuple[list[Future[Outcome]], int]]:
        """Yield the writes, and how many of them wait for the upload of a data file."""
        with ExitStack() as stack:
            path_lists = [
                stack.enter_context(it.store_proxy.hold_requests(lambda r: r.is_upload(".parquet")))
                for it in (self.driver, self.front)
            ]
            futures = start_writes()

            def count_held() -> int:
                return len({path.rpartition("/")[0] for paths in path_lists for path in paths})

            def count_running() -> int:
                return sum(not future.done() for future in futures)

            wait_until(lambda: count_held() > 0 or count_running() == 0, HOLD_TIMEOUT_SECONDS)
            wait_until(lambda: count_held() >= count_running(), ARRIVAL_TIMEOUT_SECONDS)
            yield futures, count_held()

    def _run_node_on_copy(self, name: str, record: Round, start_writes: StartWrites) -> None:
        """Copy the ledger during the writes, cancel one, and start the node once all have ended."""
        directory, ledger_url = self.factory.directory, f"{LEDGER_URL}-{name}"
        copy_directory = get_object_path(directory, ledger_url)
        with self._hold_writes(start_writes) as (futures, held_count):
            copy_ledger(get_object_path(directory, LEDGER_URL), copy_directory)
            query_ids = sorted(path.name for path in copy_directory.glob("active/*"))
            record.affected_count = min(held_count, len(query_ids))
            for query_id in query_ids[-1:]:
                call_api(self.driver.node, "DELETE", f"/v1/queries/{query_id}")
        wait(futures)

        def record_change(request: ProxiedRequest) -> None:
            if is_change(request) and not request.path.startswith("/ledger"):
                record.copy_requests.append(f"{request.method} {request.path}")

        with ExitStack() as stack:
            copy = self.factory.start_node(
                stack, name, ledger_url=ledger_url, intercept=record_change
            )
            with ThreadPoolExecutor() as pool:
                paths = [f"/v1/queries/{query_id}/result" for query_id in query_ids]
                list(pool.map(lambda path: call_api(copy.node, "GET", path), paths))
            wait_until(lambda: bool(record.copy_requests), CLEANUP_SECONDS)

    def _revoke_grants(self, start_writes: StartWrites) -> int:
        with self._hold_writes(start_writes) as (futures, held_count):
            self._reload_nodes(has_grants=False)
        wait(futures)
        self._reload_nodes(has_grants=True)
        return held_count

    def _reload_nodes(self, has_grants: bool) -> None:
        self.factory.write_config(has_grants)
        for node in (self.driver, self.front):
            node.reload_config()

    def _lose_replies(self, start_writes: StartWrites) -> int:
        """`driver` runs a write, but replies only after it has read its accept record's time."""
        proxy = self.driver.store_proxy
        with proxy.hold_requests(lambda it: it.method == "HEAD" and "/active/" in it.path) as paths:
            wait(start_writes())
        return len(set(paths))
