"""Seeded random tables, and queries on them that have exactly one right answer."""

from shoal_generate.dashboards import INEXACT_PREFIX
from shoal_generate.decisions import list_simplifications
from shoal_generate.queries import Query, generate_query, generate_views
from shoal_generate.tables import STRUCT_DEFINITION, TABLES, Type, generate_rows

__all__ = [
    "INEXACT_PREFIX",
    "STRUCT_DEFINITION",
    "TABLES",
    "Query",
    "Type",
    "generate_query",
    "generate_rows",
    "generate_views",
    "list_simplifications",
]
