# WRONG-42: `namespace.table.column` meant an inner alias or `WITH` query called `table`

**Found** by a tester (a model). The same happened to `archive.orders.id` in a subquery over `orders` of another namespace.

**Cause.** DataFusion lets a qualifier without a namespace match a name with any namespace, and searches the inner query first.

**Fix.** `syntax/qualified_columns.rs` finds the table that the name means, and the binder refers to its column directly. An inner table without a
namespace keeps the name if `search_path` finds it in that namespace. `a.t.*` as a value beside `b.t` had the columns of both, and is now refused as ambiguous.

In `FROM trips JOIN archive.trips`, the columns of both meant the first table. That table now gets a placeholder for its namespace.

**Test.** `tests/sql/scopes.slt`, `python/tests/sql/test_namespaces.py` and `python/tests/sql/test_relational_rewrites.py`. **Cost.** None.
