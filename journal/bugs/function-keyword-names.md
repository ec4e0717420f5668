# `SELECT current_schema` named its column after its value

**Found** by a tester (a model). The column was called `Utf8View("public")`, and likewise for `current_role`.

**Cause.** The parser reads these two keywords as columns, which need no alias. They became calls only after the columns were named.

**Fix.** Naming and normalising share `is_function_keyword`.

**Test.** `python/tests/sql/test_function_keywords.py`, which fails on the release too.
