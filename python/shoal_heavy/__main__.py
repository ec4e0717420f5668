"""Runs each query on a running cluster, and prints one line of JSON for it."""

import argparse
import json
import sys
import time
import urllib.request
from base64 import b64encode
from pathlib import Path
from typing import Any

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.compute as pc
from psycopg.conninfo import conninfo_to_dict

from shoal_check.compare import fetch_expected_result, find_difference
from shoal_heavy.queries import MEMORY_QUERIES, SKEW_QUERIES, SORT_REFERENCE_SQL, SORT_SQL, Query


def open_reference(lake: Path) -> duckdb.DuckDBPyConnection:
    """Return DuckDB with views of a generated lake to which nothing has been committed."""
    reference = duckdb.connect()
    reference.execute("CREATE SCHEMA freight")
    for table in ("shipments", "invoices"):
        files = lake / "freight" / table / "data" / "**" / "*.parquet"
        rows = reference.read_parquet(str(files), hive_partitioning=False)
        reference.execute(f"CREATE VIEW freight.{table} AS {rows.sql_query()}")
    return reference


def read_cpu_seconds(connection: psycopg.Connection[Any]) -> float:
    return float(connection.execute("SELECT sum(cpu_seconds) FROM system.nodes").fetchall()[0][0])


def time_query(
    dsn: str, query: Query, reference: duckdb.DuckDBPyConnection, run_count: int
) -> dict[str, Any]:
    expected = fetch_expected_result(reference, query.reference_sql or query.sql)
    seconds, cpu_seconds, difference = [], [], None
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("SET shoal.fragment_cache = off")
        for _ in range(run_count):
            cpu_start, start = read_cpu_seconds(connection), time.monotonic()
            result = connection.execute(query.sql.encode()).pgresult
            seconds.append(round(time.monotonic() - start, 3))
            cpu_seconds.append(round(read_cpu_seconds(connection) - cpu_start, 2))
            assert result is not None
            columns = range(result.nfields)
            values = [[result.get_value(row, i) for i in columns] for row in range(result.ntuples)]
            rows = [[None if value is None else value.decode() for value in row] for row in values]
            difference = difference or find_difference(
                expected, len(columns), rows, is_ordered=True
            )
    return {
        "query": query.name,
        "seconds": seconds,
        "cpu_seconds": cpu_seconds,
        "difference": difference,
    }


def time_sort(url: str, dsn: str, reference: duckdb.DuckDBPyConnection) -> dict[str, Any]:
    """Stream the whole sorted table, and check its order, its row count and a checksum."""
    login = conninfo_to_dict(dsn)
    credentials = b64encode(f"{login.get('user')}:{login.get('password')}".encode()).decode()
    headers = {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"}
    start = time.monotonic()
    submit = urllib.request.Request(
        f"{url}/v1/queries", json.dumps({"sql": SORT_SQL}).encode(), headers
    )
    query_id = json.load(urllib.request.urlopen(submit))["query_id"]
    headers["Accept"] = "application/vnd.apache.arrow.stream"
    request = urllib.request.Request(f"{url}/v1/queries/{query_id}/result", headers=headers)
    row_count, checksum, is_sorted = 0, 0, True
    last_row: list[pa.RecordBatch] = []
    for batch in pa.ipc.open_stream(urllib.request.urlopen(request)):
        keys = pa.Table.from_batches([*last_row, batch.select(["freight_charge", "shipment_id"])])
        is_sorted &= keys.equals(keys.sort_by([(name, "ascending") for name in keys.column_names]))
        last_row = keys.slice(len(keys) - 1).to_batches()
        row_count += len(batch)
        checksum += pc.sum(batch["shipment_id"], min_count=0).as_py()
    seconds = [round(time.monotonic() - start, 3)]
    actual = (is_sorted, (row_count, checksum))
    expected = (True, reference.execute(SORT_REFERENCE_SQL).fetchone())
    difference = None if actual == expected else f"{actual}, expected {expected}"
    return {"query": "sort", "seconds": seconds, "difference": difference}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m shoal_heavy", description=__doc__)
    parser.add_argument("suite", choices=("skew", "memory"))
    parser.add_argument("--dsn", required=True, help="a node's PostgreSQL port")
    parser.add_argument("--url", help="a node's HTTP port; with it, the whole table is also sorted")
    parser.add_argument("--lake", type=Path, required=True, help="the directory that nodes read")
    parser.add_argument("--runs", type=int, default=1, help="runs of each query")
    parser.add_argument("--queries", nargs="*", help="names of the queries to run [default: all]")
    arguments = parser.parse_args()
    reference = open_reference(arguments.lake)
    records = []
    for query in SKEW_QUERIES if arguments.suite == "skew" else MEMORY_QUERIES:
        if arguments.queries is None or query.name in arguments.queries:
            records.append(time_query(arguments.dsn, query, reference, arguments.runs))
            print(json.dumps(records[-1]), flush=True)
    if arguments.url:
        records.append(time_sort(arguments.url, arguments.dsn, reference))
        print(json.dumps(records[-1]))
    return int(any(record["difference"] for record in records))


if __name__ == "__main__":
    sys.exit(main())
