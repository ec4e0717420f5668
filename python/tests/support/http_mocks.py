"""Proxies for an S3 server."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from http.server import BaseHTTPRequestHandler

from shoal_faults.http_proxy import Reply, run_http_server, send_request
from support.s3_server import S3Server


def forward_request(store: S3Server, request: BaseHTTPRequestHandler, body: bytes) -> Reply:
    return send_request(store.endpoint, request, body)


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
