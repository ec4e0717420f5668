"""A row filter or a mask holds when its table or column has another name."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import LongType

from support.local_nodes import LocalNodes, connect_postgres, run_query

ROWS = pa.table({"tenant": [1, 2], "salary": [101, 987654321]})
TENANT_FILTER = 'row_filters."hr.staff" = "tenant = 1"'
SALARY_MASK = 'tables = ["*"], column_masks."hr.staff.salary" = "NULL"'
APPROVAL_SECONDS = 5


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        yield nodes


def assert_denied(node: dict, sql: str, cause: str) -> None:
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match=cause):
        run_query(node, sql, "maria")


def create_delta_metadata(table_id: str, physical_names: dict[str, str]) -> dict:
    """Return the action for a table whose columns have these names in its files."""
    fields = [
        {
            "name": name,
            "type": "long",
            "nullable": True,
            "metadata": {"delta.columnMapping.id": index, "delta.columnMapping.physicalName": it},
        }
        for index, (name, it) in enumerate(physical_names.items(), 1)
    ]
    metadata = {
        "id": table_id,
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": [],
        "configuration": {"delta.columnMapping.mode": "name"},
    }
    return {"metaData": metadata}


def write_delta_commit(directory: Path, version: int, *actions: dict) -> None:
    (directory / "_delta_log").mkdir(exist_ok=True)
    log_path = directory / "_delta_log" / f"{version:020}.json"
    log_path.write_text("\n".join(map(json.dumps, actions)))


def write_table(
    nodes: LocalNodes, name: str, table_format: str, salary_name: str = "salary"
) -> Path:
    """Write `ROWS` as `hr.<name>`, whose file has the salary as `salary_name`."""
    directory = nodes.directory / "warehouse" / "hr" / name
    directory.mkdir(parents=True)
    data_path = directory / "0.parquet"
    pq.write_table(ROWS.rename_columns(["tenant", salary_name]), data_path)
    if table_format == "delta":
        size = data_path.stat().st_size
        data_file = {"path": data_path.name, "size": size, "partitionValues": {}}
        write_delta_commit(
            directory,
            0,
            {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
            create_delta_metadata(name, {"tenant": "tenant", "salary": salary_name}),
            {"add": data_file | {"modificationTime": 1, "dataChange": True}},
        )
    return directory


@pytest.mark.parametrize("table_format", ["delta", "parquet"])
def test_table_is_denied_in_a_second_catalog(nodes, table_format):
    write_table(nodes, "staff", table_format)
    url, nodes.catalog_url = nodes.catalog_url, f"lake={nodes.catalog_url}"
    nodes.write_users(maria=f'tables = ["*.*.*"], {TENANT_FILTER}')
    node = nodes.start_node(f"--catalog=second={url}")
    assert_denied(node, "TABLE second.hr.staff", "row filter or a mask")
    assert run_query(node, "TABLE hr.staff", "maria") == [(1, 101)]


@pytest.mark.parametrize("table_format", ["delta", "parquet"])
def test_table_is_denied_after_a_swap(nodes, table_format):
    old_directory, new_directory = (write_table(nodes, it, table_format) for it in ["staff", "new"])
    nodes.write_users(maria=f'tables = ["hr.*"], {TENANT_FILTER}')
    assert run_query(nodes.start_node(), "TABLE hr.staff", "maria") == [(1, 101)]
    old_directory.rename(old_directory.with_name("backup"))
    new_directory.rename(old_directory)
    for node in [nodes.nodes[0], nodes.start_node()]:
        assert run_query(node, "TABLE hr.staff", "maria") == [(1, 101)]
        assert_denied(node, "TABLE hr.backup", "row filter or a mask")


def test_only_a_table_without_a_uuid_needs_an_exact_grant(nodes):
    for name, table_format in {"staff": "delta", "sites": "delta", "grades": "parquet"}.items():
        write_table(nodes, name, table_format)
    nodes.write_users(
        maria=f'tables = ["hr.*"], {TENANT_FILTER}',
        granted=f'tables = ["hr.*", "hr.grades"], {TENANT_FILTER}',
        unrestricted='tables = ["hr.*"]',
    )
    node = nodes.start_node()
    assert len(run_query(node, "TABLE hr.sites", "maria")) == 2
    for user in ["granted", "unrestricted"]:
        assert len(run_query(node, "TABLE hr.grades", user)) == 2
    assert_denied(node, "TABLE hr.grades", "needs a grant without a wildcard")


@pytest.fixture
def iceberg_table(nodes):
    url = f"sqlite:///{nodes.directory}/sqlite"
    catalog = SqlCatalog("main", uri=url, warehouse=nodes.catalog_url)
    nodes.catalog_url = url
    catalog.create_namespace("hr", {"location": f"{nodes.root_url}/warehouse/hr"})
    table = catalog.create_table("hr.staff", ROWS.schema)
    table.append(ROWS)
    return table


@pytest.mark.parametrize("is_read_first", [True, False])
def test_replaced_iceberg_column_is_denied_until_it_has_a_mask(nodes, iceberg_table, is_read_first):
    nodes.write_users(maria=SALARY_MASK)
    node = nodes.start_node()
    if is_read_first:
        assert run_query(node, "SELECT count(salary) FROM hr.staff", "maria") == [(0,)]
    iceberg_table.update_schema().rename_column("salary", "old_salary").commit()
    iceberg_table.update_schema().add_column("salary", LongType()).commit()
    assert_denied(node, "TABLE hr.staff", 'unmasked column "old_salary"')
    nodes.write_users(maria=f'{SALARY_MASK}, column_masks."hr.staff.old_salary" = "0"')
    assert run_query(node, "TABLE hr.staff", "maria") == [(1, 0, None), (2, 0, None)]


def test_masked_column_is_denied_under_its_name_in_an_earlier_snapshot(nodes, iceberg_table):
    iceberg_table.update_schema().rename_column("salary", "pay").commit()
    iceberg_table.update_schema().add_column("wage", LongType()).commit()
    iceberg_table.append(pa.table({"tenant": [3], "pay": [4], "wage": [5]}))
    snapshot_id = iceberg_table.current_snapshot().snapshot_id
    iceberg_table.update_schema().delete_column("wage").commit()
    iceberg_table.update_schema().rename_column("pay", "wage").commit()
    nodes.write_users(maria='tables = ["*"], column_masks."hr.staff.wage" = "NULL"')
    node = nodes.start_node()
    assert run_query(node, "SELECT count(*), count(wage) FROM hr.staff", "maria") == [(3, 0)]
    sql = f"SELECT pay FROM hr.staff FOR VERSION AS OF {snapshot_id}"
    assert_denied(node, sql, 'unmasked column "pay"')


@pytest.mark.parametrize("physical_name", ["salary", "col-2"])
def test_replaced_delta_column_is_denied(nodes, physical_name):
    directory = write_table(nodes, "staff", "delta", physical_name)
    nodes.write_users(maria=SALARY_MASK)
    assert run_query(nodes.start_node(), "TABLE hr.staff", "maria") == [(1, None), (2, None)]
    physical_names = {"tenant": "tenant", "old_salary": physical_name, "salary": "col-3"}
    write_delta_commit(directory, 1, create_delta_metadata("staff", physical_names))
    for node in [nodes.nodes[0], nodes.start_node()]:
        assert_denied(node, "TABLE hr.staff", 'unmasked column "old_salary"')


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the log is bisected")
def test_delta_column_is_denied_after_a_rename_that_was_undone(nodes):
    directory = write_table(nodes, "staff", "delta")
    names = {"tenant": "tenant", "salary": "salary", "bonus": "bonus"}
    for version in range(1, 5):
        exchanged_names = {"salary": "bonus", "bonus": "salary"} if version == 3 else {}
        metadata = create_delta_metadata("staff", names | exchanged_names)
        write_delta_commit(directory, version, metadata)
    nodes.write_users(maria=SALARY_MASK)
    assert_denied(nodes.start_node(), "TABLE hr.staff", 'unmasked column "bonus"')


@pytest.mark.parametrize("observer", ["same node", "other node", "other node, with a commit"])
def test_table_is_denied_after_a_second_swap(nodes, iceberg_table, observer):
    catalog = iceberg_table.catalog

    def swap_tables() -> None:
        for old_name, new_name in [("staff", "swap"), ("next", "staff"), ("swap", "next")]:
            catalog.rename_table(f"hr.{old_name}", f"hr.{new_name}")

    catalog.create_table("hr.next", ROWS.schema)
    nodes.write_users(maria=f'tables = ["hr.*"], {TENANT_FILTER}')
    node = nodes.start_node()
    observing_node = node if observer == "same node" else nodes.start_node()
    run_query(node, "TABLE hr.next", "maria")
    swap_tables()
    if observer == "other node, with a commit":
        catalog.load_table("hr.staff").append(ROWS)
    run_query(observing_node, "TABLE hr.staff", "maria")
    swap_tables()
    if observer == "other node":
        time.sleep(APPROVAL_SECONDS)
    assert_denied(node, "TABLE hr.next", "is or was a name")


@pytest.mark.parametrize(
    ("policy", "is_denied"),
    [
        (TENANT_FILTER, True),
        ('row_filters."hr.staff" = "staff.TENANT = 1"', True),
        ('row_filters."hr.staff" = "staff IS NOT NULL"', True),
        ('row_filters."hr.staff" = "(details).team = 1"', True),
        ('column_masks."hr.staff.salary" = "CASE tenant WHEN 1 THEN salary END"', True),
        ('row_filters."hr.staff" = "staff.salary = 101"', False),
    ],
)
def test_time_travel_is_denied_if_a_policy_reads_a_replaced_column(
    nodes, iceberg_table, policy, is_denied
):
    details = {"team": 1, "site": 2}
    rows = pa.table({"tenant": [1], "owner": [2], "salary": [101], "details": [details]})
    iceberg_table.catalog.drop_table("hr.staff")
    table = iceberg_table.catalog.create_table("hr.staff", rows.schema)
    table.append(rows)
    sql = f"SELECT salary FROM hr.staff FOR VERSION AS OF {table.current_snapshot().snapshot_id}"
    renames = {"tenant": "old", "owner": "tenant", "details.team": "old", "details.site": "team"}
    for path, new_name in renames.items():
        table.update_schema().rename_column(path, new_name).commit()
    nodes.write_users(maria=f'tables = ["*"], {policy}')
    node = nodes.start_node()
    run_query(node, "SELECT salary FROM hr.staff", "maria")
    if is_denied:
        assert_denied(node, sql, "was another in this version")
    else:
        assert run_query(node, sql, "maria") == [(101,)]


def test_delta_time_travel_is_denied_if_a_filter_reads_a_replaced_column(nodes):
    directory = write_table(nodes, "staff", "delta")
    exchanged_names = {"tenant": "salary", "salary": "tenant"}
    write_delta_commit(directory, 1, create_delta_metadata("staff", exchanged_names))
    nodes.write_users(maria=f'tables = ["*"], {TENANT_FILTER}')
    node = nodes.start_node()
    assert run_query(node, "SELECT * FROM hr.staff FOR VERSION AS OF 1", "maria") == []
    assert_denied(node, "SELECT * FROM hr.staff FOR VERSION AS OF 0", "was another in this version")


def test_delta_column_that_was_replaced_before_any_read_is_denied(nodes):
    directory = write_table(nodes, "staff", "delta", "col-2")
    physical_names = {"tenant": "tenant", "old_salary": "col-2", "salary": "col-3"}
    for version in range(1, 9):
        actions = [create_delta_metadata("staff", physical_names)] if version == 3 else []
        write_delta_commit(directory, version, {"commitInfo": {}}, *actions)
    nodes.write_users(maria=SALARY_MASK)
    assert_denied(nodes.start_node(), "TABLE hr.staff", 'unmasked column "old_salary"')


def test_unreadable_delta_version_does_not_deny_the_table(nodes):
    directory = write_table(nodes, "staff", "delta")
    features = ["columnMapping", "futureFeature"]
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": features, "writerFeatures": features}
    write_delta_commit(directory, 1, {"protocol": protocol})
    names = {it: it for it in ["tenant", "salary", "bonus"]}
    protocol = {"minReaderVersion": 2, "minWriterVersion": 5}
    write_delta_commit(directory, 2, {"protocol": protocol}, create_delta_metadata("staff", names))
    nodes.write_users(maria=SALARY_MASK)
    assert run_query(nodes.start_node(), "SELECT salary FROM hr.staff", "maria") == [(None,)] * 2


def test_mask_of_a_dropped_column_allows_the_present_and_hides_the_past(nodes, iceberg_table):
    snapshot_id = iceberg_table.current_snapshot().snapshot_id
    iceberg_table.update_schema().delete_column("salary").commit()
    nodes.write_users(maria='tables = ["*"], column_masks."hr.staff.salary" = "salary % 10"')
    node = nodes.start_node()
    assert run_query(node, "TABLE hr.staff", "maria") == [(1,), (2,)]
    sql = f"SELECT * FROM hr.staff FOR VERSION AS OF {snapshot_id}"
    assert run_query(node, sql, "maria") == [(1, 1), (2, 1)]
    # A rebuild that renames a column drops it and adds another.
    iceberg_table.update_schema().add_column("pay", LongType()).commit()
    assert_denied(node, "TABLE hr.staff", "salary")


def test_table_that_no_filtered_user_has_read_is_protected_after_a_swap(nodes, iceberg_table):
    grants = 'tables = ["hr.*"], write_tables = ["hr.*"]'
    nodes.write_users(root=grants)
    node = nodes.start_node("--allow-writes")
    nodes.write_users(root=grants, maria=f"{grants}, {TENANT_FILTER}")
    with connect_postgres(node, "root") as connection:
        connection.execute("ALTER TABLE hr.staff RENAME TO backup")
        connection.execute("CREATE TABLE hr.staff (tenant bigint)")
    for sql in [
        "TABLE hr.backup",
        "INSERT INTO hr.backup VALUES (1, 1)",
        "TRUNCATE hr.backup",
        "DROP TABLE hr.backup",
        "ALTER TABLE hr.backup RENAME TO other",
        "CREATE OR REPLACE TABLE hr.backup (tenant bigint)",
    ]:
        assert_denied(node, sql, "is or was a name")


def test_view_of_a_policy_cannot_be_written_in_a_second_catalog(nodes, iceberg_table):
    url, nodes.catalog_url = nodes.catalog_url, f"lake={nodes.catalog_url}"
    grants = 'tables = ["*.*.*"], write_tables = ["*.*.*"]'
    row_filter = 'row_filters."hr.staff" = "tenant IN (SELECT id FROM members)"'
    nodes.write_users(root=grants, maria=f"{grants}, {row_filter}")
    node = nodes.start_node("--allow-writes", f"--catalog=second={url}")
    with connect_postgres(node, "root") as connection:
        connection.execute("CREATE VIEW hr.members AS SELECT 1 AS id")
    assert_denied(node, "CREATE OR REPLACE VIEW second.hr.members AS SELECT 2 AS id", "reads")


@pytest.mark.parametrize("grants", ['tables = ["second/hr.staff"]', "admin = true"])
def test_policy_applies_in_a_named_catalog_whose_name_ends_with_a_slash(nodes, grants):
    write_table(nodes, "staff", "parquet")
    nodes.write_users(maria=f'{grants}, row_filters."second/hr.staff" = "tenant = 1"')
    node = nodes.start_node(f"--catalog=second={nodes.catalog_url}")
    assert run_query(node, "TABLE second.hr.staff", "maria") == [(1, 101)]
