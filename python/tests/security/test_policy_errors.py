"""A policy's own expressions raise no error for a row, and their failure shows no row."""

from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from support.local_nodes import LocalNodes, call_api, make_distinct, run_query, submit_query

# The policies fail on the second row of each table.
TABLES = {
    "staff": pa.table(
        {
            "tenant": [1, 2],
            "salary": [101, 987654321],
            "code": ["1", "secret"],
            "bonus": [Decimal("1.50"), Decimal("98765.43")],
        }
    ),
    "members": pa.table(
        {"id": [1, 2, 2], "code": ["1", "secret", "2"], "pattern": ["1", "(", "("]}
    ),
}
FIRST_ROW_FILTERS = [
    "salary::numeric(6, 2) < 500",
    "bonus::numeric(3, 2) < 5",
    "bonus / (2 - tenant) > 1",
    "bonus < (SELECT id + 1 FROM members WHERE id = staff.tenant)",
    "chr(salary::int) = 'e'",
    "salary * 9223372036854775 > 0",
    "1 / (tenant - 2) < 0",
    "length(repeat('abcdefgh', salary::int)) > 0",
    "coalesce(salary::smallint, 0) >= 0",
    "tenant = 1 OR code::int IS NULL",
    "CASE WHEN salary > 500 THEN 1 / 0 = 1 ELSE true END",
    "'1' ~ CASE tenant WHEN 1 THEN code ELSE '(' || code END",
    "tenant IN (SELECT code::bigint FROM hr.staff)",
    "tenant IN (SELECT code::int FROM hr.staff)",
    "tenant::numeric(20, 1) IN (SELECT code::int FROM hr.staff)",
    "tenant::float8 IN (SELECT code::real FROM hr.staff)",
    "tenant = ANY (SELECT code::smallint FROM hr.staff UNION SELECT 7::bigint)",
    "tenant IN (SELECT n + 0 FROM (SELECT code::int AS n FROM hr.staff) s)",
    "tenant IN (SELECT DISTINCT code::bigint FROM hr.staff)",
    "tenant IN (SELECT code::bigint FROM hr.staff UNION SELECT 7)",
    "tenant IN (SELECT id FROM members WHERE '1' ~ pattern)",
    "tenant IN (SELECT m.id FROM members m JOIN staff s ON s.code::int = m.id)",
    "tenant <= ANY (SELECT code::bigint FROM hr.staff)",
    "(tenant, code::int) IN (SELECT id, id FROM members)",
    "code::int NOT IN (SELECT id FROM members WHERE id > 1)",
    "EXISTS (SELECT FROM members WHERE id = staff.code::int)",
    "tenant = (SELECT id FROM members WHERE id = staff.tenant)",
    "tenant = (SELECT code::int FROM members WHERE id::smallint = 1)",
    "tenant = coalesce((SELECT id FROM members WHERE id = staff.tenant), tenant)",
    "tenant < (SELECT max(id) FROM members WHERE id < 1 + 2)",
    "tenant = 1 OR tenant = (SELECT id FROM members)",
    "NOT EXISTS (SELECT FROM members m WHERE id = staff.tenant AND TRY_CAST(m.code AS int) = 2)",
    "tenant IN (SELECT min(m.id) OVER (ORDER BY m.id) FROM members m)",
    "tenant IN (SELECT min(m.id) OVER (ROWS UNBOUNDED PRECEDING EXCLUDE NO OTHERS) FROM members m"
    " WHERE m.id = 1)",
    "tenant IN (SELECT s.id FROM (SELECT m.id, row_number() OVER (ORDER BY m.id) AS n"
    " FROM members m) s WHERE s.n = 1)",
    "tenant NOT IN (SELECT s.id FROM (SELECT m.id, rank() OVER (ORDER BY m.id) AS n"
    " FROM members m) s WHERE s.n > 1)",
]
# NULL in place of the error would show the second row.
REFUSED_FILTERS = [
    "tenant IN (SELECT row_number() OVER (ORDER BY m.code::int) FROM members m)",
    "tenant IN (SELECT sum(m.id) OVER () FROM members m)",
    "NOT EXISTS (SELECT FROM members WHERE id = staff.code::int)",
    "tenant NOT IN (SELECT id FROM members WHERE members.code::int = 1)",
    "tenant > ALL (SELECT id FROM members WHERE members.code::int = 1)",
    "(code::int IN (SELECT id FROM members)) IS NOT TRUE",
    "tenant > (SELECT count(code::int) - 1 FROM members)",
    "tenant = coalesce((SELECT code::int FROM staff s WHERE s.tenant = staff.tenant), tenant)",
    "tenant IN (SELECT coalesce(n, 2) FROM (SELECT code::int AS n FROM hr.staff) s)",
    "tenant IN (SELECT id FROM members EXCEPT SELECT code::int FROM staff)",
    "tenant IN (SELECT id FROM (SELECT id, code::int AS n FROM members) m WHERE n IS NULL)",
]


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    directory = tmp_path_factory.mktemp("policy_errors")
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("hr")
    for name, rows in TABLES.items():
        catalog.create_table(("hr", name), rows.schema).append(rows)
    days = [pa.table({"at": [datetime(2026, 1, it, 12)] * 1000}) for it in range(1, 5)]
    shifts = catalog.create_table("hr.shifts", days[0].schema)
    for rows in days:
        shifts.append(rows)
    with LocalNodes(binary_directory, directory) as nodes:
        nodes.catalog_url = catalog.properties["uri"]
        nodes.write_users(root="admin = true")
        nodes.start_node()
        yield nodes


def apply_policy(nodes: LocalNodes, key: str, expression: str) -> dict:
    """Give the user `maria` this policy, and return the node."""
    nodes.write_users(maria=f'tables = ["*"], {key} = "{expression}"', root="admin = true")
    return nodes.nodes[0]


@pytest.mark.parametrize("row_filter", FIRST_ROW_FILTERS)
def test_row_on_which_a_filter_fails_is_hidden(nodes, row_filter):
    node = apply_policy(nodes, 'row_filters."hr.staff"', row_filter)
    for condition, expected in {"true": [(1,)], "tenant = 1": [(1,)], "salary > 500": []}.items():
        sql = f"SELECT tenant FROM hr.staff WHERE {condition}"
        assert run_query(node, sql, "maria") == expected


@pytest.mark.parametrize("row_filter", REFUSED_FILTERS)
def test_filter_whose_failure_could_show_a_row_is_refused(nodes, row_filter):
    node = apply_policy(nodes, 'row_filters."hr.staff"', row_filter)
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="can fail on a row"):
        run_query(node, "TABLE hr.staff", "maria")


@pytest.mark.parametrize(
    "mask",
    [
        "length(chr(salary::int))",
        "(SELECT code::int FROM staff s WHERE s.tenant = staff.tenant)",
        "(SELECT id FROM members WHERE id = staff.tenant)",
    ],
)
def test_mask_that_fails_on_a_row_is_null(nodes, mask):
    node = apply_policy(nodes, 'column_masks."hr.staff.salary"', mask)
    sql = "SELECT salary FROM hr.staff ORDER BY tenant"
    assert run_query(node, sql, "maria") == [(1,), (None,)]


@pytest.mark.parametrize(
    "row_filter", ["date_trunc('day', at) = '2026-01-02'", "at::date = '2026-01-02'"]
)
def test_filter_that_can_fail_still_prunes_files(nodes, row_filter):
    def measure_input_bytes(condition: str) -> int:
        node = apply_policy(nodes, 'row_filters."hr.shifts"', condition)
        sql = make_distinct("SELECT count(DISTINCT at) FROM hr.shifts")
        query_id = submit_query(node, sql, "maria")
        assert call_api(node, f"/v1/queries/{query_id}/result", "maria").ok
        sql = f"SELECT input_bytes FROM system.queries WHERE query_id = '{query_id}'"
        return run_query(node, sql, "root")[0][0]

    assert 0 < 2 * measure_input_bytes(row_filter) < measure_input_bytes("true")
