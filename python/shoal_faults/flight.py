"""The part of Arrow Flight SQL that runs one statement, on PyArrow's Flight client."""

import re
from collections.abc import Callable, Mapping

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


def fetch_table(
    address: str,
    sql: str,
    headers: Mapping[str, str],
    timeout_seconds: float,
    on_accept: Callable[[str], None],
) -> pa.Table:
    """Pass the query's ID to `on_accept`, then wait for its rows."""
    pairs = [(name.lower().encode(), value.encode()) for name, value in headers.items()]
    options = flight.FlightCallOptions(timeout=timeout_seconds, headers=pairs)
    command = _encode_field(1, COMMAND_TYPE_URL) + _encode_field(2, _encode_field(1, sql.encode()))
    with flight.FlightClient(f"grpc://{address}", generic_options=CHANNEL_OPTIONS) as client:
        info = client.get_flight_info(flight.FlightDescriptor.for_command(command), options)
        on_accept(info.app_metadata.decode())
        return client.do_get(info.endpoints[0].ticket, options).read_all()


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
