"""`REPEATABLE READ` shows a Delta table or a directory at the moment of its first table."""

import itertools
import time

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from psycopg.errors import SerializationFailure

from tables.test_unusual_tables import warehouse as warehouse

TABLE_NUMBERS = itertools.count()


@pytest.fixture
def first(warehouse):
    """The name of the table that a transaction reads first. The next name is free."""
    name = f"moment_{next(TABLE_NUMBERS)}"
    warehouse.write_file(f"db/{name}/a.parquet", {"n": [1]})
    yield name
    warehouse.connection.execute("ROLLBACK")


def begin_transaction(warehouse, first: str, is_changed: bool = True) -> None:
    warehouse.connection.execute(
        f"ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE db.{first}"
    )
    if is_changed:
        warehouse.write_file(f"db/{first}/{next(TABLE_NUMBERS)}.parquet", {"n": [1]})


@pytest.mark.parametrize("is_removal", [False, True])
def test_changed_directory_fails_until_the_transaction_is_repeated(warehouse, first, is_removal):
    paths = [warehouse.write_file(f"db/{first}_next/{it}.parquet", {"n": [1]}) for it in "ab"]
    sql = f"SELECT count(*) FROM db.{first}_next"
    begin_transaction(warehouse, first)
    if is_removal:
        paths[0].unlink()
    else:
        warehouse.write_file(f"db/{first}_next/c.parquet", {"n": [1]})
    with pytest.raises(SerializationFailure, match=f"{first}_next"):
        warehouse.run_query(sql)
    begin_transaction(warehouse, first)
    assert warehouse.run_query(sql) == [(1 if is_removal else 3,)]


@pytest.mark.parametrize("is_known", [False, True])
def test_directory_is_read_if_it_or_the_first_table_is_unchanged(warehouse, first, is_known):
    warehouse.write_file(f"db/{first}_next/a.parquet", {"n": [1]})
    if is_known:
        warehouse.run_query(f"TABLE db.{first}_next")
    begin_transaction(warehouse, first, is_changed=is_known)
    assert warehouse.run_query(f"TABLE db.{first}_next") == [(1,)]


def test_delta_table_is_rewound(warehouse, first):
    def append_row(value: int) -> None:
        # A file system's clock advances in steps of some milliseconds.
        time.sleep(0.05)
        write_deltalake(
            warehouse.directory / f"db/{first}_next", pa.table({"n": [value]}), mode="append"
        )

    append_row(1)
    append_row(2)
    begin_transaction(warehouse, first)
    append_row(4)
    sql = f"SELECT sum(n) FROM db.{first}_next"
    assert warehouse.run_query(sql) == [(3,)]
    begin_transaction(warehouse, first)
    assert warehouse.run_query(sql) == [(7,)]
