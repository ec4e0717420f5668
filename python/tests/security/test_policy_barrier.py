"""No expression of a user that can fail is evaluated for a hidden row or an unmasked value."""

from collections.abc import Iterator

import psycopg
import pytest

from support.local_nodes import LocalNodes, call_api, connect_postgres, run_query, submit_query

GRANTS = 'tables = ["sales.orders", "sales.sites", "sales.mixed"]'
LOOKUP = "(SELECT a.alias FROM aliases a WHERE a.customer = orders.customer)"
POLICIES = {
    "member": 'row_filters."sales.orders" = "tenant IN (SELECT m.tenant FROM members m)"',
    "single": 'row_filters."sales.orders" = "tenant = (SELECT max(m.tenant) FROM members m)"',
    "joined": 'row_filters."sales.orders" = '
    '"tenant = (SELECT max(m.tenant) FROM members m WHERE m.site = orders.site)"',
    "masked": 'row_filters."sales.orders" = "tenant = 1", '
    f'column_masks."sales.orders.code" = "{LOOKUP}"',
}
#: Each fails on the row or the alias of tenant 2, and counts the one row of tenant 1.
QUERIES = [
    "SELECT count(*) FROM sales.orders WHERE (ARRAY[1])[card] = 1",
    "SELECT count(*) FROM sales.orders WHERE element_at(ARRAY[1], card) = 1",
    "SELECT count(*) FROM sales.orders WHERE code <> '' AND code::int = 1",
    "SELECT count(*) FROM sales.orders JOIN sales.sites s ON code::int = s.id",
    "SELECT count(*) FROM sales.orders JOIN sales.sites s ON (ARRAY[1])[card] = s.id"
    " JOIN sales.sites t ON t.id = s.id",
    "SELECT count(*) FROM sales.orders JOIN sales.sites s ON code::int = s.id"
    " JOIN sales.sites t ON t.id = s.id",
    "SELECT count(*) FROM sales.orders JOIN sales.sites s ON site = s.id GROUP BY code::int",
    "SELECT sum((ARRAY[1])[card]) FROM sales.orders JOIN sales.sites s ON site = s.id",
]


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("policy_barrier")) as nodes:
        columns = {"tenant": [1, 2], "site": [1, 1], "customer": [10, 11], "code": ["1", "hidden"]}
        nested = {"tags": [[1], [2]], "address": [{"zip": 1}, {"zip": 2}]}
        nodes.write_table("sales.orders", columns | nested | {"card": [1, 5500000000000004]})
        nodes.write_table("sales.members", {"tenant": [1], "site": [1]})
        nodes.write_table("sales.sites", {"id": [1]})
        nodes.write_table(
            "sales.aliases", {"customer": list(range(9, 99)), "alias": ["x", "1"] + ["y"] * 88}
        )
        nodes.write_table("sales.mixed", {"tenant": [1, 2], "amount": [1, 9123456789012345679]})
        nodes.write_table("sales.mixed.part", {"tenant": [1], "amount": [0.5]})
        nodes.write_users(root="admin = true")
        nodes.start_node("--test-switch=force-join-rewrites")
        yield nodes


@pytest.mark.parametrize("policy", POLICIES)
def test_expression_fails_on_no_hidden_value(nodes, policy):
    nodes.write_users(maria=f"{GRANTS}, {POLICIES[policy]}")
    for sql in QUERIES:
        assert run_query(nodes.nodes[0], sql, "maria") == [(1,)], sql


def test_failed_conversion_quotes_no_value(nodes):
    nodes.write_users(maria=f'{GRANTS}, row_filters."sales.mixed" = "tenant = 1"')
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='"amount"') as error:
        run_query(nodes.nodes[0], "SELECT sum(amount) FROM sales.mixed", "maria")
    assert "9123456789012345679" not in str(error.value)


def test_null_mask_applies_to_nested_columns(nodes):
    masks = ", ".join(f'column_masks."sales.orders.{it}" = "NULL"' for it in ["tags", "address"])
    nodes.write_users(maria=f"{GRANTS}, {masks}")
    sql = "SELECT tags, address FROM sales.orders"
    assert run_query(nodes.nodes[0], sql, "maria") == [(None, None)] * 2


def test_repeated_error_is_withheld_after_a_revocation(nodes):
    node = nodes.nodes[0]
    nodes.write_users(omar=GRANTS)
    query_id = submit_query(node, "SELECT code::int FROM sales.orders", "omar")
    with pytest.raises(psycopg.Error, match="hidden"):
        run_query(node, f"SELECT count(*) FROM query_result('{query_id}')", "omar")
    nodes.write_users(omar="tables = []")
    sql = "SELECT error_message FROM system.queries WHERE error_message IS NOT NULL"
    messages = run_query(node, sql, "omar")
    assert len(messages) >= 2 and all("withheld" in it for (it,) in messages)


def test_status_names_no_table_that_only_a_policy_reads(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_users(root='admin = true, write_tables = ["*"]')
        node = nodes.start_node("--allow-writes")
        with connect_postgres(node, "root") as connection:
            for name in ["orders", "members"]:
                connection.execute(f"CREATE TABLE sales.{name} AS SELECT 1 AS tenant")
        nodes.write_users(maria=f"{GRANTS}, {POLICIES['member']}")
        path = f"/v1/queries/{submit_query(node, 'TABLE sales.orders', 'maria')}"
        assert list(call_api(node, path, "maria").json()["snapshots"]) == ["sales.orders"]


def test_condition_on_a_mask_fails_on_no_other_row_of_its_lookup_table(nodes):
    node = nodes.start_node()
    nodes.write_users(maria=f"{GRANTS}, {POLICIES['masked']}")
    assert run_query(node, QUERIES[2], "maria") == [(1,)]
