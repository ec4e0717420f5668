"""Compares Shoal with Trino and DuckDB on the same cores, files and SQL. See docs/peers.md."""
