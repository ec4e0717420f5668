"""A proxy on loopback in front of the stand-in, or of one node's peer port.

`proxy.py LISTEN_HOST TARGET_HOST [TARGET_PORT]` prints its port, and exits when its standard input
closes. Without TARGET_PORT, it forwards TCP and UDP to its own port number on TARGET_HOST.

From SIGUSR1 to SIGUSR2 it resets connections and drops datagrams. Under SIGSTOP it holds all
traffic, which then arrives late.
"""

import asyncio
import signal
import sys
from contextlib import suppress

BUFFER_BYTES = 256 << 10
LISTEN_BACKLOG = 1024


class Proxy(asyncio.DatagramProtocol):
    """Datagrams need no return path: a node sends each one to its peer's advertised address."""

    target: tuple[str, int]
    datagram_transport: asyncio.DatagramTransport | None = None

    def __init__(self) -> None:
        self._is_resetting = False
        self._writers: set[asyncio.StreamWriter] = set()

    def set_resetting(self, is_resetting: bool) -> None:
        self._is_resetting = is_resetting
        if is_resetting:
            for writer in self._writers:
                writer.transport.abort()

    def datagram_received(self, data: bytes, addr: object) -> None:
        if self.datagram_transport and not self._is_resetting:
            self.datagram_transport.sendto(data, self.target)

    async def serve_connection(
        self, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        if self._is_resetting:
            return client_writer.transport.abort()
        self._writers.add(client_writer)
        with suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(
                copy_stream(client_reader, server_writer), copy_stream(server_reader, client_writer)
            )
        self._writers.remove(client_writer)
        client_writer.close()


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await reader.read(BUFFER_BYTES):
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
    port = server.sockets[0].getsockname()[1]
    proxy.target = (target_host, int(target_port or port))
    if target_port is None:
        endpoint = await loop.create_datagram_endpoint(lambda: proxy, (listen_host, port))
        proxy.datagram_transport = endpoint[0]
    print(port, flush=True)
    await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    asyncio.run(run_proxy(*sys.argv[1:]))
