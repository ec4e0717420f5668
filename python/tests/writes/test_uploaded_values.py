"""An upload stores PostgreSQL's values, or fails with an error that names the cause."""

import io
from datetime import datetime, time, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from adbc_driver_postgresql import dbapi as adbc_postgres
from psycopg import errors

from writes.test_temporary_objects import fetch_rows
from writes.test_uploads import connect_flight, upload_data


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "utf-16-be", "utf-32"])
@pytest.mark.parametrize("options", ["CSV", "CSV HEADER", ""])
@pytest.mark.parametrize("columns", ["a text", "a text, b text"])
def test_wide_encoding_is_named(connection, encoding, options, columns):
    connection.execute(f"CREATE TEMP TABLE t ({columns})")
    with pytest.raises(errors.CharacterNotInRepertoire, match=r"line 1.*UTF-8"):
        upload_data(connection, f"COPY t FROM STDIN {options}", "x,y\r\n1,2\r\n".encode(encoding))


@pytest.mark.parametrize(
    ("options", "data", "sqlstate", "message"),
    [
        # This is all that psql sends of a UTF-16 file.
        ("CSV HEADER", b"\xff\xfen", "22021", "line 1: the byte 0xff"),
        ("", b"a\\000b\t1\t2\n", "22021", 'column "name": the text has a NUL byte'),
        ("CSV", 'a,"",1\n', "22P02", r'column "low".*FORCE_NULL \("low"\)'),
        ("CSV", "a,1, \n", "22P02", 'column "high": a blank value'),
        ("CSV HEADER", "Name,high,low\na,2,1\n", "22P04", r'list \("name", "high", "low"\)'),
        ("CSV HEADER", "\nname,high,low\na,2,1\n", "22P04", "line 2: .* another order"),
    ],
)
def test_ambiguous_data_is_refused(connection, options, data, sqlstate, message):
    connection.execute("CREATE TEMP TABLE t (name text, low int, high int)")
    with pytest.raises(errors.Error, match=message) as caught:
        upload_data(connection, f"COPY t FROM STDIN {options}", data)
    assert caught.value.sqlstate == sqlstate


@pytest.mark.parametrize(
    ("columns", "options", "data", "expected"),
    [
        ("", "HEADER", "\na,1,2\n", ("a", 1, 2)),
        ("", "HEADER", "\r\n\r\nname,low,high\r\na,1,2\r\n  \r\n", ("a", 1, 2)),
        ("", "HEADER", "x,y,z\na,1,2\n", ("a", 1, 2)),
        ("(name, high, low)", "HEADER", "name,high,low\na,2,1\n", ("a", 1, 2)),
        ("(name, low, high)", "HEADER", "name,high,low\na,2,1\n", ("a", 2, 1)),
        ("", "FORCE_NULL (low)", '"","","2"\n', ("", None, 2)),
    ],
)
def test_csv_row_is_kept(connection, columns, options, data, expected):
    connection.execute("CREATE TEMP TABLE t (name text, low int, high int)")
    upload_data(connection, f"COPY t {columns} FROM STDIN (FORMAT csv, {options})", data)
    assert fetch_rows(connection, "TABLE t") == [expected]


@pytest.mark.parametrize("table", ["pg_temp.documents", "db.documents"])
def test_binary_jsonb_has_no_version_byte(connection, table):
    def upload_row(*values):
        with connection.cursor().copy(f"COPY {table} FROM STDIN BINARY") as copy:
            copy.set_types(["jsonb", "text"])
            copy.write_row(values)

    connection.execute(f"CREATE TABLE {table} (body jsonb, note text)")
    upload_row({"a": [1]}, "\x0112")
    upload_row(12, None)
    expected = [("12", None), ('{"a": [1]}', "\x0112")]
    assert fetch_rows(connection, f"TABLE {table} ORDER BY body") == expected
    with pytest.raises(errors.InvalidBinaryRepresentation, match="binary format of jsonb"):
        upload_row(None, "\x01{}")


def test_ingest_rounds_nanoseconds(cluster):
    nanos, micros = [499, 500, 1500, 1999, 2501], [0, 0, 2, 2, 3]
    timestamps = pa.array([-it for it in nanos], pa.timestamp("ns"))
    rows = {
        "id": range(5),
        "at": timestamps,
        "clock": pa.array(nanos, pa.time64("ns")),
        "span": pa.array(nanos, pa.duration("ns")),
        "nested": pa.ListArray.from_arrays(
            range(6), pa.StructArray.from_arrays([timestamps], ["at"])
        ),
        "coded": timestamps.dictionary_encode(),
    }
    with connect_flight(cluster.nodes[0]) as client, client.cursor() as cursor:
        cursor.adbc_ingest("t", pa.table(rows), temporary=True)
        sql = "SELECT at, nested[1].at, coded, clock, time '00:00' + span FROM t ORDER BY id"
        expected = [
            (*[datetime(1970, 1, 1) - timedelta(microseconds=it)] * 3, *[time(microsecond=it)] * 2)
            for it in micros
        ]
        assert cursor.execute(sql).fetchall() == expected


def test_ingest_does_not_round_a_time_to_the_end_of_the_day(cluster, connection):
    rows = pa.table({"closing_time": pa.array([86_400 * 10**9 - 1], pa.time64("ns"))})
    with connect_flight(cluster.nodes[0]) as client, client.cursor() as cursor:
        cursor.adbc_ingest("hours", rows, db_schema_name="db")
    assert fetch_rows(connection, "TABLE db.hours") == [(time.max,)]


def test_ingest_appends_columns_of_the_null_type(cluster, connection):
    connection.execute("CREATE TABLE db.sparse (id bigint, day date, ids bigint[], tags bigint[])")
    rows = pa.table({"id": [1], "day": [None], "ids": [None], "tags": [[]]})
    with connect_flight(cluster.nodes[0]) as client, client.cursor() as cursor:
        assert cursor.adbc_ingest("sparse", rows, "append", db_schema_name="db") == 1
        assert cursor.adbc_ingest("new_sparse", rows.drop("tags"), db_schema_name="db") == 1
    assert fetch_rows(connection, "TABLE db.sparse") == [(1, None, None, [])]


@pytest.mark.parametrize(
    ("name", "before", "meanwhile", "expected_sum"),
    [
        ("created", "SELECT 1", "CREATE TABLE db.created AS SELECT 7::bigint AS i", 7),
        ("dropped", "CREATE TABLE db.dropped (i bigint)", "DROP TABLE db.dropped", 0),
    ],
)
def test_ingest_follows_a_change_during_its_upload(
    cluster, connection, name, before, meanwhile, expected_sum
):
    def generate_batches():
        # The client cannot send this much before the node has read its first rows.
        yield from [batch] * 40
        connection.execute(meanwhile)

    connection.execute(before)
    batch = pa.record_batch({"i": pa.repeat(0, 100_000)})
    reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    with connect_flight(cluster.nodes[0]) as client, client.cursor() as cursor:
        assert cursor.adbc_ingest(name, reader, "create_append", db_schema_name="db") == 4_000_000
    assert fetch_rows(connection, f"SELECT sum(i) FROM db.{name}") == [(expected_sum,)]


def test_downloaded_uuid_has_its_logical_type(connection):
    sql = "SELECT id, ARRAY[id] AS ids FROM (SELECT gen_random_uuid() AS id) AS t"
    with connection.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT parquet)") as copy:
        file = pq.ParquetFile(io.BytesIO(b"".join(copy)))
    assert [it.logical_type.type for it in file.schema] == ["UUID", "UUID"]


def test_adbc_creates_a_list_column_through_the_postgresql_protocol(cluster, connection):
    url = f"postgresql://analyst@{cluster.nodes[0]['pg']}/shoal"
    rows = pa.table({"stops": [[1, 2]], "names": [["a", None]]})
    with adbc_postgres.connect(url, autocommit=True) as client, client.cursor() as cursor:
        cursor.adbc_ingest("routes", rows, db_schema_name="db")
    assert fetch_rows(connection, "TABLE db.routes") == [([1, 2], ["a", None])]
