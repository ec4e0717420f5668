"""The part of Arrow Flight SQL that runs one statement, on PyArrow's Flight client."""

import re
from collections.abc import Mapping

import pyarrow as pa
from pyarrow import flight

COMMAND_TYPE_URL = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
ERROR_PATTERN = re.compile(r"(?:.*?with message: )?(.*?) \(SQLSTATE (\w{5})\)", re.DOTALL)
#: Pings detect a machine that lost power while a call was waiting.
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 10000),
    ("grpc.http2.max_pings_without_data", 0),
]


class Connection:
    """A channel to one node. Every call has the same headers and timeout."""

    def __init__(self, address: str, headers: Mapping[str, str], timeout_seconds: float) -> None:
        pairs = [(name.lower().encode(), value.encode()) for name, value in headers.items()]
        self._options = flight.FlightCallOptions(timeout=timeout_seconds, headers=pairs)
        self._client = flight.FlightClient(f"grpc://{address}", generic_options=CHANNEL_OPTIONS)

    def submit_query(self, sql: str) -> tuple[str, bytes]:
        """Return the query's ID and its ticket."""
        statement = _encode_field(1, sql.encode())
        command = _encode_field(1, COMMAND_TYPE_URL) + _encode_field(2, statement)
        descriptor = flight.FlightDescriptor.for_command(command)
        info = self._client.get_flight_info(descriptor, self._options)
        return info.app_metadata.decode(), info.endpoints[0].ticket.ticket

    def fetch_table(self, ticket: bytes) -> pa.Table:
        return self._client.do_get(flight.Ticket(ticket), self._options).read_all()

    def close(self) -> None:
        self._client.close()


def parse_error(error: Exception) -> tuple[str | None, str]:
    """Return the SQLSTATE, if a node sent the error, and the message."""
    match = ERROR_PATTERN.match(str(error))
    return (match[2], match[1]) if match else (None, repr(error))


def _encode_field(number: int, value: bytes) -> bytes:
    """Encode a length-delimited field of Protocol Buffers."""
    header, length = [number << 3 | 2], len(value)
    while length >= 0x80:
        header.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*header, length]) + value
