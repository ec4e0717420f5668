# `(SELECT … LIMIT 50) OFFSET 45` had 5 rows

**Found** by a tester (a model). PostgreSQL returns 50.

**Cause.** Clauses after parentheses applied to the inner query's result. In PostgreSQL they are clauses of the inner query.

**Fix.** `syntax/outer_clauses.rs` moves them inside, except in Spark and Trino views. If both have a clause of one kind, which PostgreSQL refuses, they stay.

**Test.** `tests/sql/outer_clauses.slt`. **Cost.** `(SELECT … LIMIT 5) ORDER BY x` now sorts before it limits, as in PostgreSQL.
