"""The forms and the scopes of `INSERT`, `UPDATE`, `DELETE` and `MERGE`, against PostgreSQL."""

from itertools import count

import psycopg
import pytest
import trino

from shoal_tpch.views import create_view_metadata, register_view
from shoal_verify.postgres import run_postgres

COLUMNS = "(id int, label text, amount numeric(6, 2))"
MERGE = "MERGE INTO {t} t USING s ON t.id = s.id"
MERGE_LARGE = "MERGE INTO {t} t USING (VALUES (1, 3000000000), (7, 1)) v (k, n) ON id = k"
VALID_STATEMENTS = [
    # The whole row has only the table's columns.
    "DELETE FROM {t} t WHERE md5(t::text) NOT IN (SELECT md5(s::text) FROM s)",
    "DELETE FROM {t} WHERE NOT EXISTS (SELECT FROM s WHERE to_jsonb(s) = to_jsonb({t}))",
    "DELETE FROM {t} t WHERE t IS NULL",
    "DELETE FROM {t} t USING s WHERE t.id = s.id AND ROW(t.*) IS DISTINCT FROM ROW(s.*)",
    "UPDATE {t} t SET label = row_to_json(t)::text",
    "UPDATE {t} t SET label = (SELECT to_jsonb(x)::text FROM (SELECT t.*) x)",
    f"{MERGE} WHEN MATCHED AND to_jsonb(t) <> to_jsonb(s) THEN UPDATE SET label = t::text"
    " WHEN NOT MATCHED THEN INSERT (label) VALUES (s::text)",
    "UPDATE {t} t SET label = coalesce(b::text, 'padded') FROM s a LEFT JOIN s b ON b.id = a.id + 1"
    " WHERE t.id = a.id",
    # Names
    "DELETE FROM db.{t} WHERE db.{t}.id = 1",
    "UPDATE {t} SET amount = db.{t}.id WHERE EXISTS (SELECT FROM s WHERE s.id = db.{t}.id)",
    "MERGE INTO db.{t} USING db.s ON db.{t}.id = db.s.id WHEN MATCHED THEN DELETE",
    "WITH {t} AS (SELECT 2 AS id) DELETE FROM {t} a WHERE id IN (TABLE {t})",
    'MERGE INTO {t} USING (SELECT 2 AS "$clause", 1 AS "$path") "$merge" ON id = "$clause"'
    ' WHEN MATCHED THEN UPDATE SET amount = "$path"',
    f"{MERGE} WHEN NOT MATCHED AND id > 3 THEN INSERT VALUES (id, label)",
    # A value is converted only for the rows of its clause.
    f"{MERGE_LARGE} WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (n)",
    f"{MERGE_LARGE} WHEN MATCHED AND n < 9 THEN UPDATE SET amount = n WHEN MATCHED THEN DO NOTHING",
    f"{MERGE} WHEN MATCHED AND t.id = 9 THEN UPDATE SET (id) = (SELECT id FROM s)"
    " WHEN MATCHED THEN DELETE",
    # Clauses
    "UPDATE ONLY {t} AS t SET id = 0 WHERE t.id = 1",
    "DELETE FROM ONLY ({t}) WHERE id = 1",
    "DELETE FROM {t} * WHERE id = 1",
    "DELETE FROM {t} t USING ONLY s WHERE s.id = t.id",
    "TRUNCATE ONLY {t}",
    "DELETE FROM {t} t USING (SELECT id, label FROM s) AS x WHERE x.id = t.id",
    "DELETE FROM {t} t USING s a JOIN s b USING (id), s c WHERE t.id = a.id AND c.id = 4",
    "MERGE INTO {t} t USING s a JOIN s b ON a.id = b.id + 1 ON t.id = a.id"
    " WHEN MATCHED THEN DELETE",
    "UPDATE {t} SET (label, amount) = ('5', '5'), id = DEFAULT WHERE id = 1",
    "UPDATE {t} SET (label, id) = ROW(DEFAULT, id + 1)",
    "UPDATE {t} t SET (id, label, amount) = ROW(s.*) FROM s WHERE s.id = t.id + 2",
    "UPDATE {t} t SET (label, amount) = (SELECT label, amount * 2 FROM s WHERE s.id = t.id)",
    "UPDATE {t} SET (label, amount) = (SELECT label, amount FROM s WHERE false)",
    "INSERT INTO {t} AS a VALUES (7, DEFAULT), (DEFAULT, 'x')",
    "INSERT INTO {t} DEFAULT VALUES",
    "INSERT INTO {t} (label) VALUES (10), (9) ORDER BY 1 LIMIT 1",
    "INSERT INTO {t} (SELECT 8)",
    "INSERT INTO db.{t} AS a TABLE s",
    f"{MERGE} WHEN MATCHED THEN UPDATE SET label = DEFAULT"
    " WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    "WITH a (n) AS (VALUES (5)) INSERT INTO {t} VALUES ((TABLE a), 6, '7')",
    "WITH a AS (SELECT 5 AS n) INSERT INTO {t} WITH b AS (SELECT n + 1 FROM a) TABLE b",
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 2), merge AS (TABLE r)"
    " UPDATE {t} SET amount = n FROM merge WHERE id = n",
    "WITH s AS (SELECT 1 AS id) MERGE INTO {t} t USING s ON t.id = s.id WHEN MATCHED THEN DELETE",
]
INVALID_STATEMENTS = [
    'DELETE FROM {t} WHERE "$position" = 0',
    'UPDATE {t} t SET label = t."$path"',
    f'{MERGE} WHEN MATCHED THEN UPDATE SET id = "$clause"',
    f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (t.id)",
    f"{MERGE} WHEN NOT MATCHED AND t.id IS NULL THEN INSERT VALUES (1)",
    f"{MERGE} WHEN MATCHED THEN UPDATE SET id = row_number() OVER ()",
    f"{MERGE} WHEN MATCHED AND count(*) > 0 THEN DELETE",
    "DELETE FROM {t} a WHERE {t}.id = 1",
    "DELETE FROM {t} t USING s t",
    "DELETE FROM {t} WHERE id = 1 LIMIT 1",
    "DELETE FROM {t} LIMIT",
    "UPDATE {t} SET id = unnest(ARRAY[1, 2])",
    "UPDATE {t} SET id = rank() OVER (ORDER BY id)",
    "UPDATE {t} SET id = max(id)",
    "UPDATE {t} SET id = DEFAULT + 1",
    "UPDATE {t} SET (id, label) = (1, 'a', 2)",
    "UPDATE {t} SET (id, label) = (SELECT id, label FROM s)",
    "UPDATE {t} t SET id = n FROM generate_series(t.id, 2) n",
    "INSERT INTO {t} SELECT DEFAULT",
    "CREATE VIEW v AS WITH a AS (SELECT 1) DELETE FROM {t}",
]
TABLE_NUMBERS = count()


@pytest.fixture(scope="module")
def connections(cluster):
    with (
        run_postgres() as dsn,
        psycopg.connect(dsn, autocommit=True) as reference,
        cluster.connect() as connection,
    ):
        reference.execute("CREATE SCHEMA db")
        for it in (connection, reference):
            it.execute(f"SET search_path = db; CREATE TABLE s {COLUMNS}")
            it.execute("INSERT INTO s VALUES (1, 'a', 1), (2, 'changed', 2), (4, 'new', 4)")
        yield connection, reference


def create_target(connection, name):
    rows = "(1, 'a', 1), (2, 'b', 2), (3, NULL, 3), (NULL, NULL, NULL)"
    source = f"SELECT a, b, c::numeric(6, 2) FROM (VALUES {rows}) v (a, b, c)"
    connection.execute(f"CREATE TABLE IF NOT EXISTS {name} (id, label, amount) AS {source}")


@pytest.mark.parametrize("statement", VALID_STATEMENTS)
def test_statement_leaves_the_rows_of_postgres(connections, statement):
    name, outcomes = f"target_{next(TABLE_NUMBERS)}", []
    for connection in connections:
        create_target(connection, name)
        tag = connection.execute(statement.format(t=name)).statusmessage
        outcomes.append((tag, connection.execute(f"TABLE {name} ORDER BY 1, 2, 3").fetchall()))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("statement", INVALID_STATEMENTS)
def test_statement_that_postgres_refuses_is_refused(connections, statement):
    for connection in connections:
        create_target(connection, "unchanged")
        with pytest.raises(psycopg.Error) as caught:
            connection.execute(statement.format(t="unchanged"))
        assert caught.value.sqlstate[:2] in ("0A", "21", "25", "42")


def test_parameters_get_the_types_of_their_columns(connections):
    connection = connections[0]
    create_target(connection, "prepared")
    sql = "UPDATE prepared SET (amount, label) = (%s, %s) WHERE id = %s"
    assert connection.execute(sql, ["1.005", "7", "2"], prepare=True).rowcount == 1
    sql = "SELECT amount::text, label FROM prepared WHERE id = 2"
    assert connection.execute(sql).fetchall() == [("1.01", "7")]


@pytest.fixture
def trino_cursor(cluster):
    host, port = cluster.nodes[0]["http"].split(":")
    return trino.dbapi.connect(host, int(port), "dbt", catalog="lake", schema="db").cursor()


def test_merge_in_trinos_dialect_refuses_two_matches_without_a_clause(trino_cursor):
    name = f"matched_{next(TABLE_NUMBERS)}"
    trino_cursor.execute(f"CREATE TABLE {name} AS SELECT 1 AS t").fetchall()
    # `t.t` is not ambiguous, although `t` is.
    sql = f"MERGE INTO {name} t USING (VALUES 1, 2) s (t) ON t.t <= s.t WHEN MATCHED AND s.t = "
    with pytest.raises(trino.exceptions.TrinoUserError, match="several rows"):
        trino_cursor.execute(f"{sql} 9 THEN DELETE").fetchall()
    trino_cursor.execute(f"{sql} 1 THEN DELETE").fetchall()
    assert trino_cursor.rowcount == 1


COMMENTED_FILTERS = [
    "/* archive/* */ WHERE id = 1\n-- */\n",
    "-- comment\rWHERE id = 1",
    "WHERE id = 1 /*! OR true */",
    "WHERE id = 0x1 + 0b10 - 0o2",
]


@pytest.mark.parametrize("clause", COMMENTED_FILTERS)
def test_trinos_dialect_has_trinos_tokens(cluster, connection, trino_cursor, clause):
    name = f"commented_{next(TABLE_NUMBERS)}"
    create_target(connection, f"db.{name}")
    query = f"SELECT id FROM {name} {clause}"
    metadata = create_view_metadata("db", {"trino": query}, {"id": "int"})
    register_view(cluster.server.writer, "db", f"{name}_view", metadata)
    assert connection.execute(f"TABLE db.{name}_view").fetchall() == [(1,)]
    assert trino_cursor.execute(f"{query} AND id < ?", [9]).fetchall() == [[1]]
    trino_cursor.execute(f"DELETE FROM {name} {clause}").fetchall()
    assert trino_cursor.rowcount == 1


@pytest.mark.parametrize(
    ("clause", "expected_count"),
    [
        ("-- comment\rWHERE id = 1", 1),
        ("/* /* nested */ WHERE id = 1 */", 4),
        ("/*! WHERE id = 1 */", 4),
        ("-- continued \\\nWHERE id = 1", None),
    ],
)
def test_sparks_view_has_sparks_comments(cluster, connection, clause, expected_count):
    name = f"spark_{next(TABLE_NUMBERS)}"
    create_target(connection, "db.unchanged")
    sql = f"SELECT id FROM unchanged {clause}"
    metadata = create_view_metadata("db", {"spark": sql}, {"id": "int"})
    register_view(cluster.server.writer, "db", name, metadata)
    if expected_count is None:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="backslash"):
            connection.execute(f"TABLE db.{name}")
    else:
        assert connection.execute(f"TABLE db.{name}").rowcount == expected_count
