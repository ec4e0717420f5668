"""What a column stores for a value: casts by dialect, declared types, structs and defaults."""

from datetime import UTC, date, datetime
from decimal import Decimal
from itertools import count
from uuid import UUID

import psycopg
import pyarrow as pa
import pytest
import trino
from adbc_driver_flightsql import dbapi as flight_sql
from psycopg import errors

from shoal_check.cluster import run_cluster

TABLE_NUMBERS = count()
NEW_YORK_TIME = "TIMESTAMP '2024-01-01 23:30 America/New_York'"


def create_name() -> str:
    return f"db.assigned_{next(TABLE_NUMBERS)}"


def fetch_rows(connection, sql):
    return connection.execute(sql).fetchall()


@pytest.fixture
def trino_cursor(cluster):
    host, port = cluster.nodes[0]["http"].split(":")
    return trino.dbapi.connect(host, int(port), "dbt", catalog="lake", schema="db").cursor()


# The expected values are those of Trino 434.
@pytest.mark.parametrize(
    ("type_name", "value", "expected"),
    [
        ("bigint", "2.5e0", 3),
        ("decimal(12, 2)", "REAL '12345.67'", Decimal("12345.67")),
        ("decimal(20, 6)", "1767225600.123456e0", Decimal("1767225600.123456")),
        ("array(date)", f"ARRAY[{NEW_YORK_TIME}]", [date(2024, 1, 1)]),
        ("map(varchar, integer)", "MAP(ARRAY['k'], ARRAY[0.5e0])", {"k": 1}),
        ("row(a integer, b integer)", "CAST(ROW(1, 2) AS row(b integer, a integer))", (1, 2)),
        (
            "array(timestamp(6) with time zone)",
            f"ARRAY[{NEW_YORK_TIME}]",
            [datetime(2024, 1, 2, 4, 30, tzinfo=UTC)],
        ),
    ],
)
def test_trinos_dialect_applies_trinos_casts(trino_cursor, type_name, value, expected):
    name = create_name()
    for sql in [
        f"CREATE TABLE {name} (id integer, v {type_name})",
        f"INSERT INTO {name} VALUES (1, {value}), (2, NULL)",
        f"UPDATE {name} SET v = {value} WHERE id = 2",
        f"MERGE INTO {name} USING (VALUES 3) s (k) ON id = k"
        f" WHEN NOT MATCHED THEN INSERT VALUES (k, {value})",
    ]:
        trino_cursor.execute(sql).fetchall()
    assert trino_cursor.execute(f"SELECT v FROM {name}").fetchall() == [[expected]] * 3


def test_trinos_dialect_refuses_a_number_for_text(trino_cursor):
    name = create_name()
    trino_cursor.execute(f"CREATE TABLE {name} (v varchar)").fetchall()
    with pytest.raises(trino.exceptions.TrinoUserError, match="is of type varchar"):
        trino_cursor.execute(f"INSERT INTO {name} VALUES 1e0").fetchall()


@pytest.mark.parametrize("is_temporary", [False, True])
def test_column_keeps_its_precision_and_length(connection, is_temporary):
    name = "pg_temp.declared" if is_temporary else create_name()
    columns = "a timestamp(0), b timestamptz(3), c time(0), d timestamp(0)[], e char(4)"
    connection.execute(f"BEGIN; CREATE TABLE {name} ({columns}); COMMIT")
    values = ["2024-01-31 23:59:59.7", "2024-01-31 10:00:00.12345Z", "10:00:00.6"]
    values += ['{"2024-01-01 00:00:00.5"}', "ab "]
    connection.execute(f"INSERT INTO {name} VALUES (%s, %s, %s, %s, %s)", values)
    with connection.transaction(), connection.cursor().copy(f"COPY {name} FROM STDIN") as upload:
        upload.write_row(values)
    sql = f"SELECT concat_ws('|', a, b, c, d[1]) FROM {name} WHERE e = 'ab '"
    text = "2024-02-01 00:00:00|2024-01-31 10:00:00.123+00|10:00:01|2024-01-01 00:00:01"
    assert fetch_rows(connection, sql) == [(text,)] * 2
    with pytest.raises(errors.DataError, match="too long"):
        connection.execute(f"INSERT INTO {name} (e) VALUES ('abcde')")


def test_replaced_table_has_the_precision_of_its_new_definition(connection):
    name, value = create_name(), "'2024-01-01 00:00:00.7'"
    with connection.transaction():
        connection.execute(f"CREATE TABLE {name} AS SELECT NULL::timestamp(0) AS v")
    connection.execute(f"UPDATE {name} SET v = {value}")
    assert fetch_rows(connection, f"SELECT v::time::text FROM {name}") == [("00:00:01",)]
    connection.execute(f"CREATE OR REPLACE TABLE {name} (v timestamp)")
    connection.execute(f"INSERT INTO {name} VALUES ({value})")
    assert fetch_rows(connection, f"SELECT v::time::text FROM {name}") == [("00:00:00.7",)]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("c", "a  "),
        ("c = 'a' AND c IN ('a  ', 'x')", True),
        ("c LIKE 'a__'", True),
        ("length(c)", 1),
        ("c || '.'", "a."),
        ("concat(c, '.')", "a  ."),
        ("to_json(padded) ->> 'c'", "a  "),
        ("coalesce(c, 'x')", "a  "),
        ("max(c) OVER ()", "a  "),
    ],
)
def test_char_column_is_padded(connection, expression, expected):
    connection.execute("CREATE TEMP TABLE padded (c char(3)); INSERT INTO padded VALUES ('a ')")
    assert fetch_rows(connection, f"SELECT {expression} FROM padded") == [(expected,)]


@pytest.mark.parametrize("schema", ["db", "pg_temp"])
def test_char_value_matches_its_row(connection, schema):
    name = create_name().replace("db", schema)
    connection.execute(f"CREATE TABLE {name} (id int, c char(3))")
    connection.execute(f"CREATE VIEW {name}_view AS TABLE {name}")
    for row in enumerate(["a", "b ", "c    "]):
        connection.execute(f"INSERT INTO {name} VALUES (%s, %s)", row)
        [(read_value,)] = fetch_rows(connection, f"SELECT c FROM {name} WHERE id = {row[0]}")
        for value in (row[1], read_value):
            for source in (f"{name} WHERE c = %s::varchar", f"{name}_view WHERE c = %s"):
                assert connection.execute(f"SELECT id FROM {source}", [value]).fetchall() == [
                    row[:1]
                ]


def test_char_length_does_not_cut_stored_values(cluster, connection):
    name = create_name()
    connection.execute(f"CREATE TABLE {name} AS SELECT 'abcdef' AS c")
    snapshot_id = cluster.load_table(name).current_snapshot().snapshot_id
    connection.execute(f"CREATE OR REPLACE TABLE {name} (c char(3))")
    cluster.load_table(name).append(pa.table({"c": ["uvwxyz"]}))
    connection.execute(f"UPDATE {name} SET c = 'a' WHERE c LIKE '%w'")
    sql = f"SELECT c FROM {name} UNION ALL SELECT c FROM {name} FOR VERSION AS OF {snapshot_id}"
    assert sorted(fetch_rows(connection, sql)) == [("abcdef",), ("uvwxyz",)]


def test_numeric_without_precision_is_not_rounded(connection):
    name, long_number = create_name(), "0.123456789012345678901"
    connection.execute(f"BEGIN; CREATE TABLE {name} (v numeric, list numeric[]); COMMIT")
    connection.execute(f"INSERT INTO {name} VALUES (1 / 3.0, '{{2.5}}'), (1.5{'0' * 30}, NULL)")
    for sql in [
        f"INSERT INTO {name} VALUES ({long_number})",
        f"INSERT INTO {name} VALUES (1 / 30000.0), ('-{long_number}'::numeric)",
        f"INSERT INTO {name} SELECT {long_number}",
        f"INSERT INTO {name} SELECT abs(x) FROM (SELECT {long_number}::numeric(38, 21) AS x) s",
        f"UPDATE {name} SET list = ARRAY[{long_number}]",
    ]:
        with pytest.raises(errors.NumericValueOutOfRange, match="20 decimal places"):
            connection.execute(sql)
    with pytest.raises(errors.NumericValueOutOfRange, match="20 decimal places"):
        connection.execute(f"UPDATE {name} SET v = %s", [Decimal(long_number)])
    with (
        pytest.raises(errors.NumericValueOutOfRange, match="20 decimal places"),
        connection.cursor().copy(f"COPY {name} (v) FROM STDIN") as upload,
    ):
        upload.write_row([long_number])
    expected = [(Decimal(f"0.{'3' * 20}"), [Decimal("2.5")]), (Decimal("1.5"), None)]
    assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == expected
    with pytest.raises(errors.NumericValueOutOfRange, match="too small"):
        connection.execute(f"CREATE TABLE {create_name()} AS SELECT v / 1e25 AS v FROM {name}")


def test_computed_numeric_column_has_one_scale_inside_and_outside_a_transaction(connection):
    query = "SELECT n / 3.0 * 0.19 AS v, round(n / 3.0, 2) FROM generate_series(1, 1) s (n)"
    for pattern in ("{}", "BEGIN; {}; COMMIT"):
        name = create_name()
        connection.execute(pattern.format(f"CREATE TABLE {name} AS {query}"))
        assert str(fetch_rows(connection, f"TABLE {name}")) == str(fetch_rows(connection, query))


def test_numeric_column_accepts_arithmetic(connection):
    name = create_name()
    connection.execute(f"CREATE TABLE {name} (v numeric); INSERT INTO {name} VALUES (100)")
    for sql in [
        f"UPDATE {name} SET v = v / 1.19",
        f"UPDATE {name} SET v = v * 1.07",
        f"MERGE INTO {name} USING (SELECT v * 1.07 AS w FROM {name}) s ON true"
        " WHEN MATCHED THEN UPDATE SET v = w",
        f"BEGIN; INSERT INTO {name} SELECT v * 0.1 FROM {name}; COMMIT",
        f"INSERT INTO {name} VALUES (1), (1 / 30000.0)",
    ]:
        connection.execute(sql)
    expected = ["0.00003333333333333333", "1", "9.62100840336134453782", "96.21008403361344537815"]
    assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == [(Decimal(it),) for it in expected]
    with pytest.raises(errors.NumericValueOutOfRange, match=r'"v".*nine significant digits'):
        connection.execute(f"INSERT INTO {name} SELECT * FROM (VALUES (1.2345e-20), (1)) s")


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("UPDATE {0} SET v = price * (0.05 / 12)", "0.08329166666666666673"),
        ("INSERT INTO {0} (v) SELECT price * (1 / 3.0) FROM {0}", "6.66333333333333333327"),
        ("INSERT INTO {0} (v) SELECT 1 / 30000.0", "0.00003333333333333333"),
        (
            "MERGE INTO {0} USING (SELECT 0.05 / 12 AS rate) s ON true"
            " WHEN MATCHED THEN UPDATE SET v = price * rate",
            "0.08329166666666666673",
        ),
    ],
)
def test_numeric_column_rounds_a_constant_quotient(connection, statement, expected):
    name = create_name()
    connection.execute(f"CREATE TABLE {name} (price numeric(12, 2), v numeric)")
    connection.execute(f"INSERT INTO {name} VALUES (19.99, NULL)")
    connection.execute(statement.format(name))
    assert fetch_rows(connection, f"SELECT max(v) FROM {name}") == [(Decimal(expected),)]


@pytest.mark.parametrize("pattern", ["{}", "BEGIN; {}; COMMIT"])
@pytest.mark.parametrize("expression", ["sum(n)", "round(sum(n) / 1.0)"])
def test_computed_column_refuses_a_value_that_it_would_round(connection, pattern, expression):
    name, source = create_name(), f"(VALUES ({10**18}::bigint)) s (n)"
    sql = (
        f"CREATE TABLE {name} AS SELECT {expression} AS v, 1::numeric(9, 2) AS fixed FROM {source}"
    )
    connection.execute(pattern.format(sql))
    for sql in [
        f"INSERT INTO {name} VALUES (12.345)",
        f"INSERT INTO {name} VALUES (3 / 2.0)",
        f"INSERT INTO {name} SELECT 1234567890.5",
        f"INSERT INTO {name} SELECT * FROM (VALUES (12.345)) s",
        f"INSERT INTO {name} SELECT * FROM (VALUES (1234567890.5)) s",
        f"INSERT INTO {name} SELECT fixed + 0.5 FROM {name}",
        f"UPDATE {name} SET v = fixed * 1.07",
        f"UPDATE {name} SET (v, fixed) = (SELECT 1234567890.5, 1)",
        f"MERGE INTO {name} USING (SELECT 1.5 w) s ON true WHEN MATCHED THEN UPDATE SET v = v + w",
    ]:
        with pytest.raises(errors.NumericValueOutOfRange, match='column "v"'):
            connection.execute(sql)
    connection.execute(f"INSERT INTO {name} VALUES (200.0, 12.345)")
    connection.execute(f"UPDATE {name} SET v = v * 1.07 WHERE v = 200")
    rows = fetch_rows(connection, f"SELECT v::text, fixed::text FROM {name} t ORDER BY t.v")
    assert rows == [("214", "12.35"), (str(10**18), "1.00")]


def test_copied_and_ingested_decimals_keep_their_fixed_scale(cluster, connection):
    name, rows = create_name(), pa.table({"v": pa.array([Decimal(1)], pa.decimal128(9, 2))})
    url = f"grpc://{cluster.nodes[0]['flight']}"
    with flight_sql.connect(url, autocommit=True) as flight, flight.cursor() as cursor:
        cursor.adbc_ingest(name.removeprefix("db."), rows, db_schema_name="db")
    connection.execute(f"CREATE TABLE {name}_copy AS TABLE {name}")
    for table in (name, f"{name}_copy"):
        connection.execute(f"INSERT INTO {table} VALUES (12.345)")
        assert fetch_rows(connection, f"SELECT max(v) FROM {table}") == [(Decimal("12.35"),)]


@pytest.mark.parametrize(
    "definition",
    [
        pytest.param(
            "(v numeric)",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it is rounded to 20 places"
            ),
        ),
        pytest.param(
            "AS SELECT 0.0 AS v WITH NO DATA",
            marks=pytest.mark.xfail(
                strict=True, raises=errors.NumericValueOutOfRange, reason="the scale is 1"
            ),
        ),
    ],
)
def test_numeric_column_keeps_all_digits_of_a_quotient(connection, definition):
    name, query = create_name(), "SELECT n / 30000.0 AS v FROM generate_series(1, 1) s (n)"
    connection.execute(f"CREATE TABLE {name} {definition}; INSERT INTO {name} {query}")
    assert fetch_rows(connection, f"TABLE {name}") == fetch_rows(connection, query)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/d11-numeric-without-precision.md"
)
def test_computed_numeric_column_keeps_all_digits_of_a_small_quotient(connection):
    name, query = create_name(), "SELECT n / 30000.0 AS v FROM generate_series(1, 1) s (n)"
    connection.execute(f"CREATE TABLE {name} AS {query}")
    assert fetch_rows(connection, f"TABLE {name}") == fetch_rows(connection, query)


@pytest.mark.parametrize(
    ("expression", "value"),
    [
        ("a", "'{1.255}'"),
        ("s.a[1:1]", "'{1.255}'"),
        ("ARRAY[a[1], x]", "'{1.255}'"),
        ("a[1]", "1.255"),
        ("coalesce(x, a[1])", "1.255"),
        ("CASE WHEN x > 0 THEN nullif(x, 0) ELSE greatest(x, x) END", "1.255"),
    ],
)
def test_computed_column_keeps_a_declared_scale(connection, expression, value):
    source, name = create_name(), create_name()
    connection.execute(f"CREATE TABLE {source} (a numeric(10, 2)[], x numeric(10, 2))")
    connection.execute(f"CREATE TABLE {name} AS SELECT {expression} AS v FROM {source} s")
    connection.execute(f"INSERT INTO {name} VALUES ({value})")
    assert fetch_rows(connection, f"TABLE {name}")[0][0] in (Decimal("1.26"), [Decimal("1.26")])


def test_struct_fields_are_matched_by_name(cluster, connection):
    def ingest_point(point, mode):
        element = {key: float(value) for key, value in point.items()}
        rows = pa.table({"point": [point], "points": [[element]]})
        cursor.adbc_ingest("points", rows, mode, db_schema_name="db")

    url = f"grpc://{cluster.nodes[0]['flight']}"
    with flight_sql.connect(url, autocommit=True) as flight, flight.cursor() as cursor:
        ingest_point({"lat": 48.0, "lon": 2.0}, "create")
        ingest_point({"lon": 2.0, "lat": 48.0}, "append")
        ingest_point({"lon": 2, "lat": 48.0}, "append")
        with pytest.raises(flight_sql.NotSupportedError, match="alt"):
            ingest_point({"lat": 48.0, "alt": 2.0}, "append")
    connection.execute("INSERT INTO db.points SELECT ROW(48, 2), points FROM db.points LIMIT 1")
    sql = "SELECT (point).lat, (points[1]).lon FROM db.points"
    assert fetch_rows(connection, sql) == [(48, 2)] * 4


def test_omitted_column_gets_its_write_default(cluster, connection):
    defaults = {
        "currency": (pa.string(), "EUR"),
        "amount": (pa.decimal128(5, 2), Decimal("1.50")),
        "day": (pa.date32(), date(2024, 2, 29)),
        "is_open": (pa.bool_(), True),
        "bytes": (pa.binary(), b"\x01\xff"),
        "key": (pa.uuid(), UUID(int=7)),
    }
    name = create_name()
    schema = pa.schema({"id": pa.int32(), **{key: it[0] for key, it in defaults.items()}})
    with cluster.server.writer.create_table(name, schema).update_schema() as update:
        for column, (_, value) in defaults.items():
            update.set_default_value(column, value)
    all_defaults = ", ".join(["DEFAULT"] * len(defaults))
    for sql in [
        f"INSERT INTO {name} (id) VALUES (1)",
        f"INSERT INTO {name} VALUES (2, {all_defaults}), (3, NULL, {all_defaults[9:]})",
        f"UPDATE {name} SET currency = DEFAULT WHERE id = 3",
        f"MERGE INTO {name} USING (VALUES (4)) s ON false WHEN NOT MATCHED THEN INSERT VALUES (4)",
        f"BEGIN; INSERT INTO {name} SELECT 5; COMMIT",
    ]:
        connection.execute(sql)
    expected = [(number, *(it[1] for it in defaults.values())) for number in range(1, 6)]
    assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == expected


def test_table_with_a_fixed_column_of_16_bytes_is_updated(cluster, connection):
    name, rows = create_name(), pa.table({"id": [1], "v": pa.array([b"a" * 16], pa.binary(16))})
    cluster.server.writer.create_table(name, rows.schema).append(rows)
    connection.execute(f"UPDATE {name} SET id = 2")
    connection.execute(f"INSERT INTO {name} VALUES (3, '{'b' * 16}')")
    assert fetch_rows(connection, f"TABLE {name} ORDER BY 1") == [(2, b"a" * 16), (3, b"b" * 16)]


def test_column_definition_keeps_its_comment_and_may_use_the_keyword_array(cluster, connection):
    name = create_name()
    connection.execute(f"CREATE TABLE {name} (v int8 ARRAY NOT NULL COMMENT 'stop IDs')")
    field = cluster.load_table(name).schema().find_field("v")
    assert (str(field.field_type), field.required, field.doc) == ("list<long>", True, "stop IDs")


@pytest.mark.parametrize("name", ["db.schema_names", "pg_temp.schema_names"])
def test_written_current_schema_skips_a_missing_schema(connection, name):
    connection.execute(f"SET search_path = missing, public; CREATE TABLE {name} (v text)")
    connection.execute(f"INSERT INTO {name} VALUES (current_schema)")
    assert fetch_rows(connection, f"TABLE {name}") == [("public",)]


@pytest.mark.parametrize("type_name", ["char", "char(3)"])
def test_prepared_char_parameter_loses_only_its_padding(connection, type_name):
    connection.execute("CREATE TEMP TABLE codes (v text)")
    connection.execute(f"PREPARE add_code ({type_name}) AS INSERT INTO codes VALUES ($1)")
    connection.execute("EXECUTE add_code ('ab ')")
    assert fetch_rows(connection, "TABLE codes") == [("ab",)]


def test_table_is_created_in_the_first_schema_that_exists(connection):
    connection.execute('SET search_path = "$user", missing, db')
    connection.execute("CREATE TABLE unqualified AS SELECT 1 AS id")
    connection.execute("CREATE TABLE IF NOT EXISTS unqualified (id int)")
    assert fetch_rows(connection, "TABLE db.unqualified") == [(1,)]
    connection.execute("SET search_path = missing, absent")
    with pytest.raises(errors.InvalidSchemaName):
        connection.execute("CREATE TABLE unqualified (id int)")


def test_directory_has_no_schema_for_the_user_until_that_has_a_table(tmp_path):
    with (
        run_cluster(tmp_path.as_uri(), node_count=1, node_arguments=["--allow-writes"]) as cluster,
        psycopg.connect(cluster.get_dsn(), autocommit=True) as connection,
    ):
        for name in ("first", "analyst.second", "third"):
            connection.execute(f"CREATE TABLE {name} (id int)")
        connection.execute("SET search_path = marts, public; CREATE TABLE first (id int)")
    paths = {str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/*")}
    assert paths == {"public/first", "analyst/second", "analyst/third", "marts/first"}


def test_trinos_dialect_copies_an_interval_of_postgres(connection):
    connection.execute("CREATE TEMP TABLE delays AS SELECT interval '14 months 2 days' AS delay")
    connection.execute("SET shoal.dialect = 'trino'")
    connection.execute("INSERT INTO delays SELECT * FROM delays")
    assert fetch_rows(connection, "SELECT * FROM delays") == [("1 year 2 mons 2 days",)] * 2
