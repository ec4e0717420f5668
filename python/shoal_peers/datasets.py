"""The local Parquet files of the freight lake's dashboard tables and of TPC-H."""

import math
import subprocess
from pathlib import Path

import pyarrow.parquet as pq

from shoal_check.history import read_histories
from shoal_peers.workspace import DUMMY_CREDENTIAL, REGION, WAREHOUSE_URL, Workspace
from shoal_tpch import NAMESPACE, publish_table
from shoal_tpch.warehouse import create_catalog, get_generator_path

FilesByTable = dict[str, list[str]]

DASHBOARD_TABLES = ("shipments", "shippers", "carriers", "locations")
TPCH_FACT_TABLES = ("lineitem", "orders")
TPCH_OTHER_TABLES = ("partsupp", "part", "customer", "supplier", "nation", "region")


def list_freight_files(workspace: Workspace) -> FilesByTable:
    directory = workspace.warehouse_directory
    histories = read_histories(directory)
    return {
        table: sorted(
            str(file.find_path(directory))
            for file in histories[table].files
            if file.removed_index is None
        )
        for table in (f"freight.{name}" for name in DASHBOARD_TABLES)
    }


def prepare_tpch_files(workspace: Workspace) -> FilesByTable:
    """Write the Iceberg tables that are missing, and return all tables' files."""
    files = {}
    for name in (*TPCH_FACT_TABLES, *TPCH_OTHER_TABLES):
        directory = workspace.warehouse_directory / NAMESPACE / name
        if not (directory / "metadata/version-hint.text").exists():
            _write_tpch_table(workspace, name, directory)
        files[f"{NAMESPACE}.{name}"] = sorted(map(str, directory.rglob("*.parquet")))
    return files


def _write_tpch_table(workspace: Workspace, name: str, directory: Path) -> None:
    scale_factor = workspace.options.scale_factor
    file_count = math.ceil(scale_factor * (4 if name in TPCH_FACT_TABLES else 0.8))
    options = [f"--scale-factor={scale_factor}", f"--tables={name}", f"--parts={file_count}"]
    options += ["--compression=ZSTD(1)", "--field-ids=false", "--overwrite", "--quiet"]
    command = [str(get_generator_path()), "parquet", f"--output-dir={directory}", *options]
    subprocess.run(command, check=True)

    paths = sorted(directory.rglob("*.parquet"))
    properties = {
        "s3.endpoint": workspace.store_url,
        "s3.region": REGION,
        "s3.access-key-id": DUMMY_CREDENTIAL,
        "s3.secret-access-key": DUMMY_CREDENTIAL,
    }
    catalog = create_catalog(WAREHOUSE_URL, **properties)
    catalog.create_namespace(NAMESPACE)
    table = catalog.create_table((NAMESPACE, name), pq.read_schema(paths[0]))
    table.add_files([f"{table.location()}/{path.relative_to(directory)}" for path in paths])
    publish_table(table)
