"""Runs queries on a cluster, and records their times and answers."""

import json
import time
import urllib.request
from base64 import b64encode
from dataclasses import dataclass, field
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.compute as pc
from psycopg.conninfo import conninfo_to_dict

SORT_COLUMNS = ["freight_charge", "shipment_id"]


@dataclass
class Run:
    """One execution of a query. `rows` are in PostgreSQL's text format."""

    query: str
    namespace: str
    reference_sql: str
    seconds: float = 0.0
    column_count: int = 0
    rows: list[list[str | None]] = field(default_factory=list)
    error: str | None = None
    profile: dict[str, Any] = field(default_factory=dict)


class Client:
    """The PostgreSQL port (`dsn`) and the HTTP port (`url`) of one node."""

    def __init__(self, dsn: str, url: str) -> None:
        login = conninfo_to_dict(dsn)
        credentials = b64encode(f"{login.get('user')}:{login.get('password')}".encode()).decode()
        self.dsn, self.url, self.authorization = dsn, url, f"Basic {credentials}"

    def time_query(self, sql: str, run: Run) -> None:
        notices: list[str] = []
        with psycopg.connect(self.dsn, autocommit=True) as connection:
            connection.execute("SET shoal.fragment_cache = off")
            connection.add_notice_handler(lambda it: notices.append(it.message_primary or ""))
            start = time.monotonic()
            result = connection.execute(sql.encode()).pgresult
            run.seconds = time.monotonic() - start
        assert result is not None
        run.column_count = result.nfields
        for row in range(result.ntuples):
            values = (result.get_value(row, column) for column in range(result.nfields))
            run.rows.append([None if value is None else value.decode() for value in values])
        run.profile = self.fetch_profile(notices[0].removeprefix("query_id="))

    def time_sort(self, sql: str, run: Run) -> None:
        """Stream the result, and record only the summary that `SORT_QUERY` describes."""
        start = time.monotonic()
        query_id = json.load(self.send_request("/v1/queries", body={"sql": sql}))["query_id"]
        result = self.send_request(
            f"/v1/queries/{query_id}/result", media_type="application/vnd.apache.arrow.stream"
        )
        row_count, checksum, is_sorted = 0, 0, True
        last_row: list[pa.RecordBatch] = []
        for batch in pa.ipc.open_stream(result):
            keys = pa.Table.from_batches([*last_row, batch.select(SORT_COLUMNS)])
            is_sorted &= keys.equals(keys.sort_by([(name, "ascending") for name in SORT_COLUMNS]))
            last_row = keys.slice(len(keys) - 1).to_batches()
            row_count += len(batch)
            checksum += pc.sum(batch["shipment_id"], min_count=0).as_py()
        run.seconds = time.monotonic() - start
        run.column_count, run.rows = 3, [["t" if is_sorted else "f", str(row_count), str(checksum)]]

    def fetch_profile(self, query_id: str) -> dict[str, Any]:
        profile = json.load(self.send_request(f"/v1/queries/{query_id}/profile"))
        compute_micros = sum(attempt["compute_micros"] for attempt in profile.pop("attempts"))
        return {**profile, "compute_seconds": compute_micros / 1e6}

    def send_request(
        self, path: str, *, body: object = None, media_type: str = "application/json"
    ) -> Any:
        headers = {
            "Authorization": self.authorization,
            "Content-Type": "application/json",
            "Accept": media_type,
        }
        data = None if body is None else json.dumps(body).encode()
        return urllib.request.urlopen(urllib.request.Request(self.url + path, data, headers))
