"""pyiceberg, an independent Iceberg reader, agrees with the lake generator and its commit log."""

import json
import subprocess
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from pyiceberg.conversions import from_bytes
from pyiceberg.table import StaticTable

from shoal_check import check_record
from shoal_check.history import read_histories

TABLES = ["shipments", "tracking_events", "invoices", "shippers", "carriers", "locations"]


@pytest.fixture(scope="module")
def lake(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A lake after appends, overwrites, a compaction and a snapshot expiry."""
    return tmp_path_factory.mktemp("lake")


@pytest.fixture(scope="module", autouse=True)
def queries(lake: Path) -> list[dict]:
    """Fill `lake`, and return queries of every template."""
    command = ["cargo", "run", "--quiet", "--example", "generate_lake", lake]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[3])
    return [json.loads(line) for line in output.splitlines()]


def load_table(lake: Path, name: str) -> StaticTable:
    directory = lake / "freight" / name / "metadata"
    version = (directory / "version-hint.text").read_text()
    return StaticTable.from_metadata((directory / f"v{version}.metadata.json").as_uri())


def format_value(value: object) -> str | None:
    return None if value is None else str(value)


@pytest.mark.parametrize("name", TABLES)
def test_each_retained_snapshot_has_the_files_of_the_commit_log(lake: Path, name: str):
    table = load_table(lake, name)
    history = read_histories(lake)[f"freight.{name}"]
    assert str(table.current_snapshot().snapshot_id) == list(history.snapshots)[-1]
    for snapshot in table.snapshots():
        index = history.snapshots[str(snapshot.snapshot_id)].index
        expected_urls = [
            f"file://{lake / file.relative_path}"
            for file in history.files
            if file.added_index <= index < (file.removed_index or len(history.snapshots))
        ]
        scan = table.scan(snapshot_id=snapshot.snapshot_id)
        assert sorted(task.file.file_path for task in scan.plan_files()) == sorted(expected_urls)
        assert scan.to_arrow().num_rows == int(snapshot.summary["total-records"])


@pytest.mark.parametrize("name", TABLES)
def test_manifest_statistics_match_the_data_files(lake: Path, name: str):
    table = load_table(lake, name)
    for file in (task.file for task in table.scan().plan_files()):
        path = Path(file.file_path.removeprefix("file://"))
        parquet = pq.ParquetFile(path)
        rows = parquet.read()
        assert file.file_size_in_bytes == path.stat().st_size
        assert len(file.split_offsets) == parquet.num_row_groups
        assert 0 < sum(file.column_sizes.values()) < file.file_size_in_bytes
        for field in table.schema().fields:
            field_id, column = field.field_id, rows[field.name]
            assert int(rows.field(field.name).metadata[b"PARQUET:field_id"]) == field_id
            assert file.value_counts[field_id] == len(column)
            assert file.null_value_counts[field_id] == column.null_count
            bounds = [
                from_bytes(field.field_type, encoded[field_id]) if field_id in encoded else None
                for encoded in (file.lower_bounds, file.upper_bounds)
            ]
            assert [pa.scalar(bound, column.type) for bound in bounds] == list(
                pc.min_max(column).values()
            )


@pytest.mark.parametrize(
    ("name", "column", "literal"),
    [("shipments", "created_at", "2026-06-28T00:00:00"), ("invoices", "ship_date", "2026-06-28")],
)
def test_partition_pruning_keeps_every_matching_row(
    lake: Path, name: str, column: str, literal: str
):
    table = load_table(lake, name)
    scan = table.scan(row_filter=f"{column} >= '{literal}'")
    values = table.scan().to_arrow()[column].to_pylist()
    assert scan.to_arrow().num_rows == sum(value.isoformat() >= literal for value in values) > 0
    assert len(list(scan.plan_files())) < len(list(table.scan().plan_files()))


def test_checker_accepts_workload_answers_computed_through_pyiceberg(
    lake: Path, queries: list[dict], tmp_path: Path
):
    connection = duckdb.connect()
    connection.execute("CREATE SCHEMA freight")
    snapshots = {}
    for name in TABLES:
        table = load_table(lake, name)
        snapshots[f"freight.{name}"] = str(table.current_snapshot().snapshot_id)
        # Reversed, so that a query whose answer depends on the input order is a mismatch.
        connection.from_arrow(table.scan().to_arrow()[::-1]).create(f"freight.{name}")

    record_path = tmp_path / "record.jsonl"
    with record_path.open("w") as record:
        for query in queries:
            rows = connection.execute(query["sql"]).fetchall()
            assert rows or query["template"] == "one_shipper", query["sql"]
            request = {
                **query,
                "submitted_micros": 2**62,
                "first_row_micros": 2**62,
                "query_id": None,
                "snapshots": snapshots,
                "columns": [{"name": column[0]} for column in connection.description],
                "rows": [[format_value(value) for value in row] for row in rows],
                "error": None,
            }
            print(json.dumps(request), file=record)

    summary = check_record(lake, record_path, 2)
    assert summary.mismatches == []
    assert summary.checked_count == len(queries)
    assert len({query["template"] for query in queries}) == 16
