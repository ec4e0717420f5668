"""Open bugs of row filters: three leaks of hidden rows or values, and a needless refusal."""

from collections.abc import Iterator

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from support.local_nodes import LocalNodes, run_query

# The second row is hidden.
ROWS = pa.table({"tenant": [1, 2], "owner": [2, 1], "salary": [101, 987654321]})


def expect_failure(reason: str, raises: type[Exception] = AssertionError) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@pytest.fixture
def catalog(tmp_path) -> SqlCatalog:
    catalog = SqlCatalog("main", uri=f"sqlite:///{tmp_path}/sqlite", warehouse=tmp_path.as_uri())
    catalog.create_namespace("hr")
    catalog.create_table("hr.staff", ROWS.schema).append(ROWS)
    return catalog


@pytest.fixture
def nodes(binary_directory, tmp_path, catalog) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.catalog_url = catalog.properties["uri"]
        nodes.write_users(maria='tables = ["hr.*"], row_filters."hr.staff" = "tenant = 1"')
        yield nodes


def get_outcome(node: dict, sql: str) -> list[tuple] | str | None:
    """Return the rows of `sql` for the user `maria`, or the SQLSTATE of its error."""
    try:
        return run_query(node, sql, "maria")
    except psycopg.Error as error:
        return error.sqlstate


@expect_failure("the plan of a join depends on pruning by the bounds of hidden rows")
def test_error_of_a_join_is_independent_of_hidden_values(nodes, catalog):
    salaries = range(1000, 2000)
    hidden_rows = {"tenant": [2] * len(salaries), "owner": salaries, "salary": salaries}
    catalog.load_table("hr.staff").overwrite(pa.concat_tables([ROWS[:1], pa.table(hidden_rows)]))
    node = nodes.start_node()
    sql = """SELECT count(*) FROM (VALUES (0), (0)) zeros(i)
        JOIN hr.staff ON 1 / i = tenant WHERE salary > {}"""
    # Neither threshold selects a visible row, and only the second prunes the file.
    unpruned, pruned = (get_outcome(node, sql.format(it)) for it in [1998, 1999])
    assert unpruned == pruned


@expect_failure("a node does not check a name and a UUID again once it has allowed them")
def test_table_is_denied_after_a_second_swap(nodes, catalog):
    def swap_tables() -> None:
        for old_name, new_name in [("staff", "swap"), ("next", "staff"), ("swap", "next")]:
            catalog.rename_table(f"hr.{old_name}", f"hr.{new_name}")

    catalog.create_table("hr.next", ROWS.schema)
    node = nodes.start_node()
    run_query(node, "TABLE hr.next", "maria")
    swap_tables()
    catalog.load_table("hr.staff").append(ROWS)
    run_query(node, "TABLE hr.staff", "maria")
    swap_tables()
    assert get_outcome(node, "TABLE hr.next") == "42501"


@expect_failure("a filter reads the column that had its name in the snapshot")
def test_time_travel_hides_rows_after_the_column_of_a_filter_is_replaced(nodes, catalog):
    table = catalog.load_table("hr.staff")
    snapshot_id = table.current_snapshot().snapshot_id
    table.update_schema().rename_column("tenant", "old_tenant").commit()
    table.update_schema().rename_column("owner", "tenant").commit()
    node, sql = nodes.start_node(), "SELECT salary FROM hr.staff"
    current_rows = run_query(node, sql, "maria")
    assert get_outcome(node, f"{sql} FOR VERSION AS OF {snapshot_id}") in [current_rows, "42501"]


@expect_failure(
    "the implicit cast to bigint counts as an expression that could turn NULL into a value",
    raises=psycopg.errors.InsufficientPrivilege,
)
def test_subquery_of_a_filter_may_cast_to_a_narrower_type(nodes, catalog):
    members = pa.table({"code": ["1"]})
    catalog.create_table("hr.members", members.schema).append(members)
    row_filter = "tenant IN (SELECT code::int FROM members)"
    nodes.write_users(maria=f'tables = ["hr.*"], row_filters."hr.staff" = "{row_filter}"')
    assert run_query(nodes.start_node(), "SELECT tenant FROM hr.staff", "maria") == [(1,)]
