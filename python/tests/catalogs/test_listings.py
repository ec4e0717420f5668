"""Catalog queries show the current tables, and report what they cannot show."""

from contextlib import suppress

import pytest
from psycopg.errors import DataCorrupted

from tables.test_unusual_tables import warehouse as warehouse

COLUMNS_SQL = "SELECT table_name FROM information_schema.columns WHERE table_schema = 'damaged'"


def test_list_of_many_tables_is_current(warehouse):
    sql = "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'many'"
    for index in range(302):
        warehouse.write_text(f"many/t{index}/a.parquet", "not read")
        if index >= 300:
            assert warehouse.run_query(sql) == [(index + 1,)]


@pytest.fixture(scope="module")
def damaged(warehouse):
    warehouse.write_file("damaged/intact/a.parquet", {"id": [1]})
    warehouse.write_text("damaged/broken/a.parquet", "no Parquet file")
    return warehouse


@pytest.mark.parametrize(
    "sql",
    [
        f"{COLUMNS_SQL} AND table_name = 'broken'",
        "SELECT attname FROM pg_attribute WHERE attrelid = 'damaged.broken'::regclass",
    ],
)
def test_columns_of_a_named_table_that_is_unreadable_are_an_error(damaged, sql):
    with pytest.raises(DataCorrupted, match=r"broken/a\.parquet"):
        damaged.run_query(sql)
    assert len(damaged.run_query(sql.replace("broken", "intact"))) == 1


def test_unreadable_table_does_not_hide_another_named_one(damaged):
    """SQLAlchemy names all tables of a schema in one query."""
    sql = f"{COLUMNS_SQL} AND table_name IN ('broken', 'intact')"
    assert ("intact",) in damaged.run_query(sql)


def test_warning_names_the_table_whose_columns_are_omitted(damaged):
    notices = []
    damaged.connection.add_notice_handler(
        lambda it: notices.append((it.severity, it.message_primary))
    )
    assert damaged.run_query(COLUMNS_SQL) == [("intact",)]
    ((severity, message),) = notices
    assert severity == "WARNING"
    assert '"damaged.broken"' in message
    assert "broken/a.parquet" in message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K26: the table has no columns")
def test_columns_of_all_tables_omit_none_silently(damaged):
    with suppress(DataCorrupted):
        assert ("broken",) in damaged.run_query(COLUMNS_SQL)
