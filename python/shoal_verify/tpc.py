"""The TPC-H and TPC-DS queries as cases whose answers come from DuckDB."""

import math
from collections.abc import Mapping
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

import shoal_tpcds
import shoal_tpch
from shoal_check.client import check_query, connect_reference
from shoal_check.compare import fetch_expected_result
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_verify.cases import Case

MIN_FILE_COUNT = 2
MAX_ROWS_PER_FILE = 100_000


def prepare_cases(
    benchmark: str, scale_factor: float, directory: Path, cache_directory: Path
) -> list[Case]:
    """Write the tables of `tpch` or `tpcds` to the warehouse `directory`, and return the cases."""
    source_directory = directory / f".{benchmark}"
    paths: Mapping[str, Path]
    if benchmark == "tpch":
        paths = shoal_tpch.generate_tables(scale_factor, source_directory)
    else:
        paths = shoal_tpcds.generate_tables(scale_factor, source_directory, cache_directory)
    catalog = create_catalog(directory.as_uri())
    cases = []
    with connect_reference() as reference:
        for name, path in paths.items():
            rows = pq.read_table(path)
            path.unlink()
            reference.from_arrow(rows).create(name)
            file_count = max(math.ceil(rows.num_rows / MAX_ROWS_PER_FILE), MIN_FILE_COUNT)
            publish_table(write_rows(catalog, (benchmark, name), rows, file_count))
        for number, sql in sorted(shoal_tpch.load_queries(cache_directory, benchmark).items()):
            if benchmark == "tpcds":
                sql = shoal_tpcds.break_ties(sql, len(reference.sql(sql).columns))
            expected = fetch_expected_result(reference, sql)
            check = partial(check_query, expected=expected, is_ordered=True)
            settings = (f"SET search_path = {benchmark}",)
            cases.append(Case(f"{benchmark} {number}", sql, settings, check))
    return cases
