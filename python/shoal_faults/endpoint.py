"""A node as its clients see it."""

import time
from dataclasses import dataclass, field

from shoal_faults.record import Protocol

#: A node that leaves a status request unanswered for this long gets no more until it replies.
UNRESPONSIVE_SECONDS = 0.5


@dataclass(eq=False)
class Endpoint:
    """`id` is the node's ID or, if something else starts the node, its HTTP address."""

    id: str
    addresses: dict[Protocol, str]
    _unanswered_since: float | None = field(default=None, init=False)

    def note_request(self) -> None:
        self._unanswered_since = self._unanswered_since or time.monotonic()

    def note_reply(self) -> None:
        self._unanswered_since = None

    def is_healthy(self) -> bool:
        since = self._unanswered_since
        return since is None or time.monotonic() - since < UNRESPONSIVE_SECONDS


def parse_endpoint(text: str) -> Endpoint:
    """Parse `HOST:POSTGRES_PORT:HTTP_PORT:FLIGHT_PORT`."""
    host, *ports = text.split(":")
    postgres, http, flight = (f"{host}:{int(port)}" for port in ports)
    return Endpoint(http, {"postgres": postgres, "http": http, "flight": flight})
