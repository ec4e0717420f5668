"""Seeded changes of columns and tables under each form of policy, through a forwarding node.

The peer that plans each statement has no policies, and takes the user for an admin.
SHOAL_POLICY_ROUND_COUNT runs more seeds.
"""

import os
from collections import Counter
from collections.abc import Iterator
from random import Random

import pytest
from pyiceberg.catalog.sql import SqlCatalog

from security.test_policy_scopes import ADMIN, CONDITIONS, change_schema, create_tables
from support.local_nodes import LocalNodes, call_api, connect_postgres

ROUND_COUNT = int(os.environ.get("SHOAL_POLICY_ROUND_COUNT", "1"))
CHANGE_COUNT = 4
FILTER, MASK = 'row_filters."sales.orders"', 'column_masks."sales.orders.note"'
POLICIES = {
    "constant": f'{FILTER} = "tenant = 1"',
    "attribute": f"{FILTER} = \"tenant = user_attribute('id')::bigint\", attributes.id = '1'",
    "in": f'{FILTER} = "{CONDITIONS[0]}"',
    "scalar": f'{FILTER} = "{CONDITIONS[1]}"',
    "exists": f'{FILTER} = "{CONDITIONS[3]}"',
    "view": f'{FILTER} = "tenant IN (SELECT id FROM views.entitlements)"',
    "null_mask": f'{MASK} = "NULL"',
    "mask": f'{MASK} = "CASE WHEN tenant = 1 THEN note END"',
    "subquery_mask": f'{MASK} = "CASE WHEN {CONDITIONS[0]} THEN note END"',
}
VIEWS = """
    CREATE OR REPLACE VIEW views.entitlements AS
        SELECT tenant AS id FROM sales.members WHERE name = 'maria';
    CREATE OR REPLACE VIEW views.orders AS SELECT * FROM sales.orders"""
GRANTS = 'tables = ["sales.*", "views.*"], write_tables = ["views.copy"]'


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("policy_changes")) as nodes:
        nodes.catalog_url = f"sqlite:///{nodes.directory}/sqlite"
        nodes.catalog = SqlCatalog("main", uri=nodes.catalog_url, warehouse=nodes.root_url)
        for name in ["sales", "views"]:
            nodes.catalog.create_namespace(name, {"location": f"{nodes.root_url}/{name}"})
        for workload_class in ["analyst", "dashboard"]:
            nodes.config_path = nodes.directory / f"{workload_class}.toml"
            nodes.write_users(root=ADMIN, maria=ADMIN)
            nodes.start_node("--allow-writes", f"--workload-classes={workload_class}")
        nodes.wait_for_members()
        yield nodes


def change_tables(catalog: SqlCatalog, random: Random) -> None:
    """Afterwards `orders` and `members` may be missing, empty or each other."""
    names = sorted(name for _, name in catalog.list_tables("sales"))
    missing_names = [it for it in ["orders", "members"] if it not in names]
    name, new_name = random.choice(names), f"moved_{random.getrandbits(32)}"
    match random.choice(["columns", "columns", "rename", "swap", "add", "drop"]):
        case "columns" if not missing_names:
            return change_schema(catalog, random)
        case "swap" if len(names) > 1:
            other_name = random.choice([it for it in names if it != name])
            renames = [(name, new_name), (other_name, name), (new_name, other_name)]
        case "drop" if len(names) > 1:
            return catalog.drop_table(("sales", name))
        case "rename":
            renames = [(name, random.choice([new_name, *missing_names]))]
        case _:
            schema = catalog.load_table(("sales", name)).schema()
            catalog.create_table(("sales", random.choice(missing_names or [new_name])), schema)
            return None
    for old, new in renames:
        catalog.rename_table(("sales", old), ("sales", new))
    return None


def list_statements(catalog: SqlCatalog) -> Iterator[str]:
    yield "TABLE views.orders"
    for identifier in catalog.list_tables("sales"):
        name = ".".join(identifier)
        yield f"TABLE {name}"
        yield f"SELECT t::text::int FROM {name} t ORDER BY t::text DESC"
        if snapshot := catalog.load_table(identifier).current_snapshot():
            yield f"SELECT * FROM {name} FOR VERSION AS OF {snapshot.snapshot_id}"


@pytest.mark.parametrize("form", POLICIES)
def test_user_gets_their_rows_or_an_error(nodes, form):
    (peer, node), outcomes = nodes.nodes, Counter()

    def run_statement(sql: str, user: str = "maria") -> dict:
        response = call_api(node, "/v1/queries", user, sql=sql)
        if response.ok:
            outcomes["forwarded" if response.json()["driver"] == peer["id"] else "local"] += 1
            response = call_api(node, f"{response.headers['Location']}/result", user)
        assert "hidden" not in response.text, sql
        code = "rows" if response.ok else response.json()["error"]["code"]
        assert not code.startswith("XX"), response.text
        outcomes[code] += 1
        return response.json()

    nodes.write_users(root=ADMIN, maria=f"{GRANTS}, {POLICIES[form]}")
    for seed in range(ROUND_COUNT):
        random = Random(f"{form} {seed}")
        create_tables(nodes.catalog)
        with connect_postgres(peer, "root") as connection:
            connection.execute(VIEWS)
        rows = run_statement("SELECT note FROM sales.orders WHERE note IS NOT NULL")["rows"]
        assert rows == ([] if form == "null_mask" else [["visible"]])
        for _ in range(CHANGE_COUNT):
            change_tables(nodes.catalog, random)
            for sql in list_statements(nodes.catalog):
                run_statement(sql)
        name = ".".join(random.choice(sorted(nodes.catalog.list_tables("sales"))))
        run_statement(f"CREATE OR REPLACE TABLE views.copy AS TABLE {name}")
        run_statement("TABLE views.copy", "root")
    assert outcomes["forwarded"] > outcomes["local"]
