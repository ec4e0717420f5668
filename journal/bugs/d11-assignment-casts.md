# D11: writes converted values by the wrong rules

**Found** by four testers (models).

| Case | Cause | Fix |
|---|---|---|
| In Trino's dialect, `2.5e0` was stored as 2, `REAL '12345.67'` as 12345.70, and a zoned time in an array in UTC | `bind_assignment` used PostgreSQL's casts in every dialect | It matches on the dialect. Trino's rule is a cast between types that have a supertype, after `VALUES` has found its common type |
| A column of type `array(timestamp with time zone)` could not be filled | Only a top-level zone was removed for a new column | All are |
| An ingested `struct<lon, lat>` was stored as `struct<lat, lon>` | `equals_datatype` ignores names | The binder checks the names, and the writer matches by them. Trino's dialect matches by position, as Trino does |
| `INSERT … VALUES (10), (9) ORDER BY 1 LIMIT 1` sorted text | The cells were cast before the sort | Only a list without such clauses is cast by cell |
| An omitted column was NULL despite its `write-default` | Nothing read it | It is in the field's metadata, which `DEFAULT` and the writer read |
| `PREPARE p (char)` cut its argument to one character, and kept the padding of `char(3)` | The argument was cast to `character` | It loses only its trailing spaces |
| A column's `COMMENT` was dropped, and `int8 ARRAY` was refused | The parser discarded the first, and the second spelling was not listed | The comment is the field's `doc` |
| A written `current_schema` named a missing schema (found while fixing these) | Only a plain query looked up the search path | A write does too |

**Cost.** Trino's dialect refuses what Trino refuses, such as a string for a date or a number for a `varchar`. JSON and untyped parameters are still accepted. The `write-default` of a nested column is refused.

**Tests.** `python/tests/writes/test_assignments.py`, whose Trino values were checked on Trino 434, and `test_generated_writes.py`.
