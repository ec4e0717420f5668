"""Rewrites an aggregate query to read each distinct row once, with its number of copies.

In a lake with aliases, a dashboard reads billions of rows that are copies of a few million. The
rewrite is on DuckDB's own syntax tree, and covers only shapes for which it is exact: one level of
aggregation over inner joins, in which one table has copies. Other queries run on all the copies.
"""

import json
from collections.abc import Collection
from typing import Any

import duckdb

Node = dict[str, Any]

WEIGHTED_SUFFIX = "_weighted"
_WEIGHT_OF_VALUES = "sum(CASE WHEN argument IS NOT NULL THEN copy_count END)"
_WEIGHTED_AGGREGATES = {
    "count_star": "coalesce(sum(copy_count), 0)",
    "count": f"coalesce({_WEIGHT_OF_VALUES}, 0)",
    "sum": "sum(argument * copy_count)",
    "avg": f"sum(argument * copy_count) / {_WEIGHT_OF_VALUES}",
}
_DUPLICATE_INSENSITIVE_AGGREGATES = {"min", "max"}


class _UnsupportedShapeError(Exception):
    pass


class WeightRewriter:
    """Replaces one of `tables` with its view that has a `copy_count` column."""

    def __init__(self, connection: duckdb.DuckDBPyConnection, tables: Collection[str]) -> None:
        self._tables = tables
        rows = connection.execute(
            "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'"
        )
        self._aggregate_names = {name for (name,) in rows.fetchall()}
        self._templates = {
            name: _parse_sql(connection, f"SELECT {text}")["statements"][0]["node"]["select_list"][
                0
            ]
            for name, text in _WEIGHTED_AGGREGATES.items()
        }

    def rewrite_query(self, connection: duckdb.DuckDBPyConnection, sql: str) -> str:
        """Return an equivalent query: `sql` itself unless it has a supported shape."""
        tree = _parse_sql(connection, sql)
        if tree["error"]:
            return sql
        aggregates: list[Node] = []
        tables: list[Node] = []
        try:
            tree = self._rewrite_node(tree, aggregates, tables)
        except _UnsupportedShapeError:
            return sql
        if not aggregates or len(tables) != 1:
            return sql
        return _call_function(connection, "json_deserialize_sql", json.dumps(tree))

    def _rewrite_node(self, node: Any, aggregates: list[Node], tables: list[Node]) -> Any:
        """Return a rewritten copy, and collect the aggregates and the tables that have copies."""
        if isinstance(node, list):
            return [self._rewrite_node(item, aggregates, tables) for item in node]
        if not isinstance(node, dict):
            return node
        if (
            node.get("class") in ("SUBQUERY", "WINDOW", "STAR")
            or node.get("join_type", "INNER") != "INNER"
            or node.get("ref_type", "REGULAR") != "REGULAR"
            or node.get("type") in ("SUBQUERY", "SET_OPERATION_NODE", "CTE_NODE")
            or node.get("cte_map", {}).get("map")
        ):
            raise _UnsupportedShapeError
        node = {key: self._rewrite_node(value, aggregates, tables) for key, value in node.items()}
        if node.get("type") == "BASE_TABLE":
            name = node["table_name"]
            if f"{node['schema_name']}.{name}" in self._tables:
                tables.append(node)
                return _rename_table(node, name)
        elif node.get("class") == "FUNCTION" and node["function_name"] in self._aggregate_names:
            aggregates.append(node)
            return self._rewrite_aggregate(node)
        return node

    def _rewrite_aggregate(self, call: Node) -> Node:
        name = call["function_name"]
        if call["distinct"] or name in _DUPLICATE_INSENSITIVE_AGGREGATES:
            return call
        if name not in self._templates:
            raise _UnsupportedShapeError
        return {**_fill_template(self._templates[name], call), "alias": call["alias"]}


def _rename_table(table: Node, name: str) -> Node:
    view = name + WEIGHTED_SUFFIX
    path = {"path": [table["schema_name"], view]}
    return {**table, "table_name": view, "qualified_name": path, "alias": table["alias"] or name}


def _fill_template(node: Any, call: Node) -> Any:
    """Return a copy of `node` with the argument and the FILTER clause of `call`."""
    if isinstance(node, list):
        return [_fill_template(item, call) for item in node]
    if not isinstance(node, dict):
        return node
    if node.get("column_names") == ["argument"]:
        return call["arguments"][0]["expression"]
    node = {key: _fill_template(value, call) for key, value in node.items()}
    return {**node, "filter": call["filter"]} if node.get("function_name") == "sum" else node


def _parse_sql(connection: duckdb.DuckDBPyConnection, sql: str) -> Any:
    return json.loads(_call_function(connection, "json_serialize_sql", sql))


def _call_function(connection: duckdb.DuckDBPyConnection, name: str, argument: str) -> str:
    [(result,)] = connection.execute(f"SELECT {name}($1::VARCHAR)", [argument]).fetchall()
    return str(result)
