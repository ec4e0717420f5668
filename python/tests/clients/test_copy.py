"""`COPY (query) TO STDOUT`, compared with PostgreSQL message by message."""

import psycopg
import pytest

QUERIES = [
    r"""SELECT n, t AS "a,b", n > 2 AS c FROM (VALUES (1, ''), (2, NULL), (3, E'a\tb\r\n\\'),
        (4, 'x,"y"|é'), (5, 'nil'), (6, '\N')) AS v(n, t) ORDER BY n""",
    r"SELECT '\.'::text AS t",
    "SELECT 1 AS n WHERE false",
    "SELECT n::bigint AS n FROM generate_series(1, 5000) AS s(n) ORDER BY 1",
]


def list_messages(connection: psycopg.Connection, sql: str) -> tuple[list[bytes], int]:
    with connection.cursor() as cursor:
        with cursor.copy(sql) as copy:
            messages = [bytes(message) for message in copy]
        return messages, cursor.rowcount


@pytest.mark.parametrize(
    "options",
    [
        "",
        "WITH BINARY",
        "(FORMAT binary)",
        "CSV HEADER",
        "WITH DELIMITER AS '|' NULL 'nil'",
        "(FORMAT csv, DELIMITER '|', NULL 'nil', HEADER false)",
        "WITH (FORMAT 'text', HEADER)",
    ],
)
def test_messages_match_postgres(connection, postgres_dsn, options):
    with psycopg.connect(postgres_dsn) as postgres:
        for query in QUERIES:
            sql = f"COPY ({query}) TO STDOUT {options}"
            assert list_messages(connection, sql) == list_messages(postgres, sql)


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("COPY (SELECT 1) TO 'out.csv'", "25006"),
        ("COPY t FROM STDIN", "25006"),
        ("COPY (DELETE FROM t RETURNING *) TO STDOUT", "25006"),
        ("COPY (INSERT INTO t VALUES (1)) TO STDOUT", "25006"),
        ("COPY t TO STDOUT", "42P01"),
        ("COPY () TO STDOUT", "0A000"),
        ("COPY TO STDOUT", "0A000"),
        ("COPY (SELECT 1) TO STDOUT (FORMAT csv, FORCE_QUOTE *)", "0A000"),
        ("COPY (SELECT 1) TO STDOUT (DELIMITER '')", "22023"),
        ("COPY (SELECT 1) TO STDOUT (FORMAT binary, HEADER)", "22023"),
        ("COPY (SELECT absent) TO STDOUT", "42703"),
    ],
)
def test_error_leaves_the_connection_usable(connection, sql, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        list_messages(connection, sql)
    assert error.value.sqlstate == sqlstate
    assert connection.execute("SELECT 1").fetchall() == [(1,)]
