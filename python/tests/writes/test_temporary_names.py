"""Which table a name denotes, by the position of `pg_temp` in `search_path` and after renames."""

import pytest
from psycopg import errors

from writes.test_temporary_objects import fetch_rows
from writes.test_uploads import connect_flight


def test_first_position_makes_new_objects_temporary(cluster, connection):
    connection.execute("SET search_path = pg_temp, db")
    connection.execute(
        "CREATE TABLE scratch AS SELECT 1 AS i; CREATE VIEW scratch_view AS TABLE scratch"
    )
    assert fetch_rows(connection, "TABLE pg_temp.scratch_view") == [(1,)]
    with cluster.connect() as other, pytest.raises(errors.UndefinedTable):
        other.execute("TABLE db.scratch")


@pytest.mark.parametrize("node_index", [0, 1])
def test_table_of_an_earlier_schema_hides_a_temporary_one(cluster, node_index):
    with cluster.connect(node_index) as connection:
        connection.execute("CREATE OR REPLACE TABLE db.twin AS SELECT 1 AS i")
        connection.execute(
            "CREATE TEMP TABLE twin AS SELECT 2 AS i; CREATE TEMP TABLE single (i int)"
        )
        connection.execute("SET search_path = db, pg_temp")
        connection.execute("INSERT INTO twin SELECT i + 10 FROM pg_temp.twin")
        connection.execute("INSERT INTO single TABLE twin")
        connection.execute("CREATE TEMP VIEW v AS TABLE twin")
        assert fetch_rows(connection, "SELECT 'twin'::regclass = 'db.twin'::regclass") == [(True,)]
        connection.execute("SET search_path = db")
        for table in ["db.twin", "single", "v"]:
            assert fetch_rows(connection, f"TABLE {table} ORDER BY i") == [(1,), (12,)]
        connection.execute("SET search_path = db, pg_temp")
        connection.execute("DROP TABLE twin")
        assert fetch_rows(connection, "TABLE twin") == [(2,)]


def test_flight_follows_the_position(cluster, connection):
    connection.execute("CREATE TABLE db.flight_twin AS SELECT 1 AS i")
    header = {"adbc.flight.sql.rpc.call_header.shoal-set-search_path": "db, pg_temp"}
    with connect_flight(cluster.nodes[0], db_kwargs=header) as client, client.cursor() as cursor:
        cursor.execute("CREATE TEMP TABLE flight_twin AS SELECT 2 AS i").fetchall()
        assert cursor.execute("TABLE flight_twin").fetchall() == [(1,)]


@pytest.mark.parametrize("name", ["t", "pg_temp.t"])
def test_view_follows_its_table_through_renames(connection, name):
    connection.execute("CREATE TEMP TABLE t AS SELECT 1 AS i")
    connection.execute(f"CREATE TEMP VIEW v AS SELECT t.i FROM {name}")
    for old_name, new_name in [("t", "u"), ("u", "w")]:
        connection.execute(f"ALTER TABLE {old_name} RENAME TO {new_name}")
        connection.execute(f"CREATE TEMP TABLE {old_name} AS SELECT 2 AS i")
        assert fetch_rows(connection, "TABLE v") == [(1,)]
