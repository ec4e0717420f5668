"""The reference counts an object once for each of its aliases, with or without the rewrite."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shoal_check.history import TableHistory
from shoal_check.reference import Reference
from shoal_check.weights import WeightRewriter

# The first snapshot has the values 1, NULL, 1, NULL, 1, NULL and 5. The second has one alias less.
COMMITS = [
    (["a~0.parquet", "a~1.parquet", "a~2.parquet", "b.parquet"], []),
    ([], ["a~1.parquet"]),
]
REWRITTEN_CASES = [
    ("SELECT count(*), count(x), sum(x), avg(x), max(x) FROM f.t", [(7, 4, 8, 2.0, 5)]),
    ("SELECT count(*) FILTER (WHERE t.x = 1), count(DISTINCT x) FROM f.t", [(3, 2)]),
    ("SELECT count(*), count(x), sum(x), avg(x) FROM f.t WHERE x > 9", [(0, 0, None, None)]),
    ("SELECT x, count(*) n FROM f.t s GROUP BY 1 HAVING sum(x) > 2 ORDER BY n", [(5, 1), (1, 3)]),
]
UNCHANGED_CASES = [
    ("SELECT x FROM f.t WHERE x < 5", [(1,), (1,), (1,)]),
    ("SELECT median(x), count(*) FROM f.t", [(1.0, 7)]),
    ("SELECT count(*) FROM f.t a JOIN f.t b ON a.x = b.x", [(10,)]),
    ("SELECT count(*) FROM range(6) r LEFT JOIN f.t ON x = range", [(8,)]),
    ("SELECT max(n) FROM (SELECT row_number() OVER () n FROM f.t)", [(7,)]),
    ("WITH s AS (SELECT x FROM f.t) SELECT count(*) FROM s", [(7,)]),
]


@pytest.fixture
def reference(tmp_path: Path) -> Iterator[Reference]:
    pq.write_table(pa.table({"x": [1, None]}), tmp_path / "a.parquet")
    pq.write_table(pa.table({"x": [5]}), tmp_path / "b.parquet")
    history = TableHistory()
    for index, (added, removed) in enumerate(COMMITS):
        commit = {"snapshot_id": str(index), "started_micros": 0, "visible_micros": 0}
        history.add_commit({**commit, "added_files": added, "removed_files": removed})
    with closing(Reference(tmp_path, {"f.t": history}, str(tmp_path))) as reference:
        yield reference


@pytest.mark.parametrize(("sql", "expected_rows"), REWRITTEN_CASES + UNCHANGED_CASES)
def test_counts_every_alias(reference, sql, expected_rows):
    assert reference.run_query(sql, {"f.t": 0}).rows == expected_rows
    connection = duckdb.connect()
    is_rewritten = WeightRewriter(connection, {"f.t"}).rewrite_query(connection, sql) != sql
    assert is_rewritten == ((sql, expected_rows) in REWRITTEN_CASES)


def test_does_not_count_a_removed_alias(reference):
    assert reference.run_query("SELECT count(*) FROM f.t", {"f.t": 1}).rows == [(5,)]
