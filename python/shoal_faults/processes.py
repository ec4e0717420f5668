"""The stand-in and the nodes, as child processes."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from random import Random
from typing import BinaryIO

from shoal_faults.disks import corrupt_files, prepare_disk
from shoal_faults.endpoint import Endpoint
from shoal_faults.record import FaultKind, NodeExit, NodeStart, Recorder, get_micros

CATALOG_URL = "s3://lake/warehouse"
#: The catalog of `--delta`.
DELTA_CATALOG = "delta"
DELTA_CATALOG_URL = f"{CATALOG_URL}/delta"
LEDGER_URL = "s3://ledger/cluster"
STORE_DIRECTORY = "store"
LOOPBACK_HOST = "127.0.0.1"
ANY_LOOPBACK_PORT = f"{LOOPBACK_HOST}:0"
#: A node can advertise another host but no other port, so its proxy has its own loopback address.
PEER_PROXY_HOST = "127.0.0.2"
#: Not the usual address, where another program could take the port of a dead node.
NODE_HOST = "127.0.0.3"
PORT_NAMES = ["pg", "http", "flight", "peer"]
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
    return subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def kill_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()
    if process.stdin:
        process.stdin.close()


def copy_log(process: subprocess.Popen[bytes], log: BinaryIO) -> None:
    """The node writes to a pipe, so that its log is complete even if its disk is full."""
    assert process.stderr is not None
    with process.stderr, log:
        log.writelines(process.stderr)


def set_store_outage(address: str, mode: str | None) -> None:
    with closing(HTTPConnection(address, timeout=30)) as connection:
        connection.request("PUT", "/_shoal/profile", json.dumps({"outage": mode}))
        if (status := connection.getresponse().status) >= 300:
            raise RuntimeError(f"the stand-in answered outage={mode} with status {status}")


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

    def close(self) -> None:
        kill_process(self._process)


@dataclass(frozen=True)
class NodeOptions:
    """With `advertise_host`, nodes listen on fixed ports of every interface, not on loopback."""

    program: Path
    store_address: str
    cache_directory: Path
    log_directory: Path
    advertise_host: str | None = None
    first_port: int = 0
    config_path: Path | None = None
    #: With 0, the nodes have no zones.
    zone_count: int = 0
    has_delta_catalog: bool = False
    ledger_url: str = LEDGER_URL
    arguments: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)


@dataclass(eq=False)
class Node(Endpoint):
    """One incarnation of a node. Each of its proxies is keyed by the fault that it injects."""

    slot_index: int
    zone: str | None
    process: subprocess.Popen[bytes]
    proxies: dict[FaultKind, subprocess.Popen[bytes]]
    log_path: Path
    log_writer: threading.Thread
    has_fault: bool = False
    expected_status: int | None = None

    def kill(self) -> None:
        if self.process.poll() is None:
            self.expected_status = -signal.SIGKILL
            self.process.kill()

    def is_healthy(self) -> bool:
        return not self.has_fault and self.process.returncode is None

    def block_peers(self, peers: list["Node"]) -> None:
        """Have the peer proxy block the traffic from `peers`, and from no others."""
        commands = self.proxies["peer_partition"].stdin
        assert commands is not None
        # The proxy of a dead node has exited.
        with suppress(BrokenPipeError, ValueError):
            commands.write(f"{[peer.process.pid for peer in peers]}\n".encode())


class Cluster:
    """A fixed number of slots. Each holds a node, which may be dead until it is replaced."""

    def __init__(self, options: NodeOptions, recorder: Recorder) -> None:
        self._options = options
        options.log_directory.mkdir(exist_ok=True)
        self._recorder = recorder
        self._slot_locks: list[threading.Lock] = []
        self._exit_watchers: list[threading.Thread] = []
        self._started_nodes: list[Node] = []
        self.nodes: list[Node] = []

    def start_nodes(self, node_count: int) -> None:
        self._slot_locks = [threading.Lock() for _ in range(node_count)]
        with ThreadPoolExecutor(node_count) as pool:
            self.nodes += pool.map(partial(self._start_node, disk_state="old"), range(node_count))

    def list_healthy_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.is_healthy()]

    def replace_node(self, node: Node, disk_state: str) -> None:
        """Start a new node in the slot of `node`, unless it was already replaced."""
        with self._slot_locks[node.slot_index]:
            if self.nodes[node.slot_index] is node:
                node.kill()
                node.process.wait()
                self.nodes[node.slot_index] = self._start_node(node.slot_index, disk_state)

    def corrupt_cache(self, node: Node) -> None:
        """Damage the disk cache under the running node."""
        directory = self._options.cache_directory / str(node.slot_index) / "tables"
        with self._slot_locks[node.slot_index]:
            corrupt_files(directory, Random(len(self._started_nodes)))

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
            list(pool.map(partial(self.replace_node, disk_state="empty"), nodes))

    def close(self) -> None:
        for node in self._started_nodes:
            node.kill()
        for watcher in self._exit_watchers:
            watcher.join()

    def _start_node(self, slot_index: int, disk_state: str) -> Node:
        options = self._options
        cache_directory = options.cache_directory / str(slot_index)
        command = prepare_disk(cache_directory, disk_state, Random(len(self._started_nodes)))
        command = [*command, str(options.program), "node", f"--cache-dir={cache_directory}"]
        command += ["--catalog", CATALOG_URL, "--ledger", options.ledger_url, *options.arguments]
        command += [f"--catalog={DELTA_CATALOG}={DELTA_CATALOG_URL}"] * options.has_delta_catalog
        command += ["--threads=1", f"--memory-limit={NODE_MEMORY_LIMIT}"]
        command += [f"--config={options.config_path}"] if options.config_path else []
        command += [f"--zone=zone-{slot_index % options.zone_count}"] if options.zone_count else []
        log_path = options.log_directory / f"starting-{slot_index}.log"
        started_micros, deadline = get_micros(), time.monotonic() + START_TIMEOUT_SECONDS
        while not (node := self._try_start_node(slot_index, command, log_path)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no node started in {START_TIMEOUT_SECONDS} s: see {log_path}")
            time.sleep(START_RETRY_DELAY_SECONDS)
        self._started_nodes.append(node)
        self._recorder.add_event(NodeStart(node.id, node.addresses["http"], started_micros))
        watcher = threading.Thread(target=self._record_exit, args=[node])
        watcher.start()
        self._exit_watchers.append(watcher)
        return node

    def _try_start_node(self, slot_index: int, command: list[str], log_path: Path) -> Node | None:
        store_proxy = start_proxy(LOOPBACK_HOST, *self._options.store_address.split(":"))
        proxies: dict[FaultKind, subprocess.Popen[bytes]] = {"store_partition": store_proxy}
        if host := self._options.advertise_host:
            ports = enumerate(PORT_NAMES, self._options.first_port + len(PORT_NAMES) * slot_index)
            flags = [f"--{name}-listen=0.0.0.0:{port}" for port, name in ports]
        else:
            proxies["peer_partition"] = peer_proxy = start_proxy(PEER_PROXY_HOST, NODE_HOST)
            flags = [f"--{name}-listen={NODE_HOST}:0" for name in PORT_NAMES[:-1]]
            flags += [f"--peer-listen={NODE_HOST}:{read_first_line(peer_proxy)}"]
        flags += [f"--advertise={host or PEER_PROXY_HOST}"]
        process = self._spawn_process(command + flags, read_first_line(store_proxy))
        log = log_path.open("ab", buffering=0)
        log_writer = threading.Thread(target=copy_log, args=[process, log])
        log_writer.start()
        if not (line := read_first_line(process)):
            for child in (process, *proxies.values()):
                kill_process(child)
            log_writer.join()
            return None
        fields = json.loads(line)
        postgres, http, flight = (
            f"{host or NODE_HOST}:{fields[name].rpartition(':')[2]}" for name in PORT_NAMES[:-1]
        )
        return Node(
            id=fields["id"],
            addresses={"postgres": postgres, "http": http, "flight": flight},
            slot_index=slot_index,
            zone=fields.get("zone"),
            process=process,
            proxies=proxies,
            log_path=log_path.rename(log_path.with_name(f"{fields['id']}.log")),
            log_writer=log_writer,
        )

    def _spawn_process(self, command: list[str], store_port: str) -> subprocess.Popen[bytes]:
        environment = {
            **{name: value for name, value in os.environ.items() if name.startswith("SHOAL_")},
            "AWS_ENDPOINT_URL": f"http://{LOOPBACK_HOST}:{store_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
            "AWS_EC2_METADATA_DISABLED": "true",
            "NO_COLOR": "1",
            **self._options.environment,
        }
        pipe = subprocess.PIPE
        return subprocess.Popen(command, env=environment, stdout=pipe, stderr=pipe)

    def _record_exit(self, node: Node) -> None:
        status = node.process.wait()
        exited_micros = get_micros()
        for proxy in node.proxies.values():
            kill_process(proxy)
        node.log_writer.join()
        lines = node.log_path.read_text(errors="replace").splitlines()
        panic_lines = [line for line in lines if "panicked at" in line]
        event = NodeExit(node.id, exited_micros, status, node.expected_status, panic_lines)
        self._recorder.add_event(event)
