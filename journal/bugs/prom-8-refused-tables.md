# PROM-8: ordinary tables were refused

**Found** by a tester (a model).

**Causes and fixes.**

| Case | Cause | Fix |
|---|---|---|
| A partition column named `länder` | `arrow_avro` borrows names from the schema's JSON, which has `\u00e4` | The schema is unescaped first |
| Totals that are too high, after an expiry | Without the parent, a miscount looked like a cut | The parent is found in an earlier metadata file. If its list is deleted, a last Avro block whose size is not just past a library's sync interval shows that the writer ended there |
| A format 3 table in which DuckDB replaced a deletion vector | DuckDB does not count the removal, so the list looked cut | A commit that counts no removed delete files may have replaced as many as it added |
| A REST response without `metadata-location` | The optional field was required | The table's location stands in for it |
| 9999-12-31 beside a file in nanoseconds | The column became nanoseconds | It is microseconds (WRONG-11) |
| `delta_20260102`, or `metadata` in an ignored directory | Taken for another table format | Hive's names are matched exactly, and ignored directories are skipped first |

**Test.** `python/tests/tables/test_table_consistency.py`, and `uncounted_replacement_of_a_vector_is_no_truncation` in the catalog's tests.

**Cost.** A list from a writer with another interval could be cut unnoticed once its parent is deleted, and so could a format 3 list that loses no more delete files than its commit added.

**Still open.** A miscounted snapshot whose parent's list is deleted is refused if its last block ends within about 4 KB past an interval, or has one record or a multiple of 100 and is
not from Iceberg's Java library. Such a file is byte for byte a longer list that was cut. Accepting one record was tried, and made two tests of cut lists return wrong rows.
One case of `test_miscounted_snapshot_without_a_parent_is_read` is expected to fail.
