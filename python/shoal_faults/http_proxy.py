"""A loopback HTTP server, and a proxy that passes each request through a function."""

import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from email.message import Message
from functools import partial
from http.client import HTTPConnection, IncompleteRead
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from shoal_faults.tasks import wait_until

HOLD_TIMEOUT_SECONDS = 60

#: A status, headers and a body.
Reply = tuple[int, dict[str, str], bytes]


@contextmanager
def run_http_server(
    create_reply: Callable[[BaseHTTPRequestHandler, bytes], Reply],
) -> Iterator[str]:
    """Yield the server's URL. `create_reply` takes a request and its body."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self) -> None:
            # The client closes the connection of a hedge that lost, and the stand-in truncates
            # some replies. Both end this connection.
            with suppress(ConnectionError, IncompleteRead):
                super().handle()

        def send_reply(self) -> None:
            length = int(self.headers["Content-Length"] or 0)
            if len(body := self.rfile.read(length)) < length:
                raise ConnectionResetError
            status, headers, body = create_reply(self, body)
            self.send_response_only(status)
            for name, value in ({"Content-Length": str(len(body))} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = send_reply

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def send_request(endpoint: str, request: BaseHTTPRequestHandler, body: bytes) -> Reply:
    with closing(HTTPConnection(endpoint.removeprefix("http://"))) as connection:
        connection.request(request.command, request.path, body, dict(request.headers))
        response = connection.getresponse()
        headers = {name.title(): value for name, value in response.getheaders()}
        headers.pop("Transfer-Encoding", None)
        return response.status, headers, response.read()


@dataclass
class ProxiedRequest:
    method: str
    path: str
    headers: Message
    body: bytes
    forward: Callable[[], Reply]

    def is_upload(self, suffix: str) -> bool:
        return self.method == "PUT" and self.path.endswith(suffix)


Interceptor = Callable[[ProxiedRequest], Reply | None]


class Proxy:
    """`intercept` returns the reply to a request, or `None` to forward it."""

    def __init__(self) -> None:
        self.url = ""
        self.intercept: Interceptor = lambda _: None

    def intercept_once(
        self, is_selected: Callable[[ProxiedRequest], bool], create_reply: Interceptor
    ) -> threading.Event:
        """Return an event that is set when the first selected request arrives."""
        has_arrived, lock = threading.Event(), threading.Lock()

        def intercept(request: ProxiedRequest) -> Reply | None:
            if is_selected(request) and lock.acquire(blocking=False):
                has_arrived.set()
                return create_reply(request)
            return None

        self.intercept = intercept
        return has_arrived

    @contextmanager
    def hold_requests(self, is_selected: Callable[[ProxiedRequest], bool]) -> Iterator[list[str]]:
        """Delay the selected requests until the block ends. The yielded list gets their paths."""
        paths: list[str] = []
        may_continue, previous = threading.Event(), self.intercept

        def intercept(request: ProxiedRequest) -> Reply | None:
            if not may_continue.is_set() and is_selected(request):
                paths.append(request.path)
                may_continue.wait(HOLD_TIMEOUT_SECONDS)
            return previous(request)

        self.intercept = intercept
        try:
            yield paths
        finally:
            may_continue.set()

    @contextmanager
    def hold_uploads(self, suffix: str) -> Iterator[Callable[[], None]]:
        """Hold all uploads with `suffix`. The yielded function waits for the first."""
        with self.hold_requests(lambda request: request.is_upload(suffix)) as paths:

            def wait_for_upload() -> None:
                assert wait_until(lambda: bool(paths), HOLD_TIMEOUT_SECONDS)

            yield wait_for_upload


@contextmanager
def run_proxy(endpoint: str) -> Iterator[Proxy]:
    proxy = Proxy()

    def create_reply(handler: BaseHTTPRequestHandler, body: bytes) -> Reply:
        forward = partial(send_request, endpoint, handler, body)
        request = ProxiedRequest(handler.command, handler.path, handler.headers, body, forward)
        return proxy.intercept(request) or forward()

    with run_http_server(create_reply) as proxy.url:
        yield proxy


def repeat_request(request: ProxiedRequest) -> Reply:
    """Act as a load balancer that has lost the first reply."""
    request.forward()
    return request.forward()
