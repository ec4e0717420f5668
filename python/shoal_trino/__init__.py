"""Compares Shoal's Trino dialect with a Trino server, both through Trino's Python client."""
