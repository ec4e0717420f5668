# A7: offsets before 1970, and comparisons of constant instants, in Trino's dialect

## Offsets

**Found** by the query generator: `from_iso8601_timestamp('1930-01-01')` in Europe/Amsterdam was 19 minutes from Trino's.

**Cause.** Trino 434 has two editions of the time zone database. It parses literals, prints and casts to `time` by Java's, which Shoal has. It computes all else by that of Joda-Time 2.12.5,
which keeps the early history of zones that IANA has merged.

**Fix.** `time_zone/joda_offsets.tsv` has Joda-Time's transitions before 1970 for the 150 names whose offsets differ from those of Java 17.0.18. They were listed by `DateTimeZone.nextTransition`.
A `Zone` has both sets of rules. 41 expressions, on 16 instants in five zones, showed which one each function uses. All agree with Trino, except that it fails in `to_iso8601` for an offset with seconds.
`format('%s')` now prints those seconds.

**Cost.** 27 KB of data. Six names, such as `WET`, still differ at the end of 1969, and so have a transition there that Trino lacks.

## Constants

**Found** by a model, in that comparison. In a session outside UTC, `TIMESTAMP '2024-05-05 10:00 UTC' < TIMESTAMP '2024-05-05 11:00 UTC'` was false, and `=` was true.

**Cause.** A regression of [an earlier fix](a7-trino-rules.md). A constant that is compared with a column of dates becomes a bound on that date. The test for this case also held if no operand was a date, so both constants became the bound of their day.

**Fix.** Each compared pair must have a column of dates. **Cost.** None.

**Tests.** The three after `test_membership_uses_equality_where_trino_makes_it_a_conjunct` in `python/tests/sql/test_trino_rules.py`.
