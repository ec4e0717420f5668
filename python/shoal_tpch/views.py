"""Writes Iceberg views, which pyiceberg's SQL catalog cannot."""

import json
from typing import Any
from uuid import uuid4

from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io import load_file_io
from sqlalchemy import text


def create_view_metadata(
    namespace: str,
    sql_by_dialect: dict[str, str],
    columns: dict[str, object],
    properties: dict[str, str] | None = None,
) -> dict[str, Any]:
    """Return a metadata document. `columns` maps names to Iceberg types."""
    fields = [
        {"id": field_id, "name": name, "required": False, "type": iceberg_type}
        for field_id, (name, iceberg_type) in enumerate(columns.items(), 1)
    ]
    version = {
        "version-id": 2,
        "schema-id": 0,
        "timestamp-ms": 0,
        "summary": {},
        "default-catalog": "iceberg",
        "default-namespace": [namespace],
        "representations": [
            {"type": "sql", "dialect": dialect, "sql": sql}
            for dialect, sql in sql_by_dialect.items()
        ],
    }
    return {
        "view-uuid": str(uuid4()),
        "format-version": 1,
        "location": "s3://unread/view",
        "schemas": [{"schema-id": 0, "type": "struct", "fields": fields}],
        "current-version-id": 2,
        "versions": [version | {"version-id": 1, "representations": []}, version],
        "version-log": [{"timestamp-ms": 0, "version-id": 2}],
        "properties": properties or {},
    }


def register_view(catalog: SqlCatalog, namespace: str, name: str, metadata: dict[str, Any]) -> None:
    """Create or replace a view, as Iceberg's `JdbcCatalog` does."""
    url = f"{catalog.properties['warehouse']}/views/{uuid4()}.metadata.json"
    with load_file_io(catalog.properties, url).new_output(url).create() as output:
        output.write(json.dumps(metadata).encode())
    sql = """INSERT INTO iceberg_tables
             (catalog_name, table_namespace, table_name, metadata_location, iceberg_type)
             VALUES (:catalog, :namespace, :name, :url, 'VIEW')
             ON CONFLICT (catalog_name, table_namespace, table_name)
             DO UPDATE SET metadata_location = :url"""
    parameters = {"catalog": catalog.name, "namespace": namespace, "name": name, "url": url}
    with catalog.engine.begin() as connection:
        connection.execute(text(sql), parameters)
