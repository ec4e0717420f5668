# WRONG-23: files were misread

**Found** by a tester (a model); the last three were its leads.

**Causes and fixes.**

| Case | Cause | Fix |
|---|---|---|
| Spark's legacy lists of lists or maps | The `parquet` crate takes the repeated group for a list's middle level | The schema is rewritten to three levels, which changes no level number |
| A `double` default, one unit off | `serde_json` parses floats approximately by default | Defaults stay text until their type is known |
| A local file named `batch#2` | `object_store` reserves such names for uploads | They are listed and read separately, except `*.parquet#<digits>` |
| Julian dates | The footer's mark was ignored | Dates and timestamps in directories are converted. Before 1900 a zone other than UTC needs Java's legacy offsets, and is refused |
| Two columns of one name | The second was dropped | `0A000` |
| A struct whose fields the name mapping omits | They were NULL | `0A000` |
| `uint64` beside `int64`, times in two units | No rule | They widen |

**Test.** `python/tests/tables/test_table_consistency.py` and `crates/scan/tests/scan/legacy_lists.rs`.

**Cost.** A local directory is walked twice, and the disk cache's columns are cold once. Iceberg's imported files are
not converted, as in its own readers. Old Hive marks no calendar, so its dates cannot be told from Gregorian ones.
