"""Unmodified clients against one cluster, with PostgreSQL as the reference."""
