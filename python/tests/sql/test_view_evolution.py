"""Views whose tables change their schemas, on one node with an SQLite catalog."""

import time
from contextlib import contextmanager, suppress
from pathlib import Path
from uuid import uuid4

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import StringType

from shoal_tpch.views import create_view_metadata, register_view
from support.nodes import run_node

ROWS = pa.table({"origin": ["Oslo"], "destination": ["Rome"]})
EXPECTED_ROWS = [("Oslo", "Rome")]
COLUMNS = {"origin": "string", "destination": "string"}
UNION = "SELECT * FROM fixed WHERE false UNION ALL SELECT * FROM changed"
SUBQUERY = "SELECT * FROM fixed WHERE EXISTS (SELECT 1 FROM changed WHERE origin = 'Oslo')"
DIALECTS = ["postgresql", "spark", "trino"]
STALE_MESSAGE = 'no longer matches its schema: a column of "changed"'
UNKNOWN_MESSAGE = 'columns that "changed" had at its creation'


@pytest.fixture(scope="module")
def catalog(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lake")
    return SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    return tmp_path_factory.mktemp("ledger")


@pytest.fixture(scope="module")
def connection(catalog, binary_directory, ledger, tmp_path_factory):
    with connect_to_new_node(
        catalog, binary_directory, ledger, tmp_path_factory.mktemp("node")
    ) as connection:
        yield connection


@contextmanager
def connect_to_new_node(catalog, binary_directory, ledger, directory):
    command = [binary_directory / "shoal", "node", "--catalog", catalog.properties["uri"]]
    command += ["--ledger", ledger.as_uri(), "--threads=2"]
    command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
    with (
        run_node(command, directory) as node,
        psycopg.connect(f"postgresql://analyst@{node['pg']}/shoal", autocommit=True) as connection,
    ):
        yield connection


def create_unique_timestamp():
    """Return a millisecond in which no table was committed."""
    time.sleep(0.002)
    timestamp_ms = time.time_ns() // 1_000_000
    time.sleep(0.002)
    return timestamp_ms


class Namespace:
    """Has the equal tables `fixed` and `changed`."""

    def __init__(self, catalog, connection):
        self.catalog, self.connection, self.name = catalog, connection, f"db_{uuid4().hex}"
        catalog.create_namespace(self.name)
        properties = {"write.metadata.previous-versions-max": "3"}
        self.fixed, self.changed = (
            catalog.create_table((self.name, name), ROWS.schema, properties=properties)
            for name in ["fixed", "changed"]
        )
        self.fixed.append(ROWS)
        self.changed.append(ROWS)

    def create_view(self, sql, dialect="postgresql", name="v", timestamp_ms=None):
        metadata = create_view_metadata(self.name, {dialect: sql}, COLUMNS)
        timestamp_ms = create_unique_timestamp() if timestamp_ms is None else timestamp_ms
        metadata["versions"][-1]["timestamp-ms"] = timestamp_ms
        register_view(self.catalog, self.name, name, metadata)
        return metadata

    def read_view(self, name="v"):
        return self.connection.execute(f"SELECT * FROM {self.name}.{name}").fetchall()


@pytest.fixture
def namespace(catalog, connection):
    return Namespace(catalog, connection)


def move_column(table):
    table.update_schema().move_first("destination").commit()


def add_column(table):
    table.update_schema().add_column("note", StringType()).commit()
    table.append(ROWS.append_column("note", [["new"]]))


def rename_column(table):
    table.update_schema().rename_column("origin", "source").commit()


def swap_names(table):
    rename_column(table)
    table.update_schema().rename_column("destination", "origin").commit()
    table.update_schema().rename_column("source", "destination").commit()


def recreate_table(table, names=("destination", "origin")):
    table.catalog.drop_table(table.name())
    table.catalog.create_table(table.name(), ROWS.select(names).schema).append(ROWS.select(names))


def drop_column(table):
    table.update_schema().delete_column("origin").commit()


def delete_earlier_metadata(table):
    for entry in table.metadata.metadata_log:
        Path(entry.metadata_file.removeprefix("file://")).unlink()


@pytest.mark.parametrize(
    ("change_schema", "sql"),
    [
        (move_column, UNION),
        (
            move_column,
            "SELECT * FROM changed UNION SELECT c.* FROM fixed c",
        ),
        (
            move_column,
            "WITH c AS (SELECT * FROM changed) SELECT origin, destination FROM fixed"
            " INTERSECT SELECT * FROM c",
        ),
        (move_column, "SELECT a, b FROM (SELECT * FROM changed) c (a, b)"),
        (move_column, "SELECT a, b FROM changed c (a, b)"),
        (move_column, "SELECT * FROM fixed WHERE (origin, destination) IN (SELECT * FROM changed)"),
        (add_column, "SELECT DISTINCT * FROM changed JOIN fixed USING (origin, destination)"),
        (add_column, "SELECT origin, destination FROM (SELECT DISTINCT * FROM changed) c"),
        (
            add_column,
            "SELECT note, b FROM fixed f (note, b)"
            " WHERE EXISTS (SELECT 1 FROM changed WHERE origin = note)",
        ),
        (rename_column, UNION),
        (rename_column, SUBQUERY),
        (rename_column, "SELECT origin, c.destination FROM changed c"),
        (swap_names, "SELECT origin, destination FROM changed"),
        (swap_names, "SELECT * FROM changed"),
        (drop_column, "SELECT 'Oslo', destination FROM (SELECT * FROM changed) c"),
    ],
)
def test_view_keeps_its_rows_after_a_schema_change(namespace, change_schema, sql):
    namespace.create_view(sql)
    assert namespace.read_view() == EXPECTED_ROWS
    change_schema(namespace.changed)
    assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("change_schema", "dialect"),
    [*((drop_column, it) for it in DIALECTS), (rename_column, "spark"), (rename_column, "trino")],
)
def test_removed_name_does_not_bind_to_an_outer_table(namespace, change_schema, dialect):
    namespace.create_view(SUBQUERY, dialect)
    change_schema(namespace.changed)
    with pytest.raises(psycopg.Error, match=STALE_MESSAGE):
        namespace.read_view()
    namespace.create_view(SUBQUERY, dialect)
    assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize("dialect", ["spark", "trino"])
def test_foreign_view_that_would_swap_moved_columns_is_stale(namespace, dialect):
    namespace.create_view(UNION, dialect)
    move_column(namespace.changed)
    with pytest.raises(psycopg.Error, match=STALE_MESSAGE):
        namespace.read_view()
    move_column(namespace.fixed)
    assert namespace.read_view() == EXPECTED_ROWS


def test_schema_is_found_beyond_the_current_metadata_log(namespace):
    namespace.create_view(UNION, name="earlier")
    move_column(namespace.changed)
    for dialect in DIALECTS:
        namespace.create_view(UNION, dialect, name=dialect)
    for index in range(7):
        namespace.changed.transaction().set_properties(index=index).commit_transaction()
    assert namespace.read_view("earlier") == EXPECTED_ROWS
    assert [namespace.read_view(dialect) for dialect in DIALECTS] == [[("Rome", "Oslo")]] * 3


def test_snapshots_identify_the_schema_without_earlier_metadata(namespace):
    namespace.create_view("SELECT DISTINCT a, b FROM changed c (a, b)")
    namespace.changed.append(ROWS)
    move_column(namespace.changed)
    delete_earlier_metadata(namespace.changed)
    assert namespace.read_view() == EXPECTED_ROWS


def test_unknown_schema_fails_only_a_view_that_depends_on_it(namespace):
    namespace.create_view(UNION)
    namespace.create_view("SELECT DISTINCT * FROM changed", name="by_name")
    move_column(namespace.changed)
    delete_earlier_metadata(namespace.changed)
    assert namespace.read_view("by_name") == EXPECTED_ROWS
    with pytest.raises(psycopg.Error, match=UNKNOWN_MESSAGE):
        namespace.read_view()


def test_unknown_time_of_an_added_column_keeps_a_union_readable(namespace):
    for table in [namespace.fixed, namespace.changed]:
        table.update_schema().add_column("note", StringType()).commit()
    namespace.create_view(f"SELECT origin, destination FROM ({UNION}) u")
    for table in [namespace.fixed, namespace.changed]:
        table.transaction().set_properties(owner="ops").commit_transaction()
        delete_earlier_metadata(table)
    assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT origin, destination FROM (SELECT DISTINCT * FROM changed) c",
        "SELECT origin, destination FROM changed a NATURAL JOIN changed b",
        "SELECT note, b FROM fixed f (note, b) WHERE note IN (SELECT note FROM changed)",
    ],
)
def test_view_that_may_have_read_an_added_column_is_refused(namespace, sql):
    namespace.create_view(sql)
    add_column(namespace.changed)
    delete_earlier_metadata(namespace.changed)
    with pytest.raises(psycopg.Error, match=UNKNOWN_MESSAGE):
        namespace.read_view()


def test_view_that_compares_a_dropped_column_is_stale(namespace):
    namespace.create_view("SELECT 'Oslo', destination FROM (SELECT DISTINCT * FROM changed) c")
    drop_column(namespace.changed)
    with pytest.raises(psycopg.Error, match=STALE_MESSAGE):
        namespace.read_view()


def test_view_without_a_timestamp_has_the_time_of_its_file(namespace):
    namespace.create_view(UNION, name="earlier", timestamp_ms=0)
    # The clock of a file system is coarse.
    time.sleep(0.05)
    move_column(namespace.changed)
    time.sleep(0.05)
    namespace.create_view(UNION, name="later", timestamp_ms=0)
    assert namespace.read_view("earlier") == EXPECTED_ROWS
    assert namespace.read_view("later") == [("Rome", "Oslo")]


def test_view_keeps_its_rows_after_an_inner_view_moves_a_column(namespace):
    metadata = namespace.create_view("SELECT origin, destination FROM fixed", name="base")
    namespace.create_view("SELECT a, b FROM base c (a, b)")
    texts = {"postgresql": "SELECT destination, origin FROM fixed"}
    replacement = create_view_metadata(namespace.name, texts, dict(reversed(COLUMNS.items())))
    ids = {"version-id": 3, "schema-id": 1, "timestamp-ms": create_unique_timestamp()}
    metadata["schemas"].append(replacement["schemas"][0] | {"schema-id": 1})
    metadata["versions"].append(replacement["versions"][-1] | ids)
    register_view(namespace.catalog, namespace.name, "base", metadata | {"current-version-id": 3})
    assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize("commit_count", [0, 7])
def test_view_ignores_the_first_schema_of_a_recreated_table(namespace, commit_count):
    namespace.create_view(
        "SELECT * FROM fixed WHERE EXISTS (SELECT 1 FROM changed WHERE destination IS NULL)"
    )
    rows, name = ROWS.select(["origin"]), namespace.changed.name()
    namespace.catalog.drop_table(name)
    table = namespace.catalog.create_table(name, rows.schema, properties=namespace.fixed.properties)
    table.append(rows)
    table.update_schema().union_by_name(ROWS.schema).commit()
    for _ in range(commit_count):
        table.append(ROWS)
    assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize(
    "sql",
    [
        UNION,
        "SELECT a, b FROM changed c (a, b)",
        "WITH c (a, b) AS (SELECT * FROM changed) SELECT a, b FROM c",
        "SELECT origin, destination FROM (SELECT * FROM changed ORDER BY 1 LIMIT 1) c",
        "SELECT * FROM fixed WHERE (origin, destination) IN (SELECT * FROM changed)",
        "SELECT a, b FROM fixed f (a, b) WHERE EXISTS (SELECT 1 FROM changed WHERE origin = a)",
    ],
)
def test_only_a_stored_binding_survives_the_recreation_of_a_table(namespace, sql):
    namespace.create_view(sql)
    namespace.create_view(sql, name="unread")
    assert namespace.read_view() == EXPECTED_ROWS
    recreate_table(namespace.changed)
    assert namespace.read_view() == EXPECTED_ROWS
    with pytest.raises(psycopg.Error, match=UNKNOWN_MESSAGE):
        namespace.read_view("unread")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K16: no file dates the table")
def test_unread_view_does_not_swap_the_columns_of_an_old_recreated_table(namespace):
    namespace.create_view(UNION)
    rows, name = ROWS.select(["destination", "origin"]), namespace.changed.name()
    namespace.catalog.drop_table(name)
    table = namespace.catalog.create_table(name, rows.schema, properties=namespace.fixed.properties)
    first_metadata_path = Path(table.metadata_location.removeprefix("file://"))
    for index in range(7):
        table.transaction().set_properties(index=index).commit_transaction()
    table.append(rows)
    table.transaction().set_properties(index=7).commit_transaction()
    first_metadata_path.unlink()
    delete_earlier_metadata(table)
    with suppress(psycopg.errors.SyntaxErrorOrAccessRuleViolation):
        assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize("dialect", DIALECTS)
def test_name_that_a_recreated_table_lacks_does_not_bind_to_an_outer_table(namespace, dialect):
    namespace.create_view(SUBQUERY, dialect)
    recreate_table(namespace.changed, ["destination"])
    with pytest.raises(psycopg.Error, match=UNKNOWN_MESSAGE):
        namespace.read_view()


@pytest.mark.parametrize("dialect", DIALECTS)
def test_view_that_uses_only_names_reads_a_recreated_table(namespace, dialect):
    namespace.create_view("SELECT DISTINCT * FROM changed WHERE origin > ''", dialect)
    recreate_table(namespace.changed)
    assert namespace.read_view() == EXPECTED_ROWS


@pytest.mark.parametrize("change_schema", [drop_column, rename_column, move_column])
def test_whole_row_reference_depends_on_no_column(namespace, change_schema):
    namespace.create_view("SELECT destination, count(c.*)::text FROM changed c GROUP BY 1")
    change_schema(namespace.changed)
    assert namespace.read_view() == [("Rome", "1")]


def test_wildcard_beside_a_whole_row_reference_keeps_its_order(namespace):
    namespace.create_view(f"{UNION} WHERE to_jsonb(changed) IS NOT NULL")
    move_column(namespace.changed)
    assert namespace.read_view() == EXPECTED_ROWS


def test_whole_row_reference_has_added_columns(namespace):
    namespace.create_view("SELECT origin, to_jsonb(c) ->> 'note' FROM changed c")
    add_column(namespace.changed)
    assert ("Oslo", "new") in namespace.read_view()


def test_view_is_readable_after_snapshot_expiry(namespace, binary_directory, ledger, tmp_path):
    table = namespace.changed
    add_column(table)
    namespace.create_view("SELECT origin, destination FROM (SELECT DISTINCT * FROM changed) c")
    assert namespace.read_view() == EXPECTED_ROWS * 2
    expired_ids = [snapshot.snapshot_id for snapshot in table.snapshots()]
    table.append(ROWS)
    table.maintenance.expire_snapshots().by_ids(expired_ids).commit()
    delete_earlier_metadata(table)
    with connect_to_new_node(namespace.catalog, binary_directory, ledger, tmp_path) as connection:
        namespace.connection = connection
        assert namespace.read_view() == EXPECTED_ROWS * 2


@pytest.mark.parametrize(
    ("change_schema", "sql"),
    [
        (
            move_column,
            "SELECT max(origin) OVER (PARTITION BY origin) a,"
            " max(destination) OVER (PARTITION BY destination) b FROM changed",
        ),
        (
            drop_column,
            "SELECT 'Oslo' origin, destination FROM (SELECT DISTINCT * FROM changed) c",
        ),
    ],
)
def test_foreign_view_is_readable_after_an_unrelated_change(namespace, change_schema, sql):
    namespace.create_view(sql, "trino")
    change_schema(namespace.changed)
    assert namespace.read_view() == EXPECTED_ROWS
