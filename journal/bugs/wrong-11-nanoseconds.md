# WRONG-11: nanosecond timestamps were compared in microseconds and grouped in nanoseconds

**Found** by a tester (a model): joining three rows to their own distinct times gave five.

**Cause.** Tables exposed nanoseconds, and the binder cast only some operands, towards zero.

**Fix.** Tables, views and metadata tables expose microseconds, and the scan rounds down once, at any depth. Bounds and
partition values are rounded alike when they are indexed. Equality deletes keep the stored type, so a delete spares a
row that differs only in nanoseconds.

**Also found.** A column that was both selected and an equality key failed with `XX001` if its row group was streamed,
because two readers took pages from one queue. Each now has its own.

**Test.** The two tests of nanoseconds, and `test_large_equality_key_column_is_also_selected`, in
`python/tests/tables/test_table_consistency.py`.

**Cost.** Flight clients get microseconds. Such columns are not decoded directly, and use no page index or Bloom filter.
