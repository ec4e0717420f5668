"""TPC-DS data from DuckDB's extension, and queries that have only one right answer."""

import re
from pathlib import Path

from shoal_tpch.extension import run_with_extension

_QUERY_END = re.compile(r"(LIMIT\s+\d+\s*)?;\s*$", re.IGNORECASE)


def generate_tables(
    scale_factor: float, output_directory: Path, cache_directory: Path
) -> dict[str, Path]:
    """Write one Parquet file per table, and return the paths by table name."""
    quoted_directory = str(output_directory).replace("'", "''")
    sql = f"CALL dsdgen(sf = {scale_factor}); EXPORT DATABASE '{quoted_directory}' (FORMAT parquet)"
    run_with_extension(cache_directory, "tpcds", sql)
    return {path.stem: path for path in sorted(output_directory.glob("*.parquet"))}


def break_ties(sql: str, column_count: int) -> str:
    """Append all output columns to the final `ORDER BY`.

    Each TPC-DS query either ends with such a clause, or has none and returns one row.
    """
    if "ORDER BY" not in sql.upper():
        return sql
    positions = "".join(f", {position}" for position in range(1, column_count + 1))
    return _QUERY_END.sub(rf"{positions} \g<0>", sql, count=1)
