"""Row filters and masks see the declared type of a JSON column, as queries do."""

import json
from collections.abc import Iterator

import pyarrow as pa
import pytest
from psycopg.errors import InsufficientPrivilege
from pyiceberg.catalog.sql import SqlCatalog

from support.local_nodes import LocalNodes, connect_postgres, run_query

DOCUMENTS = ['{"ssn": "111", "level": 1}', '{"ssn": "222", "level": 10}']


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    directory = tmp_path_factory.mktemp("policy_json_columns")
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("hr", {"location": (directory / "hr").as_uri()})
    with LocalNodes(binary_directory, directory) as nodes:
        nodes.catalog_url = catalog.properties["uri"]
        nodes.write_users(root='admin = true, write_tables = ["*"]')
        with connect_postgres(nodes.start_node("--allow-writes"), "root") as connection:
            connection.execute("CREATE TABLE hr.staff (id int, b jsonb, j json, list jsonb[])")
            for row_id, document in enumerate(DOCUMENTS, 1):
                connection.execute(
                    f"INSERT INTO hr.staff VALUES ({row_id}, '{document}', '{document}',"
                    f" ARRAY['{document}'])"
                )
        invalid_row = pa.table({"id": pa.array([3], pa.int32()), "b": ["{secret"]})
        catalog.load_table("hr.staff").append(invalid_row)
        yield nodes


def apply_policies(nodes: LocalNodes, policies: dict[str, str]) -> dict:
    fields = ", ".join(f"{key} = {json.dumps(it)}" for key, it in policies.items())
    nodes.write_users(maria=f'tables = ["*"], {fields}', root="admin = true")
    return nodes.nodes[0]


@pytest.mark.parametrize(
    "row_filter",
    [
        "b -> 'level' < '5'",
        "list[1] -> 'level' < '5'",
        """b = '{"level":1.0,"ssn":"111"}'""",
        "to_jsonb(staff) -> 'j' ->> 'level' = '1'",
        "id IN (SELECT s.id FROM hr.staff s WHERE s.b -> 'level' < '5')",
        "id IN (SELECT s.id FROM (SELECT * FROM hr.staff x WHERE x.b -> 'level' < '5') s)",
        "NOT EXISTS (SELECT * FROM hr.staff s WHERE s.id < staff.id)",
    ],
)
def test_filter_hides_other_and_invalid_documents(nodes, row_filter):
    node = apply_policies(nodes, {'row_filters."hr.staff"': row_filter})
    sql = "SELECT id, (b - 'ssn')::text FROM hr.staff WHERE b ? 'level' OR id = 3"
    assert run_query(node, sql, "maria") == [(1, '{"level": 1}')]


@pytest.mark.parametrize("row_filters", [{}, {'row_filters."hr.staff"': "id > 0"}])
def test_mask_replaces_a_key(nodes, row_filters):
    masks = {
        'column_masks."hr.staff.b"': """b || '{"ssn":"***"}'::jsonb""",
        'column_masks."hr.staff.j"': "'***'",
        'column_masks."hr.staff.list"': "ARRAY[list[1] - 'ssn']",
    }
    node = apply_policies(nodes, row_filters | masks)
    assert run_query(node, "SELECT b, j, list[1] FROM hr.staff ORDER BY id", "maria") == [
        ('{"ssn": "***", "level": 1}', "***", '{"level": 1}'),
        ('{"ssn": "***", "level": 10}', "***", '{"level": 10}'),
        (None, "***", None),
    ]


def test_trino_dialect_reads_the_stored_text(nodes):
    node = apply_policies(nodes, {'row_filters."hr.staff"': "id <> 2"})
    with connect_postgres(node, "maria") as connection:
        connection.execute("SET shoal.dialect = 'trino'")
        rows = connection.execute("SELECT b || '.' FROM hr.staff ORDER BY id").fetchall()
    assert rows == [(f"{DOCUMENTS[0]}.",), ("{secret.",)]


@pytest.mark.xfail(strict=True, raises=InsufficientPrivilege, reason="an unread column can fail")
def test_policy_ignores_a_jsonb_column_that_it_does_not_read(nodes):
    row_filter = "id = 1 AND EXISTS (SELECT * FROM hr.staff s WHERE s.id = 2 LIMIT 1)"
    node = apply_policies(nodes, {'row_filters."hr.staff"': row_filter})
    assert run_query(node, "SELECT id FROM hr.staff", "maria") == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pattern sees normalised text")
def test_pattern_for_the_stored_text_hides_its_row(nodes):
    catalog = SqlCatalog("main", uri=nodes.catalog_url)
    nodes.write_users(root='admin = true, write_tables = ["*"]')
    with connect_postgres(nodes.nodes[0], "root") as connection:
        connection.execute("CREATE TABLE hr.notes (b jsonb)")
    catalog.load_table("hr.notes").append(pa.table({"b": ['{"secret":true}']}))
    node = apply_policies(nodes, {'row_filters."hr.notes"': """b NOT LIKE '%"secret":true%'"""})
    assert run_query(node, "SELECT count(*) FROM hr.notes", "maria") == [(0,)]
