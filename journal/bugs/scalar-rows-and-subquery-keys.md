# The row of a scalar function, and a subquery as a key of grouping sets

**Found** by a tester (a model).

- `json_agg(g) FROM generate_series(1, 2) g (x)` gave objects for numbers, because a whole row was always a struct. The row of a function with one column is now that column.
- A subquery with `USING` as a key of `ROLLUP` was not NULL in the totals, because its copies got different markers. Equal joins at one depth now share a marker.

**Test.** `tests/sql/set_returning.slt` and `tests/sql/repeated_keys.slt`. **Cost.** `row_to_json(g)` of such a function, which PostgreSQL refuses, is the scalar too.
