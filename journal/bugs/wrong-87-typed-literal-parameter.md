# WRONG-87: `DATE $1` was NULL

**Found** by a tester (a model). `WHERE day >= DATE $1` matched no rows, whatever was bound. Other type names did the same.

**Cause.** The parser takes a placeholder for the string of a typed literal. It is no expression there, so it was never bound, and its cast gave NULL.

**Fix.** `syntax/grammar.rs` reports `42601`, as PostgreSQL does. About 100 other positions of a parameter were compared with a literal, and none gave NULL.

**Test.** `parameter_after_a_type_name_is_a_syntax_error` in `crates/sql/tests/sql/statements.rs`.

**Cost.** Such a query needs a cast.
