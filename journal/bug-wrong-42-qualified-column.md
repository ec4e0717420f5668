# WRONG-42: `namespace.table.column` meant an inner alias or `WITH` query called `table`

**Found** by a tester (a model). The same happened to `archive.orders.id` in a subquery over `orders` of another namespace.

**Cause.** DataFusion lets a qualifier without a namespace match a name with any namespace, and searches the inner query first.

**Fix.** `syntax/qualified_columns.rs` finds the table that the name means, and the binder refers to its column directly. An inner table without a
namespace keeps the name if the namespace is in `search_path`. `a.t.*` as a value beside `b.t` had the columns of both, and is now refused as ambiguous.

**Still open.** If two namespaces of `search_path` have the table, a name with the later one still means the inner table of the earlier one.

**Test.** `tests/sql/scopes.slt` and `python/tests/test_relational_rewrites.py`. **Cost.** None.
