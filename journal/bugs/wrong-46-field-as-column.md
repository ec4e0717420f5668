# WRONG-46: `destination.city` and a column `city` were one key of grouping sets

**Found** by a tester (a model), who also found that a subquery could not read `address.city` of its outer query.

**Cause.** The rewrites of keys took any dotted name for a column with its table. DataFusion refuses that spelling of an outer column's field.

**Fix.** `syntax/field_names.rs` first rewrites `column.field` to `(column).field`, unless a `FROM` item in its scope has the column's name.

**What failed.** The first fix looked at the items of the whole statement, so `WITH destination AS (…)` kept the bug. In Spark and Trino views, rewriting every name
bypassed the dialect's rules. There it applies only beside grouping sets, to a field whose name also occurs alone.

**Test.** `python/tests/sql/test_struct_fields.py` and `test_view_semantics.py`. **Cost.** A misspelt table in `x.id` is reported as the missing column `x`.
