# PROM-68: four constructs of PostgreSQL were refused or misread

**Found** as leads by models. The fixes cost nothing.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `x::int unsigned` lost its alias and was a `bigint` | The parser knows MySQL's type | The word is a keyword only in `CAST(x AS <type> unsigned)` | `keywords.slt` |
| `~x` was `0A000` | DataFusion lacks the operator | It is `x # -1` | `special_syntax.slt` |
| `TABLE t` was a syntax error | The parser accepts it in few positions, and DataFusion in none | Its tokens become `SELECT * FROM t` | `special_syntax.slt` |
| `adbc_get_objects()` of ADBC's PostgreSQL driver was `42000` | In a catalog query, a set operand's `NULL` was cast to an array as text | It stays NULL | `replay/interpreter.sql` |
