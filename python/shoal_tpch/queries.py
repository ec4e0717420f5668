"""The 22 query texts, from DuckDB's TPC-H extension.

The extension is published only for an older DuckDB than the checker's, and one environment cannot
hold both. So it is installed with its own DuckDB into a temporary directory and read from there.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

EXTENSION_VERSION = "1.5.5"

_PRINT_QUERIES = """
import duckdb, json, sys
connection = duckdb.connect()
connection.load_extension(sys.argv[1])
json.dump(connection.execute("SELECT query_nr, query FROM tpch_queries()").fetchall(), sys.stdout)
"""


def load_queries(cache_directory: Path) -> dict[int, str]:
    """Return each query's text by its number. Needs the package index unless they are cached."""
    cache_path = cache_directory / f"tpch-queries-{EXTENSION_VERSION}.json"
    if not cache_path.exists():
        cache_path.write_bytes(_export_queries())
    return dict(json.loads(cache_path.read_bytes()))


def _export_queries() -> bytes:
    with TemporaryDirectory(prefix="shoal-tpch-") as directory:
        requirement = f"duckdb-extension-tpch=={EXTENSION_VERSION}"
        pip_command = [sys.executable, "-m", "pip", "install", "--quiet", "--target", directory]
        subprocess.run([*pip_command, requirement], check=True)
        [extension_path] = Path(directory).rglob("tpch.duckdb_extension")
        return subprocess.check_output(
            [sys.executable, "-c", _PRINT_QUERIES, extension_path],
            env={**os.environ, "PYTHONPATH": directory},
        )
