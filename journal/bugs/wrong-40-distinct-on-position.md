# WRONG-40: `DISTINCT ON (3) *` returned one row

**Found** by a model, while it compared neighbours of another fix with PostgreSQL.

**Cause.** Positions were resolved in the syntax tree, where those after a wildcard are unknown. DataFusion took the number for a constant.

**Fix.** The binder resolves such a position.

**Test.** `tests/sql/repeated_keys.slt`. **Cost.** None.
