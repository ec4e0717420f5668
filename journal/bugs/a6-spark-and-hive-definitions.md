# A6: Spark's and Hive's table definitions were misread

**Found** by testers, which are models, at `1ef05d79`.

| How it showed | Cause | Fix |
|---|---|---|
| A table with `timestamp_ntz` had its directory's rows and columns, or only the column `col` | Spark then stores a placeholder, and the real schema in `spark.sql.sources.schema`, which was not read | `hive/parquet_definition.rs` takes the columns from it, with the parser of Delta's schemas |
| Filters on `char(n)` missed rows | Spark pads the values, and nothing trimmed them | The scan trims them at any depth, as do partition values, also in Delta. Their bounds prune nothing |
| `recursiveFileLookup`, `pathGlobFilter` and globs were ignored | The SerDe's parameters were not examined | The options that select files or change values are refused by name |
| A column's `EXISTS_DEFAULT` was NULL in old files, and collations were ignored | Only Spark's schema has them | A literal default is applied. Another is refused for the files that need it, and a column with a collation when it is read |
| Hive 2.3's `0001-01-01` was `0001-12-30 BC` | Its files have the hybrid calendar and no footer key | A file of parquet-mr with the root `hive_schema` and no key is converted |

**Tried first.** Refusing every column whose default is not a literal. Spark also records one for `DEFAULT current_timestamp()` in `CREATE TABLE`, where all files have the column.

**Tests.** `python/tests/catalogs/test_hive.py`, against Spark 4.1, and `test_char_column_is_not_padded_or_pruned_by_its_padded_bounds`.

**Cost.** `char(n)` columns skip no row groups or Delta files. Cached columns of an earlier version are not reused. A writer with that root name, no key and the Gregorian calendar would have its dates before 1582 shifted.

**Leads ruled out.** Spark 4.1 also returns `abcdef` for a `varchar(3)`, so it is not cut. It refuses an unannotated `INT32` of 125 under `decimal(10,2)`; the file says that it is the integer 125, which Shoal returns.

**Regressions.** A tester (a model) showed that a trimmed column no longer equalled its padded value: see [`char(n)`](a6-char-columns.md).

Another found `pathGlobFilter '*.parquet'` refused. A filter of that form is now checked against each listing, and refused only if a file lacks its suffix
(`test_file_name_filter_is_refused_only_if_it_omits_a_file`). Applying it was not tried: whether Spark does so for a table with registered partitions was not checked.
