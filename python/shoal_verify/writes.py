"""Runs generated writes on Shoal and on PostgreSQL or Trino, and compares the tables after each.

The exit status is 1 if a row count, a row, or whether a statement fails differs.
"""

import argparse
import hashlib
import json
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Any
from urllib.parse import urlsplit

import psycopg
import trino

from shoal_check.cluster import REPOSITORY_ROOT, run_cluster
from shoal_generate.tables import TIME_ZONES
from shoal_generate.writes import NAMESPACE, SOURCE_NAME, generate_table, generate_write
from shoal_verify.cases import connect
from shoal_verify.postgres import run_postgres

STATEMENTS_PER_TABLE = 8
# Trino's outcomes for the first tables of seed 0, with which the CI compares without a Trino.
RECORDED_PATH = REPOSITORY_ROOT / "tests" / "trino" / "write_outcomes.json"

# PostgreSQL 18 fails with these on a few valid statements that have `SET (…) = (SELECT …)`.
POSTGRES_DEFECTS = ("unexpected PARAM_MULTIEXPR", "table row type and query-specified row type")

# Runs SQL, and returns the number of affected rows and the result's rows.
Executor = Callable[[str], tuple[int, list[Any]]]


@dataclass(frozen=True)
class Outcome:
    """`row_count` is None if `sql` has failed. `rows` are those of the table afterwards."""

    sql: str
    row_count: int | None
    rows: list[str]
    error: str = field(default="", compare=False)

    def compute_digest(self) -> str:
        return hashlib.sha256(repr((self.sql, self.row_count, self.rows)).encode()).hexdigest()[:12]


@contextmanager
def connect_postgres(dsn: str, seed: int) -> Iterator[Executor]:
    time_zone = TIME_ZONES[seed % len(TIME_ZONES)]
    with connect(dsn, (f"SET search_path = {NAMESPACE}", f"SET TimeZone = '{time_zone}'")) as it:

        def execute(sql: str) -> tuple[int, list[Any]]:
            try:
                cursor = it.execute(sql)
            finally:
                it.rollback()
            return cursor.rowcount, cursor.fetchall() if cursor.description else []

        yield execute


@contextmanager
def connect_trino(url: str, seed: int) -> Iterator[Executor]:
    address, time_zone = urlsplit(url), TIME_ZONES[(seed + 1) % len(TIME_ZONES)]
    connection = trino.dbapi.Connection(
        address.hostname or "",
        address.port,
        "analyst",
        "lake",
        "lake",
        NAMESPACE,
        timezone=time_zone,
    )

    def execute(sql: str) -> tuple[int, list[Any]]:
        cursor = connection.cursor()
        rows = cursor.execute(sql).fetchall()
        # Trino has no count for a statement whose condition is always false.
        return max(cursor.rowcount, 0), rows

    with closing(connection):
        yield execute


def create_source(execute: Executor, seed: int) -> None:
    for sql in [f"CREATE SCHEMA IF NOT EXISTS {NAMESPACE}", *generate_table(SOURCE_NAME, seed)]:
        execute(sql)


def run_writes(execute: Executor, seed: int, index: int, is_trino: bool) -> list[Outcome]:
    """Create the table `index` of `seed`, and run its statements."""
    name, random, outcomes = f"target_{index}", Random(f"{seed} writes {index}"), []
    for sql in generate_table(name, seed):
        execute(sql)
    for _ in range(STATEMENTS_PER_TABLE):
        sql = generate_write(random, name, is_trino)
        try:
            row_count, message = execute(sql)[0], ""
        except (psycopg.DatabaseError, trino.exceptions.TrinoQueryError) as error:
            row_count, message = None, str(error)
        rows = sorted(_format_row(row) for row in execute(f"SELECT * FROM {name}")[1])
        outcomes.append(Outcome(sql, row_count, rows, message))
    return outcomes


def _format_row(row: Sequence[object]) -> str:
    # Which of two equal zeros `max` returns is arbitrary.
    return "|".join(str(it + 0.0 if isinstance(it, float) else it) for it in row)


def describe_difference(actual: list[Outcome], expected: list[Outcome]) -> str | None:
    """Describe the first statement whose outcomes differ. The later ones start from other rows."""
    for left, right in zip(actual, expected, strict=True):
        if right.error.startswith(POSTGRES_DEFECTS):
            break
        if left != right:
            lines = [left.sql]
            for label, outcome, other in (("actual", left, right), ("expected", right, left)):
                rows = [row for row in outcome.rows if row not in other.rows]
                lines.append(f"  {label}: {outcome.row_count} rows {outcome.error} {rows[:3]}")
            return "\n".join(lines)
    return None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_verify.writes", description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--first", type=int, default=0, help="the index of the first table")
    parser.add_argument("--count", type=int, default=100, help="the number of tables")
    parser.add_argument("--trino-url", help="use Trino's dialect, and the catalog `lake` there")
    parser.add_argument("--record", action="store_true", help=f"rewrite {RECORDED_PATH.name}")
    parser.add_argument("node_arguments", nargs="*", help="more options of shoal node")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    seed, is_trino = arguments.seed, arguments.trino_url is not None
    with ExitStack() as stack:
        warehouse = Path(stack.enter_context(TemporaryDirectory(prefix="shoal-writes-")))
        node_arguments = ["--allow-writes", *arguments.node_arguments]
        cluster = stack.enter_context(
            run_cluster(warehouse.as_uri(), node_arguments=node_arguments)
        )
        if is_trino:
            shoal = stack.enter_context(connect_trino(cluster.get_http_url(), seed))
            reference = stack.enter_context(connect_trino(arguments.trino_url, seed))
            reference(f"DROP SCHEMA IF EXISTS {NAMESPACE} CASCADE")
        else:
            shoal = stack.enter_context(connect_postgres(cluster.get_dsn(), seed))
            dsn = stack.enter_context(run_postgres())
            reference = stack.enter_context(connect_postgres(dsn, seed))
        create_source(shoal, seed)
        create_source(reference, seed)
        digests, difference_count, error_count = [], 0, 0
        for index in range(arguments.first, arguments.first + arguments.count):
            expected = run_writes(reference, seed, index, is_trino)
            digests.append([outcome.compute_digest() for outcome in expected])
            error_count += sum(outcome.row_count is None for outcome in expected)
            if difference := describe_difference(
                run_writes(shoal, seed, index, is_trino), expected
            ):
                difference_count += 1
                print(f"table {index}: {difference}", flush=True)
    if arguments.record:
        RECORDED_PATH.write_text(json.dumps(digests).replace("], ", "],\n ") + "\n")
    print(f"{difference_count} of {arguments.count} tables differ")
    print(f"the reference refused {error_count} of {arguments.count * STATEMENTS_PER_TABLE} writes")
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
