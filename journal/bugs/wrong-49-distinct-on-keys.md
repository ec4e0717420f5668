# WRONG-49: `DISTINCT ON` dropped a key that was a different column

**Found** by a tester (a model), in the fix for repeated keys: `SELECT DISTINCT ON (id) c.*, … ORDER BY id, e.id DESC` returned the wrong row.

**Cause.** A name without a table was taken for the column of that name in any table. It may be an output column of `c.*`, and the other one an outer column.

**Fix.** The two spellings are one key only for a table of the same `SELECT`, and not beside a wildcard over several tables. Grouping sets had the same mistake for outer columns.

**Test.** `tests/sql/repeated_keys.slt`. **Cost.** None.
