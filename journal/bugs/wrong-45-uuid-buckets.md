# WRONG-45: a filter on a `uuid` missed rows of a table that DuckDB had bucketed

**Found** by a tester (a model), with DuckDB 1.5.5 as the writer. The last release has it too.

**Cause.** DuckDB's buckets of a `uuid` differ from the specification's, and manifests do not name their writer.

**Fix.** Buckets of `uuid` and `fixed[16]` columns, which have one Arrow type, prune nothing.

**Test.** `test_bucket_of_a_uuid_prunes_nothing` in `python/tests/tables/test_table_consistency.py`.

**Cost.** A lookup by such a column reads every bucket, whoever wrote the table.
