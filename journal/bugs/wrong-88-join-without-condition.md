# WRONG-88: `JOIN` without a condition paired all rows

**Found** by a tester (a model). A forgotten `ON` gave a cross join, where PostgreSQL gives `42601`.

**Cause.** The parser and DataFusion accept a join without a constraint.

**Fix.** `syntax/grammar.rs` reports `42601`, except in the views of other dialects. Spark allows it.

**Test.** `join_without_a_condition_is_a_syntax_error` in `crates/sql/tests/sql/statements.rs`.

**Cost.** A query that meant it needs `CROSS JOIN` or `ON true`.
