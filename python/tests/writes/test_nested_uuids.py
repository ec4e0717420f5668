"""A field of a computed row keeps its type: `uuid`, or binary for `fixed(16)`."""

import json
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.catalog_servers import run_sqlite
from support.trino_client import connect_trino, fetch_rows
from support.writable_clusters import run_writable_cluster

VALUE = UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
ROW_TYPE = "row(id uuid, quantity integer)"
ROW_QUERIES = [
    "SELECT item AS r FROM {table}",
    "SELECT items[1] AS r FROM {table}",
    "SELECT named['k'] AS r FROM {table}",
    "SELECT coalesce(item, items[1]) AS r FROM {table}",
    "SELECT if(item.quantity = 1, items[1], item) AS r FROM {table}",
    "SELECT item AS r FROM {table} UNION SELECT items[1] FROM {table}",
    "SELECT transform(items, x -> x)[1] AS r FROM {table}",
    "SELECT r FROM {table}, UNNEST(ARRAY[ROW(item)]) AS v(r)",
    "SELECT (items || item)[2] AS r FROM {table} WHERE item = items[1] AND contains(items, item)",
    "SELECT map_values(named)[1] AS r FROM {table} WHERE item IN (SELECT items[1] FROM {table})",
    "SELECT array_agg(items[1])[1] AS r FROM {table}",
]


@pytest.fixture(scope="module")
def cluster(binary_directory, stand_in, tmp_path_factory):
    """`db.uuids` has `uuid` fields. The directory `lake.db.bytes` has `fixed(16)` fields."""
    directory = tmp_path_factory.mktemp("uuids")
    row_type = pa.struct({"id": pa.binary(16), "quantity": pa.int32()})
    row = {"id": VALUE.bytes, "quantity": 1}
    columns = {
        "item": pa.array([row], row_type),
        "items": pa.array([[row]], pa.list_(row_type)),
        "named": pa.array([[("k", row)]], pa.map_(pa.string(), row_type)),
    }
    (table_directory := directory / "lake/db/bytes").mkdir(parents=True)
    pq.write_table(pa.table(columns), table_directory / "0.parquet")
    argument = f"--catalog=lake={(directory / 'lake').as_uri()}"
    with (
        run_sqlite(stand_in, directory) as server,
        run_writable_cluster(binary_directory, directory, server, argument) as cluster,
    ):
        run_trino(
            cluster,
            "CREATE TABLE db.uuids AS SELECT x AS item, ARRAY[x] AS items, "
            "MAP(ARRAY['k'], ARRAY[x]) AS named "
            f"FROM (SELECT CAST(ROW(UUID '{VALUE}', 1) AS {ROW_TYPE}) AS x)",
        )
        yield cluster


def run_trino(cluster, sql):
    with connect_trino(cluster.nodes[0]) as connection:
        return fetch_rows(connection, sql)


@pytest.mark.parametrize(
    "query", [*ROW_QUERIES, f"SELECT CAST(ROW(item.id, 1) AS {ROW_TYPE}) AS r FROM {{table}}"]
)
def test_uuid_field_stays_uuid(cluster, query):
    rows = query.format(table="db.uuids")
    sql = f"SELECT r.id, CAST(r.id AS varchar) FROM ({rows}) WHERE r.id = UUID '{VALUE}'"
    assert run_trino(cluster, sql) == [[VALUE, str(VALUE)]]


@pytest.mark.parametrize("query", ROW_QUERIES)
def test_fixed_field_stays_binary(cluster, query):
    rows = query.format(table="lake.db.bytes")
    assert run_trino(cluster, f"SELECT r.id FROM ({rows})") == [[VALUE.bytes]]


def test_created_table_stores_uuid(cluster):
    run_trino(
        cluster, "CREATE TABLE db.copied AS SELECT items[1].id AS id, items[1] AS r FROM db.uuids"
    )
    assert run_trino(cluster, "SELECT id, r.id FROM db.copied") == [[VALUE, VALUE]]


@pytest.mark.parametrize("template", ["{row}", "ARRAY[named_struct('id', NULL), {row}]"])
def test_named_struct_sends_uuid_as_text(connection, template):
    sql = "SELECT " + template.format(row=f"named_struct('id', '{VALUE}'::uuid)")
    assert str(VALUE) in json.dumps(connection.execute(sql).fetchone()[0])
