"""TPC-H data and query texts from third-party packages, written as Iceberg by pyiceberg."""

from shoal_tpch.extension import load_queries
from shoal_tpch.warehouse import (
    NAMESPACE,
    commit_deletes,
    generate_tables,
    publish_table,
    write_table,
)

__all__ = [
    "NAMESPACE",
    "commit_deletes",
    "generate_tables",
    "load_queries",
    "publish_table",
    "write_table",
]
