"""Compares Shoal with PostgreSQL on query files that are kept outside the project."""
