# WRONG-60: a column named `interval` was read as the keyword

**Found** by a tester (a model). `interval - gap` returned `-gap`, and `GROUP BY interval ORDER BY 1` was a syntax error. So were `SELECT top FROM` and the alias `view`.

**Cause.** The parser accepts any operand after `INTERVAL`, and reserves words of other dialects. It also read `date "Day"` and `a[line:2]` as typed literals.

**Fix.** `syntax/keywords.rs` decides by the following tokens. `INTERVAL 1 DAY`, `INTERVAL -1 DAY`, `INTERVAL $1` and `INTERVAL (…)` remain intervals.

**Check.** Each word of `pg_get_keywords()` and of the parser was compared with PostgreSQL 18 as a column, alias, table and window, in seven statements.
What still differs are the aliases without `AS` that `docs/sql.md` lists as refused, and `x::int unsigned`, in which the alias is read as part of the type.

**Test.** `tests/sql/keywords.slt` and `extensions/datafusion.slt`.

**Cost.** `INTERVAL x`, which the manual never had, no longer casts the column `x`.
