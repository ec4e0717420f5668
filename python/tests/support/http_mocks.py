"""Loopback HTTP servers that keep connections alive: a plain one, and a proxy for an S3 server."""

import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.s3_server import S3Server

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

        def send_reply(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            status, headers, body = create_reply(self, body)
            self.send_response_only(status)
            for name, value in ({"Content-Length": str(len(body))} | headers).items():
                self.send_header(name, value)
            # The client closes the connection of a hedge that lost.
            with suppress(ConnectionError):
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


def forward_request(store: S3Server, request: BaseHTTPRequestHandler, body: bytes) -> Reply:
    with closing(HTTPConnection(store.endpoint.removeprefix("http://"))) as connection:
        connection.request(request.command, request.path, body, dict(request.headers))
        response = connection.getresponse()
        headers = {name.title(): value for name, value in response.getheaders()}
        headers.pop("Transfer-Encoding", None)
        return response.status, headers, response.read()


@contextmanager
def run_s3_proxy(
    store: S3Server, find_error_code: Callable[[BaseHTTPRequestHandler], str | None]
) -> Iterator[S3Server]:
    """Yield a server that answers 400 with the result of `find_error_code`, or else forwards."""

    def create_reply(request: BaseHTTPRequestHandler, body: bytes) -> Reply:
        if code := find_error_code(request):
            return 400, {}, f"<Error><Code>{code}</Code></Error>".encode()
        return forward_request(store, request, body)

    with run_http_server(create_reply) as url:
        yield replace(store, endpoint=url)
