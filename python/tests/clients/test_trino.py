"""Trino's Python client and its SQLAlchemy dialect."""

import threading
from collections.abc import Iterator
from datetime import UTC, datetime
from decimal import Decimal

import pytest
import sqlalchemy
import trino
from trino.exceptions import TrinoQueryError

from support.nodes import wait_until
from support.trino_client import ENDLESS_QUERY, connect_trino, fetch_rows

from .tables import SAMPLE_COLUMNS, SAMPLE_ROW, SHIPMENT_COUNT, SHIPMENTS

SAMPLE_TYPES = [
    *["boolean", "integer", "real", "double", "date", "time(6)", "timestamp(6)", "uuid"],
    *["varbinary", "array(varchar)", "array(integer)", "decimal(38,10)"],
]


@pytest.fixture
def client(cluster) -> Iterator[trino.dbapi.Connection]:
    with connect_trino(cluster.nodes[0], catalog="lake", schema="freight") as connection:
        yield connection


@pytest.mark.parametrize("user", ["analyst", "dashboard"])
def test_rows_and_types_of_tables(cluster, user):
    cursor = connect_trino(cluster.nodes[0], user, catalog="lake").cursor()
    assert cursor.execute("SELECT * FROM lake.billing.samples").fetchall() == [list(SAMPLE_ROW)]
    assert [column.type_code.replace(" ", "") for column in cursor.description] == SAMPLE_TYPES
    rows = cursor.execute("SELECT * FROM freight.shipments ORDER BY id").fetchall()
    assert rows == [list(row.values()) for row in SHIPMENTS.to_pylist()]
    assert cursor.execute("SELECT id FROM freight.shipments WHERE id < 0").fetchall() == []
    assert [column.name for column in cursor.description] == ["id"]


def test_whole_floats_keep_their_fraction(cluster):
    client = connect_trino(cluster.nodes[0], legacy_primitive_types=True)
    rows = fetch_rows(client, "SELECT 1e0, REAL '-2', ARRAY[0e0], 1e20, nan()")
    assert repr(rows) == "[[1.0, -2.0, [0.0], 1e+20, 'NaN']]"


def test_nested_values_and_special_floats(client):
    sql = """SELECT MAP(ARRAY[1, 2], ARRAY['a"', NULL]), CAST(ROW(1, ARRAY[2.5]) AS
        ROW(a integer, b ARRAY(decimal(2, 1)))), -infinity(), NULL"""
    [[pairs, row, infinity, null]] = fetch_rows(client, sql)
    assert (pairs, row.a, row.b) == ({1: 'a"', 2: None}, 1, [Decimal("2.5")])
    assert (infinity, null) == (float("-inf"), None)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_parameters_stay_values(cluster, is_legacy):
    client = connect_trino(cluster.nodes[0], schema="freight", legacy_prepared_statements=is_legacy)
    text = 'it\'s ? -- +100%, "ü"\n'
    sql = "SELECT ?, '?', 1 -? /* ? */ FROM shipments WHERE weight > ? ORDER BY id LIMIT ?"
    assert fetch_rows(client, sql, [text, -2, Decimal("1.5"), 2]) == [[text, "?", 3]] * 2
    with pytest.raises(TrinoQueryError, match="2 parameters but 1"):
        fetch_rows(client, "SELECT ?, ?", [1])


@pytest.mark.parametrize("is_legacy", [False, True])
def test_integer_parameter_is_not_a_position(cluster, is_legacy):
    client = connect_trino(cluster.nodes[0], legacy_prepared_statements=is_legacy)
    source = "FROM (VALUES 2, 1, 3) t(x)"
    for sql, parameters, expected in [
        (f"SELECT x {source} ORDER BY ?, x DESC OFFSET ? LIMIT ?", [1, 2, 1], [[1]]),
        (f"SELECT x {source} ORDER BY mod(?, 2), (?), x DESC", [1, 1], [[3], [2], [1]]),
        (f"SELECT x {source} ORDER BY (1) DESC, ?", [9], [[3], [2], [1]]),
        (f"SELECT x {source} UNION SELECT 4 ORDER BY ?, x DESC LIMIT 1", [1], [[4]]),
        (f"SELECT count(*) {source} GROUP BY ?", [1], [[3]]),
        (f"SELECT count(*) {source} GROUP BY DISTINCT (x > 0, ?)", [1], [[3]]),
        (f"SELECT ? / x {source} GROUP BY ? / x ORDER BY 1", [2, 2], [[0], [1], [2]]),
    ]:
        assert fetch_rows(client, sql, parameters) == expected, sql
    with pytest.raises(TrinoQueryError, match="GROUP BY"):
        fetch_rows(client, f"SELECT x {source} GROUP BY ?", [1])


def test_prepared_statement_is_described_and_deallocated(client):
    fetch_rows(client, "PREPARE Heavy FROM SELECT id, weight FROM shipments WHERE id = ?")
    assert fetch_rows(client, "EXECUTE heavy USING 2 * 3") == [[6, Decimal("1.50")]]
    assert fetch_rows(client, "DESCRIBE INPUT heavy") == [[0, "bigint"]]
    columns = fetch_rows(client, "DESCRIBE OUTPUT heavy")
    assert [(it[0], it[4]) for it in columns] == [("id", "bigint"), ("weight", "decimal(9,2)")]
    # The client goes on sending its last header once it has no prepared statement.
    fetch_rows(client, "PREPARE other FROM SELECT 1")
    fetch_rows(client, "DEALLOCATE PREPARE heavy")
    with pytest.raises(TrinoQueryError, match="does not exist"):
        fetch_rows(client, "EXECUTE heavy USING 1")


def test_use_and_listings(client):
    assert fetch_rows(client, "SHOW CATALOGS") == [["lake"], ["system"]]
    schemas = [["billing"], ["freight"], ["information_schema"], ["system"]]
    assert fetch_rows(client, "SHOW SCHEMAS FROM lake") == schemas
    assert fetch_rows(client, "SHOW TABLES LIKE 'ship%'") == [["shipments"]]
    fetch_rows(client, 'USE iceberg."Billing"')
    assert fetch_rows(client, "SHOW TABLES FROM iceberg.billing") == [["samples"]]
    pairs = zip(SAMPLE_COLUMNS, SAMPLE_TYPES, strict=True)
    columns = [[it[0].lower(), name, "", ""] for it, name in pairs]
    assert fetch_rows(client, "DESCRIBE SAMPLES") == columns
    assert fetch_rows(client, "SELECT quantity FROM iceberg.billing.samples") == [[-7]]


def test_metadata_tables_of_jdbc(client):
    sql = r"""SELECT TABLE_CAT, COLUMN_NAME, DATA_TYPE, TYPE_NAME, COLUMN_SIZE, DECIMAL_DIGITS,
        IS_NULLABLE FROM system.jdbc.columns WHERE TABLE_SCHEM LIKE 'fre%' ESCAPE '\'
        AND TABLE_NAME LIKE 'shipments' ESCAPE '\' ORDER BY TABLE_CAT, ORDINAL_POSITION"""
    assert fetch_rows(client, sql) == [
        ["lake", "id", -5, "bigint", 19, None, "NO"],
        ["lake", "city", 12, "varchar", 2**31 - 1, None, "YES"],
        ["lake", "weight", 3, "decimal(9,2)", 9, 2, "YES"],
        ["lake", "shipped_at", 2014, "timestamp(6) with time zone", 35, 6, "YES"],
    ]
    sql = "SELECT table_name, table_type FROM system.jdbc.tables WHERE table_schem = 'billing'"
    assert fetch_rows(client, sql) == [["samples", "TABLE"]]
    sql = "SELECT data_type FROM system.jdbc.types WHERE type_name = 'decimal'"
    assert fetch_rows(client, sql) == [[3]]
    assert fetch_rows(client, "SELECT count(*) FROM system.jdbc.procedures") == [[0]]


@pytest.mark.parametrize("limits", [("0.5s", "1h"), ("1h", "0.5s")])
def test_shorter_time_limit_applies(client, limits):
    for name, limit in zip(["run", "execution"], limits, strict=True):
        fetch_rows(client, f"SET SESSION query_max_{name}_time = '{limit}'")
    assert ["statement_timeout", "500ms"] in [it[:2] for it in fetch_rows(client, "SHOW SESSION")]
    with pytest.raises(TrinoQueryError, match="EXCEEDED_TIME_LIMIT"):
        fetch_rows(client, ENDLESS_QUERY)


def test_session_properties(client):
    fetch_rows(client, "SET SESSION join_distribution_type = 'BROADCAST'")
    fetch_rows(client, "SET SESSION shoal.workload_class = 'dashboard'")
    fetch_rows(client, "SET SESSION query_max_run_time = '0.01m'")
    properties = {name: value for name, value, *_ in fetch_rows(client, "SHOW SESSION")}
    assert properties["statement_timeout"] == "600ms"
    assert properties["shoal.workload_class"] == "dashboard"
    with pytest.raises(TrinoQueryError, match="statement timeout"):
        fetch_rows(client, ENDLESS_QUERY)
    fetch_rows(client, "RESET SESSION query_max_run_time")
    assert ["statement_timeout", "0"] in [it[:2] for it in fetch_rows(client, "SHOW SESSION")]
    with pytest.raises(TrinoQueryError, match="parse_decimal_literals_as_double"):
        fetch_rows(client, "SET SESSION parse_decimal_literals_as_double = true")


def test_time_zone_offsets_are_east_of_greenwich(cluster):
    client = connect_trino(cluster.nodes[0], timezone="Asia/Tokyo")
    sql = "SELECT CAST(TIMESTAMP '2025-01-01 12:00:00' AS timestamp with time zone)"
    assert fetch_rows(client, sql) == [[datetime(2025, 1, 1, 3, tzinfo=UTC)]]
    fetch_rows(client, "SET TIME ZONE '+05:30'")
    assert fetch_rows(client, sql) == [[datetime(2025, 1, 1, 6, 30, tzinfo=UTC)]]
    fetch_rows(client, "SET TIME ZONE LOCAL")
    assert fetch_rows(client, sql) == [[datetime(2025, 1, 1, 3, tzinfo=UTC)]]


@pytest.mark.parametrize(
    ("sql", "expected_name"),
    [
        ("SELEC 1", "SYNTAX_ERROR"),
        ("SELECT 1; SELECT 2", "SYNTAX_ERROR"),
        ("EXECUTE IMMEDIATE 'SELECT ?' USING 1) + (2", "SYNTAX_ERROR"),
        ("SELECT * FROM missing", "TABLE_NOT_FOUND"),
        ("DESCRIBE missing", "TABLE_NOT_FOUND"),
        ("SELECT missing FROM shipments", "COLUMN_NOT_FOUND"),
        ("SELECT 1 / id FROM shipments", "DIVISION_BY_ZERO"),
        ("DROP TABLE shipments", "READ_ONLY_VIOLATION"),
        ("SHOW STATS FOR shipments", "NOT_SUPPORTED"),
        ("START TRANSACTION ISOLATION LEVEL REPEATABLE READ", "NOT_SUPPORTED"),
        ("COMMIT", "NOT_IN_TRANSACTION"),
    ],
)
def test_errors_have_the_names_of_trino(client, sql, expected_name):
    with pytest.raises(TrinoQueryError) as raised:
        fetch_rows(client, sql)
    assert raised.value.error_name == expected_name


def test_transaction_and_explain(cluster):
    level = trino.transaction.IsolationLevel.READ_COMMITTED
    with connect_trino(cluster.nodes[0], schema="freight", isolation_level=level) as client:
        sql = "SELECT count(*) FROM shipments"
        assert fetch_rows(client, sql) == [[SHIPMENT_COUNT]]
        [[plan]], [[report]] = (fetch_rows(client, f"EXPLAIN {it} {sql}") for it in ["", "ANALYZE"])
    assert "stage" in plan.lower()
    assert "succeeded" in report.lower()


@pytest.mark.parametrize("uses_procedure", [False, True])
def test_cancellation(cluster, client, uses_procedure):
    cursor, other_node = client.cursor(), connect_trino(cluster.nodes[1])

    def list_states() -> list:
        sql = f"SELECT state FROM system.queries WHERE query_id = '{cursor.query_id}'"
        return fetch_rows(other_node, sql)

    def cancel_query() -> None:
        wait_until(lambda: list_states() == [["running"]])
        if uses_procedure:
            call = f"CALL system.runtime.kill_query(query_id => '{cursor.query_id}', message => '')"
            fetch_rows(other_node, call)
        else:
            cursor.cancel()

    thread = threading.Thread(target=cancel_query)
    thread.start()
    try:
        cursor.execute(ENDLESS_QUERY)
    except TrinoQueryError as error:
        assert error.error_name == "USER_CANCELED"
    thread.join()
    wait_until(lambda: list_states() == [["cancelled"]])


def test_sqlalchemy_reflects_and_queries(cluster):
    engine = sqlalchemy.create_engine(f"trino://analyst@{cluster.nodes[0]['http']}/lake/freight")
    inspector = sqlalchemy.inspect(engine)
    assert "billing" in inspector.get_schema_names()
    assert sorted(inspector.get_table_names()) == ["Route Plans", "shipments"]
    assert inspector.get_view_names() == []
    assert not inspector.has_table("missing")
    table = sqlalchemy.Table("shipments", sqlalchemy.MetaData(), autoload_with=engine)
    types = [column.type.compile(engine.dialect) for column in table.columns]
    assert types == ["BIGINT", "VARCHAR", "DECIMAL(9, 2)", "TIMESTAMP(6) WITH TIME ZONE"]
    query = sqlalchemy.select(table.c.id).where(table.c.city == "Zürich").order_by(table.c.id)
    with engine.connect() as connection:
        assert connection.scalars(query.offset(1).limit(2)).all() == [5, 9]
