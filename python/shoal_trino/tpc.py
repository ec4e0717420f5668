"""The TPC-H and TPC-DS queries, with the changes that make them valid in Trino."""

import re
from pathlib import Path

import pyarrow.parquet as pq

import shoal_tpcds
import shoal_tpch
from shoal_tpch.warehouse import create_catalog, publish_table, write_rows
from shoal_trino.answers import Case

SCALE_FACTOR = 0.1
FILE_COUNT = 2
# Pairs of a pattern that Trino refuses and its replacement.
REWRITES = [
    (r"(?<!date )(?<!cast\()(?<!cast \()'\d{4}-\d\d?-\d\d?'", r"DATE \g<0>"),
    (r"d_date \+ 5", "d_date + INTERVAL '5' DAY"),
    (r"GROUP BY\s+supplier_no", "GROUP BY l_suppkey"),
    (r"WHEN grouping\(\w+\)\+grouping\(\w+\) = 0", "WHEN lochierarchy = 0"),
    # It would select among ties.
    (r"(LIMIT\s+\d+\s*)?;\s*$", ""),
]


def write_tables(benchmark: str, directory: Path) -> None:
    """Write the tables of `tpch` or `tpcds` to the warehouse `directory`."""
    source_directory = directory / f".{benchmark}"
    if benchmark == "tpch":
        paths = shoal_tpch.generate_tables(SCALE_FACTOR, source_directory)
    else:
        paths = shoal_tpcds.generate_tables(SCALE_FACTOR, source_directory, directory)
    catalog = create_catalog(directory.as_uri())
    for name, path in paths.items():
        publish_table(write_rows(catalog, (benchmark, name), pq.read_table(path), FILE_COUNT))
        path.unlink()


def list_cases(benchmark: str, directory: Path) -> list[Case]:
    texts = [sql for _, sql in sorted(shoal_tpch.load_queries(directory, benchmark).items())]
    for pattern, replacement in REWRITES:
        texts = [re.sub(pattern, replacement, sql, flags=re.IGNORECASE) for sql in texts]
    return [Case(sql, benchmark, is_ordered=False) for sql in texts]
