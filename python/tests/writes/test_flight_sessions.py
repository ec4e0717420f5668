"""A confirmed temporary object of Flight SQL is reachable, whichever replies its client ignores."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from adbc_driver_manager import AdbcStatement, Error
from pyarrow import flight

from support.local_nodes import LocalNodes

CREDENTIALS = {"username": "analyst", "password": "unused"}
#: The positions of two fields of a query ID.
START_MINUTE_SHIFT, RETENTION_UNIT_SHIFT = 70, 68


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("flight_sessions")


@pytest.fixture(scope="module")
def url(binary_directory, directory):
    with LocalNodes(binary_directory, directory) as nodes:
        yield f"grpc://{nodes.start_node('--flight-listen=127.0.0.1:0')['flight']}"


def create_session_id(url):
    with flight.connect(url) as client:
        _, header = client.authenticate_basic_token("analyst", "unused")
    return int(header.partition(b";shoal-session=")[2].removesuffix(b"-0"), 16)


def run_with_first_token(url, session_id, sql):
    """Run `sql` like a client that has missed every later token."""
    options = {"adbc.flight.sql.rpc.call_header.cookie": f"shoal-session={session_id:032x}-0"}
    with dbapi.connect(url, autocommit=True, db_kwargs=options) as client, client.cursor() as it:
        return it.execute(sql).fetchall()


def list_states(directory, session_id):
    return sorted(directory.rglob(f"{session_id:032x}.session-*"))


@pytest.mark.parametrize("options", [CREDENTIALS, {}], ids=["password", "anonymous"])
def test_first_temporary_upload_of_each_session_is_kept(url, options):
    """ADBC misses the headers of about 2% of the replies to an upload."""

    def run_session(_):
        with (
            dbapi.connect(url, autocommit=True, db_kwargs=options) as client,
            client.cursor() as cursor,
        ):
            cursor.adbc_ingest("uploads", pa.table({"n": range(10)}), temporary=True)
            cursor.execute("SELECT count(*) FROM uploads")
            assert cursor.fetchall() == [(10,)]

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_session, range(1500)))


@pytest.mark.parametrize(
    "options",
    [CREDENTIALS, {}, {"adbc.flight.sql.rpc.with_cookie_middleware": "true"}],
    ids=["password", "anonymous", "cookies"],
)
def test_object_of_an_unprepared_update_is_kept(url, options):
    with dbapi.connect(url, autocommit=True, db_kwargs=options) as client:
        for sql in ["CREATE TEMP TABLE t AS SELECT 1 AS i", "INSERT INTO t VALUES (2)"]:
            with AdbcStatement(client.adbc_connection) as statement:
                statement.set_sql_query(sql)
                assert statement.execute_update() == 1
        assert client.adbc_get_table_schema("t", db_schema_filter="pg_temp").names == ["i"]
        with client.cursor() as cursor:
            assert cursor.execute("SELECT sum(i)::int FROM pg_temp.t").fetchall() == [(3,)]
            sql = "SELECT count(*) FROM pg_catalog.pg_class WHERE relname = 't'"
            assert cursor.execute(sql).fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        (b"Query", b"\x0a\x1eCREATE TEMP TABLE t AS TABLE u"),
        (b"Update", b"\x0a\x1bCREATE TEMP TABLE t (i int)"),
        # It has the options to create or fail, a table's name, and `temporary` or a schema.
        (b"Ingest", b"\x0a\x04\x08\x01\x10\x01\x12\x01t\x28\x01"),
        (b"Ingest", b"\x0a\x04\x08\x01\x10\x01\x12\x01t\x1a\x07pg_temp"),
    ],
    ids=["query", "update", "temporary_ingest", "pg_temp_ingest"],
)
def test_call_without_a_token_cannot_create_an_object(url, name, fields):
    type_url = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatement" + name
    command = bytes([0x0A, len(type_url), *type_url, 0x12, len(fields), *fields])
    descriptor, rows = flight.FlightDescriptor.for_command(command), pa.table({"i": [1]})
    with flight.connect(url) as client, pytest.raises(pa.ArrowInvalid, match="a session token"):
        if name == b"Query":
            client.get_flight_info(descriptor)
        else:
            with client.do_put(descriptor, rows.schema)[0] as writer:
                writer.write_table(rows)


def test_first_token_finds_the_last_state_after_earlier_states_have_expired(url, directory):
    session_id = create_session_id(url) - (3 * 24 * 60 << START_MINUTE_SHIFT)
    run_with_first_token(url, session_id, "CREATE TEMP TABLE t (i int)")
    for _ in range(3):
        run_with_first_token(url, session_id, "INSERT INTO t VALUES (1)")
    first, second, third, _ = list_states(directory, session_id)
    for state in [second, first, third]:
        state.unlink()
        assert run_with_first_token(url, session_id, "SELECT count(*) FROM t") == [(3,)]


def test_query_that_names_no_temporary_object_does_not_read_the_state(url, directory):
    session_id = create_session_id(url)
    run_with_first_token(url, session_id, "CREATE TEMP TABLE t (i int)")
    (state,) = list_states(directory, session_id)
    state.write_text("damaged")
    assert run_with_first_token(url, session_id, "WITH t AS (SELECT 1) TABLE t") == [(1,)]
    with pytest.raises(Error, match=state.name):
        run_with_first_token(url, session_id, "TABLE t")


def test_client_cannot_choose_a_longer_retention(url):
    session_id = create_session_id(url) | 3 << RETENTION_UNIT_SHIFT
    with pytest.raises(Error, match="outlasts --result-retention"):
        run_with_first_token(url, session_id, "CREATE TEMP TABLE t (i int)")


def test_states_do_not_repeat_the_rows_of_many_small_tables(url, directory):
    session_id = create_session_id(url)
    for index in range(6):
        rows = f"SELECT n::bigint FROM generate_series({index}, {index} + 13999) t(n)"
        run_with_first_token(url, session_id, f"CREATE TEMP TABLE t{index} AS {rows}")
    for index in range(6):
        run_with_first_token(url, session_id, f"INSERT INTO t{index} VALUES (-1)")

    assert max(it.stat().st_size for it in list_states(directory, session_id)) < 140 << 10
    for index in range(6):
        totals = run_with_first_token(url, session_id, f"SELECT count(*), sum(n) FROM t{index}")
        assert totals == [(14001, sum(range(index, index + 14000)) - 1)]


def test_states_do_not_repeat_the_rows_of_single_inserts(url, directory):
    session_id = create_session_id(url)
    run_with_first_token(url, session_id, "CREATE TEMP TABLE t (n bigint, note text)")
    for index in range(60):
        run_with_first_token(url, session_id, f"INSERT INTO t VALUES ({index}, '{'x' * 1000}')")

    assert max(it.stat().st_size for it in list_states(directory, session_id)) < 12 << 10
    rows = run_with_first_token(url, session_id, "SELECT n FROM t ORDER BY n")
    assert rows == [(index,) for index in range(60)]


def test_states_count_toward_the_storage_limit(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        node = nodes.start_node("--flight-listen=127.0.0.1:0", "--result-storage-limit=1MiB")
        url = f"grpc://{node['flight']}"
        session_id = create_session_id(url)
        sql = f"CREATE TEMP VIEW long_text AS SELECT 1 AS n WHERE '{'x' * 100_000}' <> ''"
        run_with_first_token(url, session_id, sql)

        with pytest.raises(Error, match="result-storage-limit"):
            for index in range(20):
                run_with_first_token(url, session_id, f"CREATE TEMP TABLE t{index} (n bigint)")

        assert sum(it.stat().st_size for it in list_states(tmp_path, session_id)) <= 1 << 20
