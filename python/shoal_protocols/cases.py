"""The queries, and the warehouse that they read, at a given size."""

import shutil
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table

from shoal_tpch import commit_deletes, publish_table

FILE_COUNT = 10
WIDE_COLUMN_COUNT = 500
STRING_BYTES = 1_000_000
# Position deletes remove one row in this many. Equality deletes remove as many others.
DELETE_INTERVAL = 20
EVENT_COLUMNS = """
    id, 'customer ' || hash(id) % 100000 AS customer, (hash(id) % 1000000 / 7)::double AS weight,
    (hash(id) % 10000000 / 100)::decimal(12, 2) AS price,
    to_timestamp(1700000000 + id)::timestamp AS created_at
"""


@dataclass(frozen=True)
class Case:
    name: str
    sql: str
    expected_row_count: int


def list_cases(row_count: int) -> list[Case]:
    """`row_count` is that of the table `events`. Every other size is proportional to it."""
    wide_count, string_count = row_count // WIDE_COLUMN_COUNT, row_count // 50_000
    table_count, keys = row_count // 10_000, range(0, row_count, 100)
    return [
        Case("`SELECT 1`", "SELECT 1", 1),
        Case(
            f"Point lookup in {row_count:,} rows",
            f"SELECT * FROM data.events WHERE id = {row_count // 3}",
            1,
        ),
        Case(f"{row_count:,} rows of 5 columns", "SELECT * FROM data.events", row_count),
        Case(f"{wide_count:,} rows of 500 columns", "SELECT * FROM data.wide", wide_count),
        Case(f"{string_count:,} strings of 1 MB", "SELECT * FROM data.strings", string_count),
        Case(
            f"{row_count:,} rows, 10% deleted",
            "SELECT * FROM data.deletes",
            row_count - 2 * row_count // DELETE_INTERVAL,
        ),
        Case(
            f"`IN` list of {len(keys):,}",
            f"SELECT * FROM data.events WHERE id IN ({','.join(map(str, keys))})",
            len(keys),
        ),
        Case(
            f"The columns of {table_count:,} tables",
            "SELECT * FROM information_schema.columns WHERE table_schema = 'many'",
            5 * table_count,
        ),
    ]


def create_warehouse(directory: Path, row_count: int) -> None:
    """Keep the tables in `directory` if an earlier call completed them."""
    if (directory / "data/deletes/metadata/version-hint.text").exists():
        return
    shutil.rmtree(directory, ignore_errors=True)
    catalog = SqlCatalog("protocols", uri="sqlite:///:memory:", warehouse=directory.as_uri())
    wide_columns = ", ".join(
        f"(hash(id + {n}) % 10000)::int AS c{n}" for n in range(WIDE_COLUMN_COUNT)
    )
    string_column = f"repeat(md5(id::text), {STRING_BYTES // 32}) AS text"
    for name, columns, count in [
        ("data.events", EVENT_COLUMNS, row_count),
        ("data.wide", wide_columns, row_count // WIDE_COLUMN_COUNT),
        ("data.strings", string_column, row_count // 50_000),
        *((f"many.t{index}", EVENT_COLUMNS, 0) for index in range(row_count // 10_000)),
    ]:
        publish_table(create_table(catalog, name, columns, count))

    table = create_table(catalog, "data.deletes", EVENT_COLUMNS, row_count)
    positions = range(0, row_count // FILE_COUNT, DELETE_INTERVAL)
    for path in [task.file.file_path for task in table.scan().plan_files()]:
        commit_deletes(table, pa.table({"file_path": [path] * len(positions), "pos": positions}))
    commit_deletes(table, pa.table({"id": range(1, row_count, DELETE_INTERVAL)}), equality_ids=[1])
    publish_table(table)


def create_table(catalog: SqlCatalog, name: str, columns: str, row_count: int) -> Table:
    sql = f"SET enable_progress_bar = false; SELECT {columns} FROM range({row_count}) ids(id)"
    relation = duckdb.sql(sql)
    assert relation is not None
    rows = relation.to_arrow_table()
    catalog.create_namespace_if_not_exists(name.split(".")[0])
    table = catalog.create_table(name, rows.schema)
    file_row_count = max(1, row_count // FILE_COUNT)
    for start in range(0, row_count, file_row_count):
        table.append(rows.slice(start, file_row_count))
    return table
