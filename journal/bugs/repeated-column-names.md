# A repeated column name became `id:1` or `id_1`

**Found** by a tester (a model), in a derived table. The search for more found `WITH` queries, set operations, the keys of `row_to_json`, and
`unnest` of several arrays, whose columns had internal names.

**Cause.** DataFusion makes the names of a schema unique, in a form that cannot be told from a real name.

**Fix.** The binder numbers the repetitions first, after a control character at which the client's name ends.

**Test.** `python/tests/sql/test_column_names.py`. **Cost.** A query can no longer read the second column as `"id:1"`.
