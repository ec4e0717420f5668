"""A proxy on loopback in front of the stand-in, or of one node's peer port.

`proxy.py LISTEN_HOST TARGET_HOST [TARGET_PORT]` prints its port, and exits when its standard input
closes. Without TARGET_PORT, it forwards TCP and UDP to its own port number on TARGET_HOST.

From SIGUSR1 to SIGUSR2 it resets connections and drops datagrams. Under SIGSTOP it holds all
traffic, which then arrives late.

Each line of its standard input is a JSON list of process IDs. Until the next line, it holds both
directions of the connections that those processes opened, and drops their datagrams.
"""

import asyncio
import json
import signal
import sys
from contextlib import suppress
from pathlib import Path

BUFFER_BYTES = 256 << 10
LISTEN_BACKLOG = 1024
BLOCKED_POLL_SECONDS = 0.05


def find_socket_name(transport: str, address: tuple[str, int], port: int) -> str | None:
    """Return how /proc/<pid>/fd names the socket that sends from `address` to `port`."""
    host = int.from_bytes(bytes(map(int, address[0].split("."))), sys.byteorder)
    local, remote_ports = f"{host:08X}:{address[1]:04X}", (f":{port:04X}", ":0000")
    with Path(f"/proc/net/{transport}").open() as lines:
        for fields in (line.split() for line in lines if local in line):
            if fields[1] == local and fields[2].endswith(remote_ports):
                return f"socket:[{fields[9]}]"
    return None


def list_open_files(process_ids: list[int]) -> set[str]:
    names = set()
    for process_id in process_ids:
        with suppress(OSError):
            for path in Path(f"/proc/{process_id}/fd").iterdir():
                with suppress(OSError):
                    names.add(str(path.readlink()))
    return names


class Proxy(asyncio.DatagramProtocol):
    """Datagrams need no return path: a node sends each one to its peer's advertised address."""

    port: int
    target: tuple[str, int]
    datagram_transport: asyncio.DatagramTransport | None = None

    def __init__(self) -> None:
        self._is_resetting = False
        self._writers: set[asyncio.StreamWriter] = set()
        self._blocked_process_ids: list[int] = []
        self._blocked_sources: dict[tuple[str, tuple[str, int]], bool] = {}

    def block_processes(self, process_ids: list[int]) -> None:
        self._blocked_process_ids = process_ids
        self._blocked_sources.clear()

    def is_blocked(self, transport: str, address: tuple[str, int]) -> bool:
        if self._blocked_process_ids and (transport, address) not in self._blocked_sources:
            name = find_socket_name(transport, address, self.port)
            is_blocked = name in list_open_files(self._blocked_process_ids)
            self._blocked_sources[transport, address] = is_blocked
        return self._blocked_sources.get((transport, address), False)

    def set_resetting(self, is_resetting: bool) -> None:
        self._is_resetting = is_resetting
        if is_resetting:
            for writer in self._writers:
                writer.transport.abort()

    def datagram_received(self, data: bytes, addr: tuple[str, int]) -> None:
        if self.datagram_transport and not self._is_resetting and not self.is_blocked("udp", addr):
            self.datagram_transport.sendto(data, self.target)

    async def serve_connection(
        self, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        if self._is_resetting:
            return client_writer.transport.abort()
        self._writers.add(client_writer)
        source = client_writer.get_extra_info("peername")
        with suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(
                self._copy_stream(source, client_reader, server_writer),
                self._copy_stream(source, server_reader, client_writer),
            )
        self._writers.remove(client_writer)
        client_writer.close()

    async def _copy_stream(
        self, source: tuple[str, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError):
            while data := await reader.read(BUFFER_BYTES):
                while self.is_blocked("tcp", source):
                    await asyncio.sleep(BLOCKED_POLL_SECONDS)
                writer.write(data)
                await writer.drain()
        writer.close()


async def run_proxy(listen_host: str, target_host: str, target_port: str | None = None) -> None:
    proxy = Proxy()
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGUSR1, proxy.set_resetting, True)
    loop.add_signal_handler(signal.SIGUSR2, proxy.set_resetting, False)
    server = await asyncio.start_server(
        proxy.serve_connection, listen_host, 0, backlog=LISTEN_BACKLOG
    )
    proxy.port = port = server.sockets[0].getsockname()[1]
    proxy.target = (target_host, int(target_port or port))
    if target_port is None:
        endpoint = await loop.create_datagram_endpoint(lambda: proxy, (listen_host, port))
        proxy.datagram_transport = endpoint[0]
    print(port, flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        proxy.block_processes(json.loads(line))


if __name__ == "__main__":
    asyncio.run(run_proxy(*sys.argv[1:]))
