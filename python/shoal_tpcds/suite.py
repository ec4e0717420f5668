"""TPC-DS data and query texts from DuckDB's extension, written as Iceberg by pyiceberg."""

import math
import re
from pathlib import Path

import pyarrow.parquet as pq

from shoal_check.client import Failure, check_query, connect_reference, connect_shoal
from shoal_check.compare import fetch_expected_result
from shoal_tpch.extension import load_queries, run_with_extension
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows

NAMESPACE = "tpcds"
MIN_FILE_COUNT = 2
MAX_ROWS_PER_FILE = 100_000

_QUERY_END = re.compile(r"(LIMIT\s+\d+\s*)?;\s*$", re.IGNORECASE)


class Suite:
    """Generates the tables under `directory`, for Shoal at `warehouse_url` and for DuckDB."""

    def __init__(self, scale_factor: float, directory: Path, cache_directory: Path) -> None:
        self.queries = load_queries(cache_directory, "tpcds")
        self.warehouse_url = (directory / "warehouse").as_uri()
        self._reference = connect_reference()
        catalog = create_catalog(self.warehouse_url)
        for path in _generate_tables(scale_factor, directory / "source", cache_directory):
            rows = pq.read_table(path)
            self._reference.from_arrow(rows).create(path.stem)
            file_count = max(math.ceil(rows.num_rows / MAX_ROWS_PER_FILE), MIN_FILE_COUNT)
            publish_table(write_rows(catalog, (NAMESPACE, path.stem), rows, file_count))

    def close(self) -> None:
        self._reference.close()

    def check_query(self, dsn: str, query_number: int) -> Failure | None:
        sql = self.queries[query_number]
        sql = _break_ties(sql, len(self._reference.sql(sql).columns))
        expected = fetch_expected_result(self._reference, sql)
        with connect_shoal(dsn, NAMESPACE) as connection:
            return check_query(connection, sql, expected, is_ordered=True)


def _break_ties(sql: str, column_count: int) -> str:
    """Append all output columns to the final `ORDER BY`, so that only one answer is right.

    Each TPC-DS query either ends with such a clause, or has none and returns one row.
    """
    if "ORDER BY" not in sql.upper():
        return sql
    positions = "".join(f", {position}" for position in range(1, column_count + 1))
    return _QUERY_END.sub(rf"{positions} \g<0>", sql, count=1)


def _generate_tables(
    scale_factor: float, output_directory: Path, cache_directory: Path
) -> list[Path]:
    quoted_directory = str(output_directory).replace("'", "''")
    sql = f"CALL dsdgen(sf = {scale_factor}); EXPORT DATABASE '{quoted_directory}' (FORMAT parquet)"
    run_with_extension(cache_directory, "tpcds", sql)
    return sorted(output_directory.glob("*.parquet"))
