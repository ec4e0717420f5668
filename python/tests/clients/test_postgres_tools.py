"""What postgres_fdw, DuckDB and BI tools need beyond queries."""

import psycopg
import pyarrow as pa
import pytest
from psycopg.conninfo import conninfo_to_dict
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.schema import Schema
from pyiceberg.types import LongType, NestedField

from shoal_verify.postgres import run_postgres
from support.trino_client import connect_trino, fetch_rows

from .tables import SAMPLE_ROW, SHIPMENT_COUNT

SCHEMA = Schema(NestedField(1, "id", LongType(), doc="The key"), NestedField(2, "n", LongType()))
ROW = pa.table({"id": [1], "n": [2]})


@pytest.fixture(scope="module")
def catalog(tmp_path_factory) -> SqlCatalog:
    directory = tmp_path_factory.mktemp("tools")
    catalog = SqlCatalog("main", uri=f"sqlite:///{directory}/sqlite", warehouse=directory.as_uri())
    catalog.create_namespace("sales")
    return catalog


@pytest.fixture(scope="module")
def changing_cluster(start_cluster, catalog):
    with start_cluster(catalog.properties["uri"], node_count=1) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("name", "statements"),
    [
        ("by_begin", "BEGIN ISOLATION LEVEL REPEATABLE READ"),
        ("by_set", "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"),
        ("by_default", "SET default_transaction_isolation = 'repeatable read'; BEGIN"),
    ],
)
def test_repeatable_read_keeps_each_table(changing_cluster, catalog, name, statements):
    table = catalog.create_table(("sales", name), SCHEMA)
    with psycopg.connect(changing_cluster.get_dsn(), autocommit=True) as connection:

        def read_rows() -> list[tuple]:
            return connection.execute(f"SELECT * FROM sales.{name}").fetchall()

        connection.execute(statements)
        connection.execute("SAVEPOINT before_reading")
        assert read_rows() == []
        table.append(ROW)
        connection.execute("ROLLBACK TO before_reading")
        assert read_rows() == []
        connection.execute("COMMIT AND CHAIN")
        assert read_rows() == [(1, 2)]
        table.append(ROW)
        table.update_schema().delete_column("n").commit()
        assert read_rows() == [(1, 2)]
        connection.execute("COMMIT")
        assert read_rows() == [(1,), (1,)]
        table.append(ROW.select(["id"]))
        assert len(read_rows()) == 3


def test_column_comments(changing_cluster, catalog):
    catalog.create_table("sales.documented", SCHEMA)
    sql = """SELECT col_description(attrelid, attnum), description FROM pg_attribute
        LEFT JOIN pg_description ON objoid = attrelid AND objsubid = attnum
            AND classoid = 'pg_class'::regclass
        WHERE attrelid = 'sales.documented'::regclass ORDER BY attnum"""
    with psycopg.connect(changing_cluster.get_dsn()) as connection:
        assert connection.execute(sql).fetchall() == [("The key", "The key"), (None, None)]
        assert [it[3] for it in connection.execute("DESCRIBE sales.documented")] == ["The key", ""]
    sql = "SELECT comment FROM information_schema.columns WHERE table_name = 'documented'"
    assert fetch_rows(connect_trino(changing_cluster.nodes[0]), sql) == [["The key"], [None]]


def test_postgres_fdw_imports_and_reads_tables(cluster):
    address = conninfo_to_dict(cluster.get_dsn())
    with run_postgres() as dsn, psycopg.connect(dsn) as connection:
        connection.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER lake FOREIGN DATA WRAPPER postgres_fdw
                OPTIONS (host '{address["host"]}', port '{address["port"]}', dbname 'shoal');
            CREATE USER MAPPING FOR CURRENT_USER SERVER lake;
            IMPORT FOREIGN SCHEMA freight FROM SERVER lake INTO public;
            IMPORT FOREIGN SCHEMA billing FROM SERVER lake INTO public""")
        assert connection.execute("SELECT * FROM samples").fetchall() == [SAMPLE_ROW]
        assert len(connection.execute("SELECT * FROM shipments").fetchall()) == SHIPMENT_COUNT
        sql = "SELECT city, sum(id) FROM shipments WHERE id < 8 AND city = 'Lagos' GROUP BY 1"
        assert connection.execute(sql).fetchall() == [("Lagos", 8)]


def test_copy_of_a_table_and_use(connection):
    connection.execute("USE freight")
    for source, expected in [('"Route Plans"', b"north\n"), ("billing.samples (rate)", b"0.001\n")]:
        with connection.cursor().copy(f"COPY {source} TO STDOUT") as copy:
            assert b"".join(copy) == expected


def test_client_min_messages_suppresses_the_query_id(connection):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute("SELECT 1; SET client_min_messages = warning; SELECT 2")
    assert len(notices) == 1


def test_cached_statement_follows_the_dialect(connection):
    sql = "SELECT x FROM (VALUES (1), (NULL), (3)) AS t(x) ORDER BY x DESC LIMIT 1"
    for dialect, expected in [("postgresql", None), ("trino", 3), ("postgresql", None)]:
        connection.execute(f"SET shoal.dialect = '{dialect}'")
        assert connection.execute(sql, prepare=True).fetchall() == [(expected,)]


def test_execute_in_the_extended_protocol_and_in_the_dialect_of_trino(connection):
    connection.execute("PREPARE next (int) AS SELECT $1 + 1")
    assert connection.execute("EXECUTE next (1)", prepare=True, binary=True).fetchall() == [(2,)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute("PREPARE invalid AS SELECT * FROM missing")
    connection.execute("SET shoal.dialect = 'trino'")
    connection.execute("PREPARE invalid FROM SELECT ? + 1")
    assert connection.execute("EXECUTE invalid USING 2").fetchall() == [(3,)]
