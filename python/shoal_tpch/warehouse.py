"""The eight tables, from tpchgen-cli, as Iceberg tables in the Hadoop layout."""

import subprocess
import sysconfig
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch
from uuid import uuid4

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestWriterV2,
)
from pyiceberg.table import Table
from pyiceberg.typedef import Record

NAMESPACE = "tpch"
APPEND_COUNT = 4


def get_generator_path() -> Path:
    return Path(sysconfig.get_path("scripts")) / "tpchgen-cli"


def generate_tables(scale_factor: float, output_directory: Path) -> dict[str, Path]:
    """Write one Parquet file per table, and return the paths by table name."""
    options = [f"--scale-factor={scale_factor}", f"--output-dir={output_directory}"]
    subprocess.run([get_generator_path(), "parquet", *options], check=True)
    return {path.stem: path for path in sorted(output_directory.glob("*.parquet"))}


def create_catalog(warehouse_url: str, **properties: str) -> Catalog:
    """Return a catalog that lasts as long as the process. `publish_table` makes a table visible."""
    return InMemoryCatalog("temporary", warehouse=warehouse_url, **properties)


def write_table(catalog: Catalog, name: str, source_path: Path) -> Table:
    """Copy a Parquet file into a new TPC-H table."""
    return write_rows(catalog, (NAMESPACE, name), pq.read_table(source_path), APPEND_COUNT)


def write_rows(
    catalog: Catalog,
    identifier: tuple[str, str],
    rows: pa.Table,
    append_count: int,
    properties: dict[str, str] | None = None,
    partition_column: str | None = None,
) -> Table:
    """Create a table of `rows`, in up to `append_count` snapshots of one or more files each."""
    catalog.create_namespace_if_not_exists(identifier[0])
    table = catalog.create_table(identifier, rows.schema, properties=properties or {})
    if partition_column:
        with table.update_spec() as update:
            update.add_identity(partition_column)
    offsets = {rows.num_rows * index // append_count for index in range(append_count)}
    for start, end in pairwise(sorted({*offsets, rows.num_rows})):
        table.append(rows[start:end])
    return table


def publish_table(table: Table) -> None:
    """Make the table's current metadata version 1 of the Hadoop layout, which pyiceberg lacks."""
    with table.io.new_input(table.metadata_location).open() as stream:
        metadata = stream.read()
    for name, content in (("v1.metadata.json", metadata), ("version-hint.text", b"1")):
        with table.io.new_output(f"{table.location()}/metadata/{name}").create() as output:
            output.write(content)


def commit_deletes(
    table: Table, rows: pa.Table, equality_ids: list[int] | None = None, file_count: int = 1
) -> None:
    """Commit `rows` in `file_count` delete files, which pyiceberg has no public interface for."""
    offsets = (rows.num_rows * index // file_count for index in range(file_count + 1))
    with (
        patch.object(ManifestWriterV2, "content", return_value=ManifestContent.DELETES),
        table.transaction() as transaction,
        transaction.update_snapshot().fast_append() as append,
    ):
        for start, end in pairwise(offsets):
            append.append_data_file(_write_delete_file(table, rows[start:end], equality_ids))


def _write_delete_file(table: Table, rows: pa.Table, equality_ids: list[int] | None) -> DataFile:
    url = f"{table.location()}/data/deletes-{uuid4()}.parquet"
    with table.io.new_output(url).create() as output:
        pq.write_table(rows, output)
    is_equality = equality_ids is not None
    delete_file = DataFile.from_args(
        content=DataFileContent.EQUALITY_DELETES
        if is_equality
        else DataFileContent.POSITION_DELETES,
        file_path=url,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=rows.num_rows,
        file_size_in_bytes=len(table.io.new_input(url)),
        equality_ids=equality_ids,
    )
    delete_file.spec_id = 0
    return delete_file
