# WRONG-46: `destination.city` and a column `city` were one key of grouping sets

**Found** by a tester (a model), who also found that a subquery could not read `address.city` of its outer query.

**Cause.** The rewrites of keys took any dotted name for a column with its table. DataFusion refuses that spelling of an outer column's field.

**Fix.** `syntax/field_names.rs` first rewrites `column.field` to `(column).field`, unless a `FROM` item of the statement has the column's name.

**Still open.** With such an item, as in a query that also reads a table called `destination`, both bugs remain. So they do in Spark and Trino views,
where the rewrite bypassed the dialect's rules for dotted names and failed `test_view_semantics.py`.

**Test.** `python/tests/test_struct_fields.py`. **Cost.** A misspelt table in `x.id` is reported as the missing column `x`.
