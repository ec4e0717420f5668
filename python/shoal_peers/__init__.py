"""Compares Shoal with Trino and DuckDB on the same cores, files and SQL.

See docs/contributing/peers.md.
"""
