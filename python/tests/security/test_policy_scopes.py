"""No schema change and no expression of a user changes what the names in a policy mean."""

from collections.abc import Iterator
from random import Random

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import LongType, StringType

from support.local_nodes import LocalNodes, connect_postgres, run_query

ORDERS = pa.table({"tenant": [1, 2, 3], "note": ["visible", "hidden", "hidden"]})
MEMBERS = pa.table({"name": ["maria", "omar"], "tenant": [1, 2], "member_tenant": [1, 2]})
ADMIN = 'admin = true, write_tables = ["*"]'
MINE = "name = current_user"
#: Each holds for tenant 1 alone.
CONDITIONS = [
    f"tenant IN (SELECT tenant FROM members WHERE {MINE})",
    f"tenant = (SELECT max(tenant) FROM members WHERE {MINE})",
    f"tenant IN (SELECT m.tenant FROM members m WHERE m.{MINE} GROUP BY tenant)",
    f"EXISTS (SELECT FROM members WHERE {MINE} AND member_tenant = orders.tenant)",
    "tenant IN (SELECT tenant FROM members JOIN (SELECT current_user AS name) u USING (name))",
]
#: A schema change would make each of these true for all rows.
AMBIGUOUS_CONDITIONS = {
    f"EXISTS (SELECT FROM members WHERE {MINE} AND member_tenant = tenant)": "orders.tenant",
    f"(SELECT bool_or(member_tenant = tenant) FROM members WHERE {MINE})": "members.tenant",
    f"EXISTS (SELECT FROM members WHERE {MINE} AND note <> '')": "write orders.note",
    "tenant IN (SELECT tenant FROM members NATURAL JOIN (SELECT current_user AS name) u)": "USING",
}
SQL = "SELECT * FROM sales.orders"


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("policy_scopes")) as nodes:
        nodes.catalog_url = f"sqlite:///{nodes.directory}/sqlite"
        nodes.catalog = SqlCatalog("main", uri=nodes.catalog_url, warehouse=nodes.root_url)
        nodes.catalog.create_namespace("sales", {"location": f"{nodes.root_url}/sales"})
        nodes.write_users(root=ADMIN)
        nodes.start_node("--allow-writes")
        yield nodes


def create_tables(catalog: SqlCatalog) -> None:
    for name in catalog.list_tables("sales"):
        catalog.drop_table(name)
    for name, rows in {"orders": ORDERS, "members": MEMBERS}.items():
        catalog.create_table(("sales", name), rows.schema).append(rows)


def apply_policy(nodes: LocalNodes, condition: str, is_mask: bool = False) -> dict:
    policy = f'row_filters."sales.orders" = "{condition}"'
    if is_mask:
        policy = f'column_masks."sales.orders.note" = "CASE WHEN {condition} THEN note END"'
    nodes.write_users(maria=f'tables = ["sales.orders"], {policy}', root=ADMIN)
    return nodes.nodes[0]


def change_schema(catalog: SqlCatalog, random: Random) -> None:
    """An added column has the value that would show the most rows."""
    table = catalog.load_table(("sales", random.choice(["orders", "members", "members"])))
    names = table.schema().column_names
    absent_names = [it for it in ["tenant", "name", "member_tenant", "other"] if it not in names]
    with table.update_schema() as update:
        match random.choice(["rename", "add", "drop"]):
            case "rename":
                update.rename_column(random.choice(names), f"renamed_{random.getrandbits(32)}")
            case "add" if absent_names:
                name = random.choice(absent_names)
                update.add_column(name, StringType() if name == "name" else LongType())
            case _ if len(names) > 1:
                update.delete_column(random.choice(names))


@pytest.mark.parametrize("is_mask", [False, True])
@pytest.mark.parametrize("condition", CONDITIONS)
def test_schema_changes_show_no_other_rows(nodes, condition, is_mask):
    node, random = apply_policy(nodes, condition, is_mask), Random(condition)
    for _ in range(3):
        create_tables(nodes.catalog)
        assert [it for it in run_query(node, SQL, "maria") if it[1]] == [(1, "visible")]
        for _ in range(4):
            change_schema(nodes.catalog, random)
            try:
                assert "hidden" not in str(run_query(node, SQL, "maria"))
            except psycopg.errors.InsufficientPrivilege:
                continue


def test_renamed_column_of_a_subquery_denies_the_table(nodes):
    create_tables(nodes.catalog)
    nodes.catalog.load_table("sales.members").update_schema().rename_column("tenant", "id").commit()
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="no table of its subquery"):
        run_query(apply_policy(nodes, CONDITIONS[0]), SQL, "maria")


@pytest.mark.parametrize(("condition", "remedy"), AMBIGUOUS_CONDITIONS.items())
def test_ambiguous_name_denies_the_table_and_says_how_to_qualify_it(nodes, condition, remedy):
    create_tables(nodes.catalog)
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match=remedy):
        run_query(apply_policy(nodes, condition), SQL, "maria")


def test_lambda_parameter_does_not_reach_the_view_of_a_policy(nodes):
    create_tables(nodes.catalog)
    node = apply_policy(nodes, "tenant IN (SELECT id FROM entitlements)")
    with connect_postgres(node, "root") as connection:
        connection.execute("SET shoal.dialect = 'trino'")
        connection.execute(
            "CREATE VIEW sales.entitlements AS"
            " SELECT tenant AS id FROM sales.members WHERE name = 'maria'"
        )
    with connect_postgres(node, "maria") as connection:
        connection.execute("SET shoal.dialect = 'trino'")
        subquery = "(SELECT array_agg(note) FROM sales.orders)"
        sql = f"SELECT reduce(ARRAY[1], 'maria', (s, x) -> s, name -> {subquery})"
        assert connection.execute(sql).fetchall() == [(["visible"],)]


@pytest.mark.parametrize("is_mask", [False, True])
def test_time_zone_of_a_view_does_not_reach_a_policy(nodes, is_mask):
    create_tables(nodes.catalog)
    # The hour is 12 in a zone that is 12 hours behind UTC.
    node = apply_policy(nodes, "tenant <= 1 + extract(hour FROM timestamptz '2024-01-02')", is_mask)
    with connect_postgres(node, "maria") as connection:
        connection.execute("SET TimeZone = 'Etc/GMT+12'")
        connection.execute(f"CREATE TEMP VIEW own AS {SQL}")
        notes = connection.execute("SELECT note FROM own WHERE note IS NOT NULL").fetchall()
    assert notes == [("visible",)]
