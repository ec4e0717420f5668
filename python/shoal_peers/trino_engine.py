"""A Trino cluster that reads the lake through the stand-in."""

import json
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from urllib.request import Request, urlopen

from shoal_check.cluster import find_free_address, run_server
from shoal_peers.trino_dialect import translate_query
from shoal_peers.workspace import CORE_COUNT, DUMMY_CREDENTIAL, REGION, WAREHOUSE_URL, Workspace

TRINO_ENGINES = {"trino-none": "NONE", "trino-task": "TASK"}
"""The retry policy of each engine name."""

COORDINATOR_HEAP_MIB = 3072
# A worker thread blocks on each store request, so the default of 2 per core leaves the cores idle.
WORKER_THREADS_PER_CORE = 16
JVM_OPTIONS = (
    "-XX:+UseG1GC",
    "-XX:G1HeapRegionSize=32M",
    "-XX:+UseTransparentHugePages",
    "-XX:+ExitOnOutOfMemoryError",
    "-XX:ReservedCodeCacheSize=512M",
    "-XX:PerMethodRecompilationCutoff=10000",
    "-XX:PerBytecodeRecompilationCutoff=10000",
    "-XX:+UnlockDiagnosticVMOptions",
    "-XX:-G1UsePreventiveGC",
    # Otherwise the worker threads starve the JIT compiler. The priority needs CAP_SYS_NICE.
    "-XX:CICompilerCount=8",
    "-XX:ThreadPriorityPolicy=1",
    "-XX:CompilerThreadPriority=-20",
    "-Djdk.attach.allowAttachSelf=true",
    "-Djdk.nio.maxCachedBufferSize=2000000",
)


class TrinoError(Exception):
    """A query failed."""


@dataclass
class Trino:
    url: str
    pids: list[int]
    retry_policy: str = "NONE"

    def run_query(self, sql: str, namespace: str) -> list[list[Any]]:
        headers = {
            "X-Trino-User": "analyst",
            "X-Trino-Catalog": "lake",
            "X-Trino-Schema": namespace,
            "X-Trino-Session": f"retry_policy={self.retry_policy}",
            "X-Trino-Client-Capabilities": "PARAMETRIC_DATETIME",
        }
        request = Request(f"{self.url}/v1/statement", sql.rstrip("; \n").encode(), headers)
        rows = []
        while True:
            with urlopen(request) as response:
                page = json.load(response)
            if "error" in page:
                raise TrinoError(f"{page['error']['message']} in {sql}")
            rows += page.get("data", [])
            if "nextUri" not in page:
                return rows
            request = Request(page["nextUri"], headers=headers)

    def register_tables(self, workspace: Workspace, tables: Iterable[str]) -> None:
        """Pin each `<namespace>.<table>` to its current metadata file."""
        for namespace, name in (table.split(".") for table in tables):
            hint = workspace.warehouse_directory / namespace / name / "metadata/version-hint.text"
            location = f"{WAREHOUSE_URL}/{namespace}/{name}"
            arguments = (namespace, name, location, f"v{hint.read_text().strip()}.metadata.json")
            self.run_query(f"CREATE SCHEMA IF NOT EXISTS {namespace}", namespace)
            self.run_query(f"CALL system.register_table{arguments}", namespace)

    def has_nodes(self, expected_count: int) -> bool:
        try:
            rows = self.run_query("SELECT count(*) FROM system.runtime.nodes", "default")
        except (OSError, TrinoError):
            return False
        return rows == [[expected_count]]


class TranslatingTrino:
    """A Trino that takes PostgreSQL's dialect."""

    def __init__(self, trino: Trino) -> None:
        self._trino, self.pids = trino, trino.pids

    def run_query(self, sql: str, namespace: str) -> list[list[Any]]:
        return self._trino.run_query(translate_query(sql), namespace)


@contextmanager
def run_trino(workspace: Workspace) -> Iterator[Trino]:
    worker_count, heap_mib = workspace.options.trino_workers, workspace.options.memory_gib * 1024
    heaps_mib = [heap_mib]
    if worker_count > 1:
        worker_heap_mib = (heap_mib - COORDINATOR_HEAP_MIB) // worker_count
        heaps_mib = [COORDINATOR_HEAP_MIB] + [worker_heap_mib] * worker_count
    trino = Trino(f"http://{find_free_address()}", [])
    with ExitStack() as stack:
        root = Path(stack.enter_context(TemporaryDirectory(dir=workspace.directory)))
        for index, node_heap_mib in enumerate(heaps_mib):
            command = _configure_node(workspace, root, index, node_heap_mib, trino.url)
            # A coordinator without workers runs no query, so only the last node is waited for.
            is_last = index == len(heaps_mib) - 1
            is_ready = partial(trino.has_nodes, len(heaps_mib)) if is_last else lambda: True
            server = run_server(command, is_ready, working_directory=root)
            trino.pids.append(stack.enter_context(server).pid)
        print(f"Trino is at {trino.url}", file=sys.stderr)
        yield trino


def _configure_node(
    workspace: Workspace, root: Path, index: int, heap_mib: int, coordinator_url: str
) -> list[str]:
    """Write the configuration of a node, and return its command. Node 0 is the coordinator."""
    options = workspace.options
    environment_directory = options.trino.resolve()
    home = environment_directory / "opt/trino-server"
    if index == 0:
        _configure_plugins(workspace, root, home)
    core_count = max(CORE_COUNT // options.trino_workers, 2)
    address = coordinator_url if index == 0 else find_free_address()
    properties = {
        "node.environment": "peers",
        "node.id": f"trino-{index}",
        "node.bind-ip": "127.0.0.1",
        "node.internal-address": "127.0.0.1",
        "coordinator": str(index == 0).lower(),
        "discovery.uri": coordinator_url,
        "http-server.http.port": address.rpartition(":")[2],
        "http-server.log.enabled": "false",
        "log.path": workspace.directory / f"trino-{index}.log",
        "log.enable-console": "false",
        "plugin.dir": root / "plugin",
        "query.max-memory": f"{options.memory_gib}GB",
        "query.max-memory-per-node": f"{heap_mib * 6 // 10}MB",
        "task.concurrency": 1 << (core_count.bit_length() - 1),
        "task.max-worker-threads": WORKER_THREADS_PER_CORE * core_count,
        "task.per-operator-cpu-timer-enabled": "false",
        "node-scheduler.include-coordinator": str(options.trino_workers == 1).lower(),
        # The defaults reserve gigabytes for each task, which would run few of them at a time.
        "fault-tolerant-execution-task-memory": "256MB",
        "fault-tolerant-execution-coordinator-task-memory": "64MB",
        "fault-tolerant-execution-max-partition-count": 8,
        "retry-initial-delay": "100ms",
        **dict(text.split("=", 1) for text in options.trino_property),
    }
    path = root / f"etc/node-{index}.properties"
    _write_properties(path, properties)
    command = [str(environment_directory / "lib/jvm/bin/java"), "-cp", f"{home}/lib/*"]
    command += [f"-Xms{heap_mib}M", f"-Xmx{heap_mib}M", *JVM_OPTIONS, f"-Dconfig={path}"]
    return [*command, "io.trino.server.TrinoServer"]


def _configure_plugins(workspace: Workspace, root: Path, home: Path) -> None:
    for name in ("plugin", "metastore", "exchange"):
        (root / name).mkdir()
    for name in ("iceberg", "exchange-filesystem"):
        (root / "plugin" / name).symlink_to(home / "plugin" / name)
    catalog = {
        "connector.name": "iceberg",
        "iceberg.catalog.type": "TESTING_FILE_METASTORE",
        "iceberg.register-table-procedure.enabled": "true",
        "hive.metastore.catalog.dir": (root / "metastore").as_uri(),
        "fs.native-s3.enabled": "true",
        "s3.endpoint": workspace.store_url,
        "s3.region": REGION,
        "s3.path-style-access": "true",
        "s3.aws-access-key": DUMMY_CREDENTIAL,
        "s3.aws-secret-key": DUMMY_CREDENTIAL,
        "s3.max-connections": 1000,
        # ANALYZE writes objects. Without KMS, the SDK requires their ETags to be MD5 hashes.
        "s3.sse.type": "KMS",
        "s3.sse.kms-key-id": DUMMY_CREDENTIAL,
    }
    _write_properties(root / "etc/catalog/lake.properties", catalog)
    exchange = {
        "exchange-manager.name": "filesystem",
        "exchange.base-directories": root / "exchange",
    }
    _write_properties(root / "etc/exchange-manager.properties", exchange)


def _write_properties(path: Path, properties: Mapping[str, object]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{name}={value}\n" for name, value in properties.items()))
