# PROM-61: spellings that drivers and tools generate were refused

**Found** by testers (models).

| Query | Cause | Fix |
|---|---|---|
| SQLAlchemy's `FETCH FIRST ($1) ROWS ONLY` | The parser accepts only a literal | It is respelled as `LIMIT` |
| asyncpg's `::"pg_catalog"."int4"` | The parser knows only bare type names | The qualifier and quotes are removed |
| `upper(s.x) AS "s.x" … ORDER BY s.x` | DataFusion compares flat names | The alias has another name in the plan |

**Still open** (`test_known_name_bugs.py`): a subquery that selects both `t.x` and `"t.x"`. An alias `x` for the first did not help, because DataFusion removes it.

**Test.** `tests/sql/special_syntax.slt` and `names.slt`. **Cost.** None.
