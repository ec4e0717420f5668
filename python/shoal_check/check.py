"""The check of a record: were the snapshots current, and are the rows correct on them?"""

import json
import random
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Literal

import duckdb

from shoal_check.compare import Row, TextRow, find_difference
from shoal_check.history import TableHistory, is_mixed_lake, read_histories
from shoal_check.parquet_reference import ParquetReference
from shoal_check.reference import Reference

Request = dict[str, Any]
MismatchKind = Literal["snapshot", "rows", "reference_error"]


@dataclass(frozen=True)
class Mismatch:
    """A successful request whose answer is wrong or could not be verified."""

    kind: MismatchKind
    detail: str
    line_number: int
    query_id: str | None
    snapshots: dict[str, str]
    sql: str
    #: The answer, and DuckDB's if it has one.
    rows: list[TextRow]
    expected_rows: list[Row] | None


@dataclass(frozen=True)
class Summary:
    """The outcome of a check. Failed requests have no answer, so they are only counted."""

    checked_count: int
    failed_request_count: int
    mismatches: list[Mismatch]


def check_record(
    lake_directory: Path,
    record_path: Path,
    thread_count: int,
    *,
    sample_size: int | None = None,
    min_answers_per_template: int = 0,
    shard: tuple[int, int] = (0, 1),
) -> Summary:
    """Check the successful requests in `record_path`. The lake's writer must have stopped.

    `sample_size` limits the check to a random sample, which is extended to have
    `min_answers_per_template`. With a `shard` of (index, count), it covers one of `count` disjoint
    parts of that sample or of the record.
    """
    histories = read_histories(lake_directory)
    lines = record_path.read_bytes().splitlines()

    @contextmanager
    def parse_line(line_number: int) -> Iterator[Request]:
        try:
            yield json.loads(lines[line_number - 1])
        except (KeyError, json.JSONDecodeError) as error:
            message = f"line {line_number} of {record_path} is not a request: {error!r}"
            raise ValueError(message) from error

    def check_line(line_number: int) -> Mismatch | None:
        with parse_line(line_number) as request:
            return _check_request(line_number, request, histories, reference)

    templates_by_line: dict[int, str] = {}
    failed_request_count = 0
    for line_number in range(1, len(lines) + 1):
        with parse_line(line_number) as request:
            if request["error"] is not None:
                failed_request_count += 1
            elif not request.get("is_answer_discarded"):
                templates_by_line[line_number] = request.get("template", "")
    sample = sample_lines(templates_by_line, sample_size, min_answers_per_template)
    shard_index, shard_count = shard
    selected = sorted(sample[shard_index::shard_count])
    with TemporaryDirectory(prefix="shoal-check-") as spill_directory:
        reference = (
            ParquetReference(lake_directory, histories, spill_directory, thread_count)
            if is_mixed_lake(lake_directory)
            else Reference(lake_directory, histories, spill_directory)
        )
        with closing(reference), ThreadPoolExecutor(thread_count) as pool:
            mismatches = [mismatch for mismatch in pool.map(check_line, selected) if mismatch]
    return Summary(len(selected), failed_request_count, mismatches)


def sample_lines(
    templates_by_line: Mapping[int, str], sample_size: int | None, min_lines_per_template: int
) -> list[int]:
    """Return `sample_size` random line numbers, and more of each template that has too few."""
    line_numbers = list(templates_by_line)
    # The seed is constant, so that all shards divide the same permutation.
    random.Random(0).shuffle(line_numbers)
    sample = line_numbers[:sample_size]
    counts = Counter(map(templates_by_line.get, sample))
    for line_number in line_numbers[len(sample) :]:
        if counts[template := templates_by_line[line_number]] < min_lines_per_template:
            counts[template] += 1
            sample.append(line_number)
    return sample


def _check_request(
    line_number: int,
    request: Request,
    histories: Mapping[str, TableHistory],
    reference: Reference | ParquetReference,
) -> Mismatch | None:
    sql, snapshots = request["sql"], request["snapshots"]

    def create_mismatch(
        kind: MismatchKind, detail: str, expected: list[Row] | None = None
    ) -> Mismatch:
        query_id, rows = request["query_id"], request["rows"]
        return Mismatch(kind, detail, line_number, query_id, snapshots, sql, rows, expected)

    if violation := _find_snapshot_violation(request, histories):
        return create_mismatch("snapshot", violation)
    indexes = {
        table: histories[table].snapshots[snapshot_id].index
        for table, snapshot_id in snapshots.items()
    }
    try:
        expected = reference.run_query(sql, indexes)
    except duckdb.Error as error:
        return create_mismatch("reference_error", str(error))
    difference = find_difference(
        expected, len(request["columns"]), request["rows"], is_ordered=request["is_ordered"]
    )
    return create_mismatch("rows", difference, expected.rows) if difference else None


def _find_snapshot_violation(request: Request, histories: Mapping[str, TableHistory]) -> str | None:
    """Require of each table a snapshot that was current between the submit and the first row."""
    for table in histories.keys() - request["snapshots"].keys():
        if re.search(rf"\b{re.escape(table)}\b", request["sql"], re.IGNORECASE):
            return f"the query reads {table} but reports no snapshot of it"
    submitted_micros = request["submitted_micros"]
    first_row_micros = request["first_row_micros"] or request["finished_micros"]
    for table, snapshot_id in request["snapshots"].items():
        name = f"snapshot {snapshot_id} of {table}"
        snapshot = histories.get(table, TableHistory()).snapshots.get(snapshot_id)
        if snapshot is None:
            return f"{name} is not in the commit log"
        if snapshot.started_micros > first_row_micros:
            delay_micros = snapshot.started_micros - first_row_micros
            return f"{name} was committed {delay_micros} microseconds after the first row"
        if snapshot.superseded_micros is not None and snapshot.superseded_micros < submitted_micros:
            age_micros = submitted_micros - snapshot.superseded_micros
            return f"{name} is stale: superseded {age_micros} microseconds before the submit"
    return None
