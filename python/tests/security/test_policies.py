"""Row filters and column masks: a tenant's answers equal those on a table of only their rows."""

import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from datetime import datetime, timedelta
from itertools import product

import psycopg
import pyarrow as pa
import pytest
import trino
from pyiceberg.catalog.sql import SqlCatalog

from shoal_tpch.views import create_view_metadata, register_view
from support.local_nodes import (
    PASSWORD,
    LocalNodes,
    call_api,
    connect_postgres,
    run_query,
    submit_query,
)
from support.nodes import get_metric
from support.trino_client import connect_trino, fetch_rows

TENANTS = [1, 2]
# Tenant 3 alone has the values on which the queries fail.
ORDERS = pa.Table.from_pylist(
    [
        {
            "id": index,
            "tenant": index % 3 + 1,
            "quantity": 0 if index % 3 == 2 else index % 5 + 1,
            "code": "secret" if index % 3 == 2 else str(index % 7),
            "price": index * 10,
        }
        for index in range(300)
    ]
)
CONFIG = f"""
[groups.portal]
tables = ["sales.orders", "sales.recent", "sales.codes"]
row_filters."sales.orders" = "tenant = user_attribute('tenant')::bigint -- own rows"
column_masks."sales.orders.price" = "price / 100 * 100"
[groups.everything]
tables = ["*"]
admin = false
[groups.hidden_prices]
column_masks."sales.orders.price" = "-1"
[users]
root = {{ password = "{PASSWORD}", admin = true }}
tenant1 = {{ password = "{PASSWORD}", groups = ["portal"], attributes.tenant = "1" }}
tenant2 = {{ password = "{PASSWORD}", groups = ["everything", "portal"], attributes.tenant = "2" }}
unattributed = {{ password = "{PASSWORD}", groups = ["portal"] }}
[users.two_masks]
password = "{PASSWORD}"
groups = ["portal", "hidden_prices"]
attributes.tenant = "1"
"""
QUERIES = [
    "SELECT count(*), min(id), max(id), max(price), max(code) FROM {0}",
    "SELECT * FROM {0} ORDER BY id DESC LIMIT 3",
    "SELECT count(*) FROM {0} WHERE price = 1230 OR price = 1240",
    "SELECT count(*) FROM {0} WHERE tenant = 3 OR id < 0",
    "SELECT sum(60 / quantity) FROM {0} WHERE 60 / quantity > 12 AND id > 5",
    "SELECT count(*) FROM {0} WHERE code::int = 3 AND id = 2",
    "SELECT count(*) FROM {0} WHERE 1 / (quantity - 1) = 1",
    "SELECT count(*) FROM {0} WHERE CASE WHEN code = 'secret' THEN id / 0 ELSE 1 END = 1",
    "SELECT code::int, count(DISTINCT 60 / quantity) FROM {0} GROUP BY 1 HAVING code::int > 2",
    "SELECT count(*) FROM {0} o JOIN sales.codes c ON o.code::int = c.number WHERE c.number = 3",
    "SELECT count(*) FROM {0} o JOIN sales.codes c ON o.code = c.name WHERE c.name::int = 3",
    "SELECT count(*) FROM sales.codes WHERE number IN (SELECT 60 / quantity FROM {0})",
    "SELECT count(*) FROM sales.codes c WHERE EXISTS (SELECT FROM {0} WHERE code::int = c.number)",
    "SELECT count(*) FROM {0} a JOIN {0} b ON a.id / a.quantity = b.id WHERE b.code::int < 4",
    "SELECT count(*) FROM (SELECT code FROM {0} UNION ALL SELECT '1') u WHERE code::int = 1",
    "SELECT id FROM {0} ORDER BY 60 / quantity, code::int, id LIMIT 2",
    "SELECT to_json(o)::text FROM {0} o WHERE id < 3",
    "WITH orders AS (SELECT 3 AS tenant) SELECT count(*) FROM {0}",
]
# Tenant 3 has the greatest ID and price. Only the second query prunes all files.
THRESHOLD_QUERIES = [
    f"SELECT max(code) FROM sales.orders WHERE id > {it} AND price > {it * 10}" for it in [298, 299]
]


@pytest.fixture(scope="module")
def catalog(tmp_path_factory) -> SqlCatalog:
    directory = tmp_path_factory.mktemp("policies")
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("sales")
    orders = catalog.create_table("sales.orders", ORDERS.schema)
    for start in range(0, len(ORDERS), 100):
        orders.append(ORDERS.slice(start, 100))
    tables = {"codes": pa.table({"number": range(7), "name": list("0123456")})}
    tables["members"] = pa.table({"name": ["member"], "tenant": [2]})
    for tenant in TENANTS:
        rows = [it for it in ORDERS.to_pylist() if it["tenant"] == tenant]
        masked = [it | {"price": it["price"] // 100 * 100} for it in rows]
        tables[f"expected{tenant}"] = pa.Table.from_pylist(masked)
    for name, rows in tables.items():
        catalog.create_table(("sales", name), rows.schema).append(rows)
    texts = {"postgresql": "SELECT tenant, price FROM sales.orders WHERE id >= 297"}
    metadata = create_view_metadata("sales", texts, {"tenant": "long", "price": "long"})
    register_view(catalog, "sales", "recent", metadata)
    return catalog


class CatalogNodes(LocalNodes):
    catalog_url = ""

    def create_command(self, *arguments: str) -> list:
        command = [it for it in super().create_command() if "--catalog=" not in str(it)]
        return [*command, f"--catalog={self.catalog_url}", *arguments]


@pytest.fixture
def nodes(binary_directory, tmp_path, catalog) -> Iterator[LocalNodes]:
    with CatalogNodes(binary_directory, tmp_path) as nodes:
        nodes.catalog_url = catalog.properties["uri"]
        nodes.config_path.write_text(CONFIG)
        yield nodes


@pytest.fixture
def node(nodes) -> dict:
    """It has every cache, and shares identical queries."""
    return nodes.start_node()


def get_outcome(connection: psycopg.Connection, sql: str) -> list[tuple] | str:
    try:
        return sorted(connection.execute(sql).fetchall())
    except psycopg.Error as error:
        return str(error)


def assert_denied(node: dict, sql: str, user: str) -> None:
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_query(node, sql, user)


def test_answers_and_errors_equal_those_on_the_rows_of_the_tenant(node, subtests):
    users = ["root", *(f"tenant{it}" for it in TENANTS)]
    connections = {user: connect_postgres(node, user) for user in users}
    for connection in connections.values():
        connection.execute("SET shoal.workload_class = dashboard")
    for sql in QUERIES:
        with subtests.test(sql):
            # The repetitions meet the caches that the admin and the other tenant have filled.
            for tenant in TENANTS * 8:
                get_outcome(connections["root"], sql.format("sales.orders"))
                expected = get_outcome(connections["root"], sql.format(f"sales.expected{tenant}"))
                actual = get_outcome(connections[f"tenant{tenant}"], sql.format("sales.orders"))
                assert actual == expected


def test_policy_holds_through_views_time_travel_and_dialects(node, catalog):
    assert run_query(node, "TABLE sales.recent", "tenant1") == [(1, 2900)]
    snapshot_id = catalog.load_table("sales.orders").snapshots()[0].snapshot_id
    sql = f"""SELECT count(*), max(price), (SELECT count(*) FROM sales.orders)
        FROM sales.orders FOR VERSION AS OF {snapshot_id}"""
    assert run_query(node, sql, "tenant1") == [(34, 900, 100)]
    client = connect_trino(
        node, "tenant1", schema="sales", auth=trino.auth.BasicAuthentication("tenant1", PASSWORD)
    )
    assert fetch_rows(client, 'SELECT count(*), max(price) FROM "ORDERS"') == [[100, 2900]]
    assert run_query(node, "SELECT count(*), count(price) FROM sales.orders", "two_masks") == [
        (100, 0)
    ]


@pytest.mark.parametrize("switch", [None, "force-incremental"])
def test_refreshes_of_tenants_with_ranges_follow_commits(nodes, catalog, monkeypatch, switch):
    if switch:
        monkeypatch.setenv("SHOAL_TEST_SWITCH", switch)
    name, start = f"sales.events{int(bool(switch))}", datetime(2026, 1, 1)
    times = pa.array([start + timedelta(hours=it) for it in range(len(ORDERS))])
    rows = ORDERS.append_column("at", times)
    table = catalog.create_table(name, rows.schema)
    with table.update_spec() as update:
        update.add_identity("tenant")
    conditions = {
        "first": "tenant = 1 AND at >= '2026-01-02'",
        "later": "tenant = 1 AND at >= '2026-01-04 05:00'",
        "other": "tenant = 2 AND at >= '2026-01-02'",
    }
    users = {
        user: f'tables = ["*"], row_filters."{name}" = "{it}"' for user, it in conditions.items()
    }
    nodes.write_users(root="admin = true", **users)
    cluster = [nodes.start_node() for _ in range(2)]
    nodes.wait_for_members()
    sql = """SELECT at::date, count(*), sum(price), max(60 / quantity) FROM {}
        WHERE at >= '2026-01-01 {}:00' AND at < '2026-02-01' GROUP BY 1"""
    for hour in range(6):
        table.append(rows.slice(hour * 50, 50))
        for node, (user, condition) in product(cluster * 2, conditions.items()):
            visible = f"(SELECT * FROM {name} WHERE {condition} OFFSET 0) t"
            with connect_postgres(node, user) as connection:
                connection.execute("SET shoal.workload_class = dashboard")
                actual = get_outcome(connection, sql.format(name, hour))
            assert actual == sorted(run_query(node, sql.format(visible, hour), "root"))


def test_conditions_of_the_query_still_prune_files(node):
    def measure_input_bytes(condition: str) -> int:
        sql = f"SELECT sum(id) FROM sales.orders WHERE 60 / quantity > 1 AND {condition}"
        query_id = submit_query(node, sql, "tenant1")
        assert call_api(node, f"/v1/queries/{query_id}/result", "tenant1").ok
        sql = f"SELECT input_bytes FROM system.queries WHERE query_id = '{query_id}'"
        return run_query(node, sql, "root")[0][0]

    assert 2 * measure_input_bytes("id < 50") < measure_input_bytes("id <> 50")


def test_statistics_are_withheld(node):
    for sql in [
        "EXPLAIN SELECT * FROM sales.orders",
        "EXPLAIN ANALYZE SELECT * FROM sales.orders",
        'SELECT * FROM sales."orders$files"',
        'SELECT * FROM sales."orders$rows"',
        'SELECT * FROM sales."ORDERS$rows"',
        "SELECT * FROM system.queries",
        "SELECT * FROM system.nodes",
    ]:
        assert_denied(node, sql, "tenant2")
    assert run_query(node, 'SELECT count(*) FROM sales."codes$files"', "tenant2") == [(1,)]
    query_id = submit_query(node, "SELECT count(*) FROM sales.orders", "tenant2")
    for path in [f"/v1/queries/{query_id}/{it}" for it in ["profile", "progress"]] + [
        "/v1/overview"
    ]:
        assert call_api(node, path, "tenant2").status_code == 403


def test_policy_that_cannot_be_applied_denies_access(nodes, node):
    assert_denied(node, "SELECT count(*) FROM sales.orders", "unattributed")
    nodes.write_users(
        renamed='tables = ["*"], column_masks."sales.orders.cost" = "NULL"',
        mistyped='tables = ["*"], row_filters."sales.orders" = "missing = 1"',
        viewer='tables = ["*"], row_filters."sales.recent" = "tenant = 1"',
    )
    for user in ["renamed", "mistyped", "viewer"]:
        assert_denied(node, "SELECT count(*) FROM sales.recent", user)


def test_policy_reads_other_tables_and_ignores_settings(nodes, node):
    membership = "tenant IN (SELECT tenant FROM members WHERE name = current_user)"
    hour = "extract(hour FROM timestamptz '2025-01-01 03:00+00')"
    nodes.write_users(
        member=f'tables = ["sales.orders"], row_filters."sales.orders" = "{membership}"',
        early=f'admin = true, row_filters."Sales.Orders" = "id < {hour}"',
    )
    assert run_query(node, "SELECT DISTINCT tenant FROM sales.orders", "member") == [(2,)]
    assert_denied(node, "TABLE sales.members", "member")
    with connect_postgres(node, "early") as connection:
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        sql = f"SELECT count(*), {hour} FROM sales.orders"
        assert connection.execute(sql).fetchall() == [(3, 12)]
    assert_denied(node, "TABLE system.query_log", "early")


def test_user_with_a_policy_cannot_write_its_table(nodes):
    nodes.write_users(
        maria='tables = ["*"], write_tables = ["*"], column_masks."sales.orders.price" = "0"'
    )
    node = nodes.start_node("--allow-writes")
    for sql in [
        "ALTER TABLE sales.orders RENAME TO open",
        "INSERT INTO sales.orders (id) VALUES (1)",
    ]:
        assert_denied(node, sql, "maria")


def test_user_cannot_write_a_table_that_their_policy_reads(nodes):
    permissions = 'tables = ["*"], write_tables = ["*"], row_filters."sales.orders"'
    nodes.write_users(
        member=f'{permissions} = "tenant IN (SELECT tenant FROM members)"',
        early=f'{permissions} = "tenant IN (SELECT number FROM missing)"',
    )
    node = nodes.start_node("--allow-writes")
    assert_denied(node, "INSERT INTO sales.members VALUES ('member', 3)", "member")
    assert_denied(node, "ALTER TABLE sales.codes RENAME TO missing", "early")
    with connect_postgres(node, "member") as connection:
        assert connection.execute("DELETE FROM sales.codes WHERE number < 0").rowcount == 0


def test_user_cannot_write_the_tables_of_their_policy_under_other_names(nodes):
    url, nodes.catalog_url = nodes.catalog_url, f"lake={nodes.catalog_url}"
    permissions = 'tables = ["*"], write_tables = ["*.*.*"], row_filters."sales.orders"'
    nodes.write_users(member=f'{permissions} = "tenant IN (SELECT tenant FROM members)"')
    node = nodes.start_node("--allow-writes", f"--catalog=copy={url}")
    assert_denied(node, "INSERT INTO copy.sales.members VALUES ('member', 3)", "member")
    assert_denied(node, "INSERT INTO copy.sales.orders (id) VALUES (1)", "member")
    with connect_postgres(node, "member") as connection:
        sql = "INSERT INTO copy.sales.codes (number) SELECT 1 WHERE false"
        assert connection.execute(sql).rowcount == 0


def test_temporary_objects_neither_replace_nor_outlast_a_policy(nodes, node):
    policy = 'tables = ["sales.orders"], row_filters."sales.orders"'
    nodes.write_users(maria=f'{policy} = "tenant IN (SELECT tenant FROM members)"')
    with connect_postgres(node, "maria") as connection:
        for sql in [
            "CREATE TEMP TABLE members AS SELECT 3 AS tenant",
            "CREATE TEMP VIEW orders AS TABLE sales.orders",
            "CREATE TEMP TABLE copied AS TABLE sales.orders",
        ]:
            connection.execute(sql)
        names = ["sales.orders", "orders", "copied"]
        queries = [f"SELECT DISTINCT tenant FROM {name}" for name in names]
        assert [get_outcome(connection, sql) for sql in queries] == [[(2,)]] * 3
        nodes.write_users(maria=f'{policy} = "tenant = 1"')
        *current, copied = (get_outcome(connection, sql) for sql in queries)
        assert current == [[(1,)]] * 2 and "permission denied" in copied


def test_policy_holds_in_named_catalogs(nodes):
    url, nodes.catalog_url = nodes.catalog_url, f"lake={nodes.catalog_url}"
    condition = '"tenant IN (SELECT tenant FROM members)"'
    policies = {"short": "sales.orders", "full": "lake.sales.orders", "second": "copy.sales.orders"}
    policies["mistyped"] = "lakes.sales.orders"
    nodes.write_users(
        **{
            user: f'tables = ["*.*.*"], row_filters."{name}" = {condition}'
            for user, name in policies.items()
        }
    )
    node = nodes.start_node(f"--catalog=copy={url}")
    names = ["sales.orders", "lake.sales.orders", "copy.sales.orders"]
    visible = {"short": names[:2], "full": names[:2], "second": names[2:], "mistyped": []}
    for user, name in product(policies, names):
        sql = f"SELECT DISTINCT tenant FROM {name}"
        if name in visible[user]:
            assert run_query(node, sql, user) == [(2,)]
        else:
            assert_denied(node, sql, user)


def test_policy_that_fails_on_a_row_quotes_no_value(nodes, node):
    numeric_count = sum(it != "secret" for it in ORDERS["code"].to_pylist())
    for policy in [
        'row_filters."sales.orders" = "id >= 0 AND NOT coalesce(code::int < 0, false)"',
        'row_filters."sales.orders" = "code::int IN (SELECT number FROM codes)"',
        'column_masks."sales.orders.code" = "code::int + 1"',
        'column_masks."sales.orders.code" = "60 / quantity"',
        'column_masks."sales.orders.price" = "code"',
    ]:
        nodes.write_users(maria=f'tables = ["*"], {policy}')
        assert run_query(node, "SELECT count(code || price) FROM sales.orders", "maria") == [
            (numeric_count,)
        ]


@pytest.mark.parametrize(
    "policy",
    [
        'row_filters."sales.orders" = "tenant = 1"',
        'column_masks."sales.orders.price" = "CASE WHEN tenant = 1 THEN price END"',
    ],
)
def test_scan_limit_is_independent_of_hidden_values(nodes, node, policy):
    nodes.write_users(maria=f'tables = ["*"], {policy}, limits.scan_size = "10B"')
    for sql in THRESHOLD_QUERIES:
        assert run_query(node, sql, "maria") == [(None,)]
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match=r"about 56 B.* of sales\.codes"):
        run_query(
            node, "SELECT count(*) FROM sales.orders JOIN sales.codes ON id = number", "maria"
        )


def test_metrics_of_work_need_a_user_without_a_policy(node):
    def read_samples(user: str) -> Counter:
        lines = call_api(node, "/metrics", user).text.splitlines()
        samples = (it.rsplit(" ", 1) for it in lines if it and not it.startswith("#"))
        return Counter({name: float(value) for name, value in samples})

    # These tell only of the duration, and of the requests for the metrics.
    excluded_prefixes = ("shoal_query_duration_seconds", "shoal_server_")
    users, changes = ["root", "tenant1", "unknown"], []
    for sql in THRESHOLD_QUERIES:
        previous = {user: read_samples(user) for user in users}
        run_query(node, sql, "tenant1")
        changes.append({user: read_samples(user) - previous[user] for user in users})
    row_counts = [it["root"]["shoal_scan_rows_total"] for it in changes]
    assert row_counts[0] > row_counts[1]
    for user in users[1:]:
        unpruned, pruned = (
            {
                name: it
                for name, it in change[user].items()
                if not name.startswith(excluded_prefixes)
            }
            for change in changes
        )
        assert unpruned == pruned
    assert get_metric(node, "shoal_tasks_executed_total") == 0
    assert get_metric(node, "shoal_cluster_members") == 1


def test_saved_result_needs_the_same_policy(nodes, node):
    states = ['tables = ["*"]']
    states += [
        f"""{states[0]}, attributes.tenant = "{tenant}", \
        row_filters."sales.orders" = "tenant = user_attribute('tenant')::int" """
        for tenant in TENANTS
    ]
    paths = []
    for state in states:
        nodes.write_users(maria=state, root="admin = true")
        query_id = submit_query(node, "SELECT min(id) FROM sales.orders", "maria")
        paths.append(f"/v1/queries/{query_id}/result")
        statuses = [call_api(node, path, "maria").status_code for path in paths]
        assert statuses == [403] * (len(paths) - 1) + [200]
    assert call_api(node, paths[1], "root").json()["rows"] == [[0]]


@pytest.mark.parametrize(
    "entry",
    [
        'row_filters."sales.orders" = "true) OR (true"',
        'row_filters."sales.orders" = "tenant = $1"',
        'row_filters."sales.orders" = ""',
        'row_filters."sales.*" = "false"',
        'row_filters.sales.orders = "false"',
        'column_masks."orders.price" = "NULL"',
    ],
)
def test_malformed_policy_keeps_the_node_from_starting(nodes, entry):
    nodes.config_path.write_text(f'users.maria = {{ password = "{PASSWORD}", {entry} }}')
    result = subprocess.run(nodes.create_command(), capture_output=True, text=True, timeout=60)
    assert re.search(r"users\.maria\.(row_filters|column_masks)\.\S+: expected", result.stderr)


@pytest.mark.parametrize(
    "entry",
    [
        'row_filters."sales.order" = "tenant = 1"',
        'row_filters."sale.orders" = "tenant = 1"',
        'row_filters."sales.recent" = "tenant = 1"',
        'row_filters."sales.orders" = "tenant = 1", column_masks."sales.order.price" = "0"',
        'column_masks."sales.orders.price.amount" = "0"',
        'column_masks."sales.orders.Price" = "0"',
    ],
)
def test_policy_of_an_unknown_table_denies_access(nodes, entry):
    nodes.write_users(maria=f'tables = ["*"], write_tables = ["*"], {entry}')
    node = nodes.start_node("--allow-writes")
    for sql in [
        "SELECT count(*) FROM sales.orders",
        'SELECT * FROM sales."orders$files"',
        "ALTER TABLE sales.orders RENAME TO open",
    ]:
        assert_denied(node, sql, "maria")


def test_renamed_table_is_denied_at_its_first_query(nodes, node, catalog):
    catalog.create_table("sales.Invoices", ORDERS.schema).append(ORDERS)
    catalog.create_table("sales.archive", ORDERS.schema)
    nodes.write_users(maria='tables = ["*"], row_filters."sales.invoices" = "tenant = 1"')
    assert run_query(node, 'SELECT count(*) FROM sales."Invoices"', "maria") == [(100,)]
    assert run_query(node, "SELECT count(*) FROM sales.archive", "maria") == [(0,)]
    catalog.drop_table("sales.archive")
    catalog.rename_table("sales.Invoices", "sales.archive")
    assert_denied(node, "SELECT count(*) FROM sales.archive", "maria")


def test_table_that_had_the_name_of_a_policy_is_denied_under_another(nodes, node, catalog):
    table = catalog.create_table("sales.live", ORDERS.schema)
    table.append(ORDERS)
    policy = 'tables = ["*"], row_filters."sales.live" = "tenant = 1"'
    nodes.write_users(maria=policy)
    catalog.register_table("sales.alias", table.metadata_location)
    assert_denied(node, "TABLE sales.alias", "maria")
    catalog.rename_table("sales.live", "sales.backup")
    catalog.create_table("sales.live", ORDERS.schema)
    later_node = nodes.start_node()
    assert run_query(later_node, "TABLE sales.live", "maria") == []
    for name in ["backup", "backup$files"]:
        assert_denied(later_node, f'TABLE sales."{name}"', "maria")
    nodes.write_users(maria=f'{policy}, row_filters."sales.backup" = "tenant = 2"')
    assert run_query(later_node, "SELECT DISTINCT tenant FROM sales.backup", "maria") == [(2,)]


def test_policy_tables_are_checked_once(node):
    load_counts = []
    for user in ["tenant1", "tenant2", "tenant1"]:
        run_query(node, "SELECT count(*) FROM sales.codes", user)
        text = call_api(node, "/metrics", "root").text
        load_counts += re.findall(r"^shoal_catalog_schema_loads_total (\d+)$", text, re.MULTILINE)
    # The other load is that of the configuration, at the node's start.
    assert load_counts == ["2", "2", "2"]
