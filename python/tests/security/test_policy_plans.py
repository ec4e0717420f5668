"""Plans from rounded statistics give the answers of a table that has only the visible rows."""

from collections import Counter
from contextlib import ExitStack
from itertools import product

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from shoal_tpch.warehouse import commit_deletes, write_rows
from support.local_nodes import LocalNodes, connect_postgres

ROW_COUNT = 3300
# A join prunes files only in a table with at least 32.
FILE_COUNT = 33
DELETED_IDS = [0, 1, 3, 1500, 3298]
# The filter of each user, and their tenant. Tenant 9 has no rows, so its filter prunes all files.
USERS = {
    "first": ("tenant = user_attribute('tenant')::bigint", 0),
    "second": ("tenant = user_attribute('tenant')::bigint", 1),
    "absent": ("tenant = user_attribute('tenant')::bigint", 9),
    "subquery": ("tenant IN (SELECT key FROM shared.keys WHERE key = 1)", 1),
}
# With the last bound, a query's own condition prunes all files.
BOUNDS = [150, 3150, 9000]
QUERIES = [
    "SELECT count(*), min(id), max(id), count(parent) FROM orders",
    "SELECT count(*), min(id), max(id), sum(id) FROM orders WHERE id > {x}",
    "SELECT count(*) FROM (SELECT FROM orders WHERE id > {x} LIMIT 700) o",
    "SELECT count(*) FROM (SELECT FROM orders LIMIT {x} OFFSET 3) o",
    "SELECT id FROM orders WHERE id < {x} ORDER BY id DESC LIMIT 3",
    "SELECT day, count(*), count(DISTINCT parent) FROM orders WHERE id > {x} GROUP BY ROLLUP (1)",
    "SELECT count(*), sum(a.id), sum(b.id) FROM orders a JOIN orders b ON a.day % 2 = b.day % 2 "
    "WHERE a.id < 120 AND b.id > {x}",
    "SELECT count(a.id), count(b.id) FROM (SELECT * FROM orders WHERE id < {x}) a "
    "FULL JOIN (SELECT * FROM orders WHERE id > {x}) b ON a.id = b.parent",
    "SELECT a.id, b.id FROM orders a JOIN orders b ON a.parent = b.id WHERE b.id < {x} "
    "ORDER BY a.id DESC LIMIT 4",
    "SELECT count(*), sum(id) FROM (SELECT id FROM orders WHERE id > {x} UNION ALL "
    "SELECT id FROM orders WHERE id < 200 UNION ALL SELECT id FROM orders WHERE id > {x}) o",
    "SELECT count(*) FROM orders WHERE id NOT IN (SELECT parent FROM orders WHERE id > {x})",
    "SELECT id FROM orders WHERE id = (SELECT max(id) FROM orders WHERE id < {x})",
    "SELECT key, count(id) FROM shared.keys LEFT JOIN orders ON key = day AND id > {x} GROUP BY 1",
    "SELECT count(*), sum(id) FROM orders JOIN (VALUES ({x}), ({x} + 1)) v(id) USING (id)",
    "WITH o AS MATERIALIZED (SELECT * FROM orders WHERE id > {x}) "
    "SELECT count(*) FROM o a JOIN o b USING (parent)",
    "WITH RECURSIVE r(id) AS (SELECT max(id) FROM orders WHERE id < {x} UNION ALL "
    "SELECT parent FROM orders JOIN r USING (id) WHERE id > 3100) SELECT * FROM r",
    "SELECT id FROM (SELECT id, rank() OVER (PARTITION BY day ORDER BY id DESC) AS n FROM orders "
    "WHERE id > {x}) o WHERE n = 1",
    "SELECT count(*), sum(id), min(day) FROM partitioned WHERE day > {x} / 100",
    "SELECT day, count(*) FROM partitioned WHERE day = {x} / 100 GROUP BY 1",
    "SELECT count(*) FROM orders o JOIN partitioned p ON o.parent = p.id WHERE p.id > {x}",
]


def create_rows(ids: range) -> pa.Table:
    return pa.table(
        {
            "id": ids,
            "tenant": [it % 3 for it in ids],
            "day": [it // 100 for it in ids],
            "parent": [it - 30 if it % 50 else None for it in ids],
        }
    )


def select_tenant_rows(rows: pa.Table, tenant: int) -> pa.Table:
    return rows.filter((pc.field("tenant") == tenant) & ~pc.field("id").isin(DELETED_IDS))


def write_tables(catalog: SqlCatalog) -> None:
    rows = create_rows(range(ROW_COUNT))
    write_rows(catalog, ("shared", "keys"), pa.table({"key": range(40)}), 1)
    for name, append_count, column in [("orders", FILE_COUNT, None), ("partitioned", 1, "day")]:
        table = write_rows(catalog, ("shared", name), rows, append_count, None, column)
        if column:
            table.delete(f"id IN {tuple(DELETED_IDS)}")
        else:
            commit_deletes(table, pa.table({"id": DELETED_IDS}), [1])
        for tenant in {it for _, it in USERS.values()}:
            write_rows(catalog, (f"tenant{tenant}", name), select_tenant_rows(rows, tenant), 1)


def append_rows(catalog: SqlCatalog) -> None:
    rows = create_rows(range(ROW_COUNT, ROW_COUNT + 100))
    catalog.load_table("shared.orders").append(rows)
    for tenant in [0, 1]:
        catalog.load_table(f"tenant{tenant}.orders").append(select_tenant_rows(rows, tenant))


def format_permissions(row_filter: str, tenant: int) -> str:
    filters = [f'row_filters."shared.{it}" = "{row_filter}"' for it in ["orders", "partitioned"]]
    return ", ".join(['tables = ["shared.*"]', f'attributes.tenant = "{tenant}"', *filters])


@pytest.mark.parametrize(
    "switches", ["", "force-incremental", "check-claims,shuffle-joins,force-skew"]
)
def test_answers_equal_those_on_the_visible_rows(binary_directory, tmp_path, monkeypatch, switches):
    monkeypatch.setenv("SHOAL_TEST_SWITCH", f"no-query-sharing,{switches}".strip(","))
    catalog = SqlCatalog("main", uri=f"sqlite:///{tmp_path}/sqlite", warehouse=tmp_path.as_uri())
    write_tables(catalog)
    with LocalNodes(binary_directory, tmp_path) as nodes, ExitStack() as stack:
        nodes.catalog_url = catalog.properties["uri"]
        users = {user: format_permissions(*it) for user, it in USERS.items()}
        nodes.write_users(root="admin = true", **users)
        node, _ = nodes.start_node(), nodes.start_node()
        nodes.wait_for_members()
        connections = {
            user: stack.enter_context(connect_postgres(node, user)) for user in ["root", *USERS]
        }

        def read_rows(user: str, namespace: str, sql: str) -> Counter:
            connections[user].execute(f"SET search_path = {namespace}")
            return Counter(connections[user].execute(sql).fetchall())

        for bound in BOUNDS:
            if bound == BOUNDS[1]:
                append_rows(catalog)
            for template, (user, (_, tenant)) in product(QUERIES, USERS.items()):
                sql = template.format(x=bound)
                expected = read_rows("root", f"tenant{tenant}", sql)
                assert read_rows(user, "shared", sql) == expected, (user, sql)
