# WRONG-44: `PM+02` in a timestamp was a time zone

**Found by** testers (models). `'2024-03-10 1:30 PM+02'::timestamptz` was 03:30 UTC for 11:30. JDBC's `12:00:00-05` for an untyped `time` parameter
and an offset with seconds, as PostgreSQL prints for old dates, were `22P02`.

**Cause.** Everything after the time was a zone, and any letters before an offset are a POSIX zone. Times had a parser of their own, without zones.

**Fix.** One function reads the time, `AM` or `PM`, and the zone, for both types. An offset may have seconds.

**Test.** `tests/sql/conversions.slt`. **Cost.** None.
