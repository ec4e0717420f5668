# WRONG-38: `substring` of `bytea` gave NULL

**Found** by a tester (a model). `e546c42` has it too.

**Cause.** With a string as its second argument, `substring` matched a pattern whatever the type of the first, so
`substring('HAM'::bytea, '2')` was NULL, as was `substring` of `jsonb`. With a number it was `42883`.

**Fix.** A kernel takes the bytes by position. `jsonb` and `uuid` are `42883`, as in PostgreSQL.

**Test.** The records on `substring` of `bytea` in `tests/sql/regressions.slt`. The first query is `42883` without the fix.

**What failed.** Nothing. **Cost.** A pattern on uncast `jsonb` is an error in place of NULL.
