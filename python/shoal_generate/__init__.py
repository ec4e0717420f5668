"""Seeded random tables and queries, whose answers on Shoal are compared with DuckDB's."""

from shoal_generate.queries import Query, generate_query
from shoal_generate.runner import Runner, write_warehouse

__all__ = ["Query", "Runner", "generate_query", "write_warehouse"]
