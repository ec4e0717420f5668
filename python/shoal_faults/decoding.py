"""Decodes results into PostgreSQL's text format, so that equal rows have equal digests."""

import csv
import io
import json
from collections.abc import Iterable

import pyarrow as pa

from shoal_faults.record import Encoding, Rows

MEDIA_TYPES: dict[Encoding, str] = {
    "json": "application/json",
    "csv": "text/csv",
    "arrow": "application/vnd.apache.arrow.stream",
}


def format_rows(values: Iterable[Iterable[object]]) -> Rows:
    """The workload's columns are integers, whole decimals and strings, for which `str` suffices."""
    return [[None if value is None else str(value) for value in row] for row in values]


def decode_table(table: pa.Table) -> tuple[int, Rows]:
    """Return the column count and the rows."""
    columns = (column.to_pylist() for column in table.columns)
    return table.num_columns, format_rows(zip(*columns, strict=True))


def decode_body(body: bytes, encoding: Encoding) -> tuple[int, Rows]:
    """Return the column count and the rows of an HTTP result, or raise `ValueError`."""
    if encoding == "arrow":
        return decode_table(pa.ipc.open_stream(body).read_all())
    if encoding == "csv":
        header, *rows = csv.reader(io.StringIO(body.decode()))
        return len(header), [[value or None for value in row] for row in rows]
    document = json.loads(body)
    return len(document["columns"]), format_rows(document["rows"])
