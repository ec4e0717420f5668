# WRONG-64 and PROM-54: ClickHouse's tables lost rows or were refused

**Found** by a developer (a model), from ClickHouse's issue 104321, and reproduced on eight tables that ClickHouse 26.3 and 26.5 wrote through chDB.

| Writer | It records | Result |
|---|---|---|
| 26.5 | For each file, the null count of all files of its manifest | A file with as many rows counted as all NULL, and filters lost its rows |
| 26.3 | For each file, the row count and size of the commit | `LIMIT 5` gave 2 rows in `e546c42`. The check of WRONG-24 then refused the table |
| 26.3 | For each manifest, the size of all, and the table's file count as `existing_files_count` | A partitioned table was refused as truncated |

**Fix.** A column is all NULL only if its value count agrees, and ClickHouse writes none. An entry with column sizes but no value counts has no trusted row count.
Existing files without rows are not expected in a manifest. All eight tables now give the right rows.

**Test.** The two `…_of_a_whole_commit_…` tests in `python/tests/tables/test_inexact_bounds.py`, which imitate the writer.

**Cost.** Without value counts, an all-NULL column prunes no file. With column sizes but no value counts, `LIMIT` prunes none either, and an overwritten file is detected only by its bounds.
