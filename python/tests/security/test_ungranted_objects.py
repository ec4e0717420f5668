"""Catalog functions and `DESCRIBE` tell a missing grant from a missing table, as queries do."""

import psycopg
import pytest

from support.local_nodes import LocalNodes, run_query


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("cluster")) as nodes:
        for name in ["db.t", "hr.staff"]:
            nodes.write_table(name, {"n": [1]})
        nodes.write_users(analyst='tables = ["db.*"]')
        yield nodes.start_node()


@pytest.mark.parametrize(
    ("table", "expected_code"),
    [
        ("hr.staff", "42501"),
        ("hr.absent", "42501"),
        ("shoal.hr.staff", "42501"),
        ("db.absent", "42P01"),
        ("pg_catalog.absent", "42P01"),
        ("staff", "42P01"),
    ],
)
def test_description_of_an_ungranted_table_is_denied(node, table, expected_code):
    with pytest.raises(psycopg.Error) as error:
        run_query(node, f"DESCRIBE {table}")
    assert error.value.sqlstate == expected_code


def test_only_granted_schemas_are_usable(node):
    names = ["hr", "db", "system", "pg_catalog", "information_schema", "public"]
    calls = ", ".join(f"has_schema_privilege('{name}', 'usage')" for name in names)
    assert run_query(node, f"SELECT {calls}") == [(False, True, True, True, True, True)]
    sql = "SELECT bool_and(has_schema_privilege(current_user, oid, 'usage')) FROM pg_namespace"
    assert run_query(node, sql) == [(True,)]
