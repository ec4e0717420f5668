"""The eight tables, from tpchgen-cli, as Iceberg tables in the Hadoop layout."""

import math
import subprocess
import sysconfig
from pathlib import Path

import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog
from pyiceberg.table import Table

NAMESPACE = "tpch"
APPEND_COUNT = 4


def generate_tables(scale_factor: float, output_directory: Path) -> dict[str, Path]:
    """Write one Parquet file per table, and return the paths by table name."""
    program = Path(sysconfig.get_path("scripts")) / "tpchgen-cli"
    options = [f"--scale-factor={scale_factor}", f"--output-dir={output_directory}"]
    subprocess.run([program, "parquet", *options], check=True)
    return {path.stem: path for path in sorted(output_directory.glob("*.parquet"))}


def write_table(catalog: Catalog, name: str, source_path: Path) -> Table:
    """Copy a Parquet file into a new table, in several snapshots of one or more files each."""
    rows = pq.read_table(source_path)
    catalog.create_namespace_if_not_exists(NAMESPACE)
    table = catalog.create_table((NAMESPACE, name), rows.schema)
    rows_per_append = math.ceil(rows.num_rows / APPEND_COUNT)
    for offset in range(0, rows.num_rows, rows_per_append):
        table.append(rows.slice(offset, rows_per_append))
    return table


def publish_table(table: Table) -> None:
    """Make the table's current metadata version 1 of the Hadoop layout, which pyiceberg lacks."""
    with table.io.new_input(table.metadata_location).open() as stream:
        metadata = stream.read()
    for name, content in (("v1.metadata.json", metadata), ("version-hint.text", b"1")):
        with table.io.new_output(f"{table.location()}/metadata/{name}").create() as output:
            output.write(content)
