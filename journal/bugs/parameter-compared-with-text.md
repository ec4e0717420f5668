# One parameter for a number and a text column cast the column

**Found by** a tester (a model). `id = $1 OR code = $1` with `'7'` matched the code `'007'`, or failed with `22P02` on other codes. The release did neither.

**Cause.** Since the fix of WRONG-5, the first use of a repeated parameter decides its type. The second use then compared text with a `bigint`, for which DataFusion casts the text.

**Fix.** While types are inferred, the binder records a parameter that has another type and is compared with text. That parameter stays untyped,
so each use converts it as a literal, as in the release. PostgreSQL refuses the statement with `42883`.

**Test.** `python/tests/sql/test_text_comparisons.py`.

**Cost.** Such a parameter is described as text, so a driver that describes statements must send a string.

## Any text column beside a number

`code = 7` matched `'007'`, in the release too, and `coalesce(code, 7)` or a `UNION` turned it into 7. PostgreSQL and Trino refuse these, and the manual promised PostgreSQL's meaning.

**Fix.** `binder/text_operands.rs` refuses them with `42883` or `42804`. Four cases keep the cast:
- Constants and parameters, because JDBC declares every string as `varchar`.
- Views in Spark's or Trino's dialect, which have their own rules.
- Catalog queries, in which some columns are numbers only in PostgreSQL.
- The partition columns of a Parquet directory. Their values decide their type, so `month = 12` would start to fail when `month=01` is written.

A text column beside a date keeps its cast, which has no such surprise. **Test.** `tests/sql/conversions.slt`. **Cost.** A query that relied on the cast must write it.
