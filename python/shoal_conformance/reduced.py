"""Reads a JSON Lines file of reduced cases.

A line has `name`, `sql`, the `expected` rows as text, and `tables`. That maps a name to `columns`
(pairs of a name and a type), `rows`, and optionally the column `partition_by`.
"""

import json
from collections.abc import Iterator
from pathlib import Path

import duckdb

from shoal_conformance.cases import Case
from shoal_tpch.warehouse import create_catalog, publish_table


def record_cases(path: Path, warehouse: Path) -> Iterator[Case]:
    """Yield the cases of `path`, and write each one's Iceberg tables to its own namespace."""
    catalog = create_catalog(warehouse.as_uri())
    for line in map(json.loads, path.read_text().splitlines()):
        namespace = line["name"]
        catalog.create_namespace(namespace)
        for name, definition in line["tables"].items():
            with duckdb.connect() as database:
                columns = ", ".join(f'"{column}" {kind}' for column, kind in definition["columns"])
                database.execute(f"SET TimeZone = 'UTC'; CREATE TABLE {name} ({columns})")
                for row in definition["rows"]:
                    database.table(name).insert(row)
                rows = database.table(name).to_arrow_table()
            table = catalog.create_table((namespace, name), rows.schema)
            if column := definition.get("partition_by"):
                table.update_spec().add_identity(column).commit()
            table.append(rows)
            publish_table(table)
        *settings, sql = line["sql"].split("; ")
        settings.append(f"SET search_path = {namespace}")
        yield Case(path.stem, namespace, settings, sql, [line["expected"]])
