# WRONG-9: Spark and Trino views gave other rows than their engines

**Found** by a tester (a model), who compared 26 views with Spark 4.3 and Trino 434.

**Cause.** The allow-list checked which constructs occur, but casts, time zones and float functions then had
PostgreSQL's meaning. Only the first operand of `IN`, `BETWEEN` and `CASE` was checked.

**Fix.** The binder of a view knows its dialect, and every conversion, also an implicit one, first asks
`convert_in_dialect`. Floats become decimals by their shortest digits, text becomes a timestamp by Java's rules, and
Spark adds intervals on the wall clock. Trino's comparisons with NaN are exact. What depends on a value, such as a zone
other than UTC in Trino, is refused at that row. Spark's `IN (subquery)` is allowed only where NULL acts as false.

**Check.** 258 further queries were compared with Spark 4.3. That found four more kinds of difference: decimals of scale
19 or 20 as text, `real` with an integer, `GROUPING SETS (())` and `year(text)`. Trino was not run again: its rules come
from its source and from the tester's cases.

**Test.** `python/tests/sql/test_view_semantics.py`.

**Cost.** Some views that ran are refused. A Trino comparison of two floats evaluates an operand twice.
