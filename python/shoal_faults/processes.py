"""The stand-in and the nodes, as child processes on loopback."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

from shoal_faults.record import NodeExit, Recorder, get_micros

CATALOG_URL = "s3://lake/warehouse"
LEDGER_URL = "s3://ledger/cluster"
STORE_DIRECTORY = "store"
LOOPBACK_HOST = "127.0.0.1"
ANY_LOOPBACK_PORT = f"{LOOPBACK_HOST}:0"
#: A node can advertise another host but no other port, so its proxy has its own loopback address.
PEER_PROXY_HOST = "127.0.0.2"
PEER_HOST = "127.0.0.3"
NODE_MEMORY_LIMIT = "2GiB"
#: A node that starts during a store outage exits, and is started again for this long.
START_TIMEOUT_SECONDS = 90
START_RETRY_DELAY_SECONDS = 1


def get_object_path(output_directory: Path, url: str) -> Path:
    """Return the file in which the stand-in of a run keeps the object at `url`."""
    return output_directory / STORE_DIRECTORY / url.removeprefix("s3://")


def read_first_line(process: subprocess.Popen[bytes]) -> str:
    """Return the line that a server prints once it listens, or "" if it exits first."""
    assert process.stdout is not None
    with process.stdout:
        return process.stdout.readline().decode().strip()


def start_proxy(*arguments: str) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-I", str(Path(__file__).with_name("proxy.py")), *arguments]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def kill_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()
    if process.stdin:
        process.stdin.close()


class Store:
    """`shoal-store` with the `s3` profile."""

    def __init__(self, binary_directory: Path, output_directory: Path, seed: int) -> None:
        for url in (CATALOG_URL, LEDGER_URL):
            get_object_path(output_directory, url).mkdir(parents=True, exist_ok=True)
        command = [str(binary_directory / "shoal-store"), "--profile=s3", f"--seed={seed}"]
        command += [f"--root={output_directory / STORE_DIRECTORY}", "--listen", ANY_LOOPBACK_PORT]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.address = read_first_line(self._process)
        if not self.address:
            raise RuntimeError(f"shoal-store exited with status {self._process.wait()}")

    def set_outage(self, mode: str | None) -> None:
        with closing(HTTPConnection(self.address, timeout=30)) as connection:
            connection.request("PUT", "/_shoal/profile", json.dumps({"outage": mode}))
            if (status := connection.getresponse().status) >= 300:
                raise RuntimeError(f"the stand-in answered outage={mode} with status {status}")

    def close(self) -> None:
        kill_process(self._process)


@dataclass(eq=False)
class Node:
    """One incarnation of a node, with the proxies to the store and from its peers."""

    slot_index: int
    id: str
    postgres_address: str
    http_address: str
    process: subprocess.Popen[bytes]
    store_proxy: subprocess.Popen[bytes]
    peer_proxy: subprocess.Popen[bytes]
    log_path: Path
    has_fault: bool = False
    expected_status: int | None = None

    def kill(self) -> None:
        if self.process.poll() is None:
            self.expected_status = -signal.SIGKILL
            self.process.kill()

    def is_healthy(self) -> bool:
        return not self.has_fault and self.process.returncode is None


class Cluster:
    """A fixed number of slots. Each holds a node, which may be dead until it is replaced."""

    def __init__(
        self, binary_directory: Path, output_directory: Path, store: Store, recorder: Recorder
    ) -> None:
        self._program = binary_directory / "shoal"
        self._cache_directory = output_directory / "caches"
        self._log_directory = output_directory / "node-logs"
        self._log_directory.mkdir()
        self._store_address = store.address
        self._recorder = recorder
        self._slot_locks: list[threading.Lock] = []
        self._exit_watchers: list[threading.Thread] = []
        self._started_nodes: list[Node] = []
        self.nodes: list[Node] = []

    def start_nodes(self, node_count: int) -> None:
        self._slot_locks = [threading.Lock() for _ in range(node_count)]
        with ThreadPoolExecutor(node_count) as pool:
            self.nodes = list(pool.map(self._start_node, range(node_count)))

    def list_healthy_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.is_healthy()]

    def replace_node(self, node: Node, *, keeps_directory: bool) -> None:
        """Start a new node in the slot of `node`, unless it was already replaced."""
        with self._slot_locks[node.slot_index]:
            if self.nodes[node.slot_index] is node:
                node.kill()
                node.process.wait()
                if not keeps_directory:
                    shutil.rmtree(self._cache_directory / str(node.slot_index))
                self.nodes[node.slot_index] = self._start_node(node.slot_index)

    def kill_all_nodes(self) -> list[Node]:
        """Wait for nodes that are starting, so that none survives."""
        with ExitStack() as locks:
            for lock in self._slot_locks:
                locks.enter_context(lock)
            for node in self.nodes:
                node.has_fault = True
                node.kill()
            return list(self.nodes)

    def replace_nodes_and_disks(self, nodes: list[Node]) -> None:
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(partial(self.replace_node, keeps_directory=False), nodes))

    def close(self) -> None:
        for node in self._started_nodes:
            node.kill()
        for watcher in self._exit_watchers:
            watcher.join()

    def _start_node(self, slot_index: int) -> Node:
        log_path = self._log_directory / f"starting-{slot_index}.log"
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not (node := self._try_start_node(slot_index, log_path)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no node started in {START_TIMEOUT_SECONDS} s: see {log_path}")
            time.sleep(START_RETRY_DELAY_SECONDS)
        self._started_nodes.append(node)
        watcher = threading.Thread(target=self._record_exit, args=[node])
        watcher.start()
        self._exit_watchers.append(watcher)
        return node

    def _try_start_node(self, slot_index: int, log_path: Path) -> Node | None:
        store_proxy = start_proxy(LOOPBACK_HOST, *self._store_address.split(":"))
        peer_proxy = start_proxy(PEER_PROXY_HOST, PEER_HOST)
        store_port, peer_port = read_first_line(store_proxy), read_first_line(peer_proxy)
        process = self._spawn_process(slot_index, store_port, peer_port, log_path)
        if not (line := read_first_line(process)):
            for child in (process, store_proxy, peer_proxy):
                kill_process(child)
            return None
        fields = json.loads(line)
        return Node(
            slot_index=slot_index,
            id=fields["id"],
            postgres_address=fields["pg"],
            http_address=fields["http"],
            process=process,
            store_proxy=store_proxy,
            peer_proxy=peer_proxy,
            log_path=log_path.rename(log_path.with_name(f"{fields['id']}.log")),
        )

    def _spawn_process(
        self, slot_index: int, store_port: str, peer_port: str, log_path: Path
    ) -> subprocess.Popen[bytes]:
        cache_directory = self._cache_directory / str(slot_index)
        cache_directory.mkdir(parents=True, exist_ok=True)
        command = [str(self._program), "node", "--catalog", CATALOG_URL, "--ledger", LEDGER_URL]
        command += ["--threads=1", f"--memory-limit={NODE_MEMORY_LIMIT}"]
        command += [f"--{name}-listen={ANY_LOOPBACK_PORT}" for name in ("pg", "http")]
        command += [f"--peer-listen={PEER_HOST}:{peer_port}", f"--advertise={PEER_PROXY_HOST}"]
        command += [f"--cache-dir={cache_directory}"]
        environment = {
            **{name: value for name, value in os.environ.items() if name.startswith("SHOAL_")},
            "AWS_ENDPOINT_URL": f"http://{LOOPBACK_HOST}:{store_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
            "AWS_EC2_METADATA_DISABLED": "true",
            "NO_COLOR": "1",
        }
        with log_path.open("ab") as log:
            return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=log)

    def _record_exit(self, node: Node) -> None:
        status = node.process.wait()
        exited_micros = get_micros()
        kill_process(node.peer_proxy)
        kill_process(node.store_proxy)
        lines = node.log_path.read_text(errors="replace").splitlines()
        panic_lines = [line for line in lines if "panicked at" in line]
        event = NodeExit(node.id, exited_micros, status, node.expected_status, panic_lines)
        self._recorder.add_event(event)
