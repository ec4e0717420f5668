"""Clusters whose requests to the lake or the catalog pass through a function of the test."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace

from support.http_mocks import Reply, forward_request, run_http_server
from support.nodes import TIMEOUT_SECONDS
from support.s3_server import S3Server


@dataclass
class ProxiedRequest:
    method: str
    path: str
    headers: object
    body: bytes
    forward: Callable[[], Reply]

    def is_upload(self, suffix: str) -> bool:
        return self.method == "PUT" and self.path.endswith(suffix)


class Proxy:
    """`intercept` returns the reply to a request, or `None` to forward it."""

    def __init__(self) -> None:
        self.url = ""
        self.intercept: Callable[[ProxiedRequest], Reply | None] = lambda _: None

    def intercept_once(self, is_selected, create_reply) -> threading.Event:
        """Return an event that is set when the first selected request arrives."""
        has_arrived, lock = threading.Event(), threading.Lock()

        def intercept(request):
            if is_selected(request) and lock.acquire(blocking=False):
                has_arrived.set()
                return create_reply(request)
            return None

        self.intercept = intercept
        return has_arrived

    @contextmanager
    def hold_uploads(self, suffix: str) -> Iterator[Callable[[], None]]:
        """Hold all uploads with `suffix`. The yielded function waits for the first."""
        has_arrived, may_continue = threading.Event(), threading.Event()

        def intercept(request):
            if request.is_upload(suffix):
                has_arrived.set()
                may_continue.wait(TIMEOUT_SECONDS)

        def wait_for_upload():
            assert has_arrived.wait(TIMEOUT_SECONDS)

        self.intercept = intercept
        try:
            yield wait_for_upload
        finally:
            may_continue.set()


@contextmanager
def run_proxy(store: S3Server, endpoint: str | None = None) -> Iterator[Proxy]:
    """Forward to `endpoint`, which by default is that of `store`."""
    proxy, upstream = Proxy(), replace(store, endpoint=endpoint or store.endpoint)

    def create_reply(handler, body):
        def forward():
            return forward_request(upstream, handler, body)

        request = ProxiedRequest(handler.command, handler.path, handler.headers, body, forward)
        return proxy.intercept(request) or forward()

    with run_http_server(create_reply) as proxy.url:
        yield proxy


def repeat_request(request: ProxiedRequest) -> Reply:
    """Act as a load balancer that has lost the first reply."""
    request.forward()
    return request.forward()
