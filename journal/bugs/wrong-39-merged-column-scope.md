# WRONG-39: a name in a subquery meant a column of the outer query

**Found** by testers (models). In a subquery with `JOIN … USING (k)`, `ORDER BY k` and a deeper subquery read the outer query's `k`. A lateral item
could not name a column that the outer query also had. The search for more found `SELECT p.* FROM o JOIN p … ORDER BY id`, which sorted by the outer `id`.

**Cause.** If a name is ambiguous in one scope, DataFusion tries the next outer one. A merged column is always ambiguous to it. For a lateral item it
also merges the preceding items with the enclosing query into one scope.

**Fix.** A sort or `DISTINCT ON` key ignores an outer column if its own query has the name. A subquery that names a merged column is planned inside one more
scope with only those columns (`syntax/merged_scopes.rs`), so that is no longer refused either. A `FROM` list with a lateral item is planned inside an empty
scope (`syntax/lateral_scopes.rs`).

**Test.** `tests/sql/scopes.slt`. **Cost.** None at run time: the scopes leave no operator but a projection.
