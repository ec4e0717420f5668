"""Each statement of `replay/*.sql` gives the column names and rows that PostgreSQL gives."""

from pathlib import Path

import psycopg
import pytest

SCRIPTS = sorted(Path(__file__).with_name("replay").glob("*.sql"))


def run_statement(connection: psycopg.Connection, sql: str) -> tuple:
    cursor = connection.execute(sql)
    if cursor.description is None:
        return (cursor.statusmessage,)
    return [column.name for column in cursor.description], cursor.fetchall()


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_results_equal_those_of_postgresql(connection, postgres_dsn, script, subtests):
    with psycopg.connect(postgres_dsn, autocommit=True) as reference:
        for sql in script.read_text().split(";\n"):
            with subtests.test(sql.strip()[:100]):
                assert run_statement(connection, sql) == run_statement(reference, sql)
