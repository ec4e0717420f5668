"""The 99 TPC-DS queries, whose answers on Shoal are compared with DuckDB's."""

from shoal_tpcds.suite import NAMESPACE, Suite

__all__ = ["NAMESPACE", "Suite"]
