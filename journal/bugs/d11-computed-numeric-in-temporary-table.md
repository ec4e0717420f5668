# D11: a temporary table's computed `numeric` column rounded later rows

**Found by** a tester (a model). After `CREATE TEMP TABLE t AS SELECT sum(bigint_column)`, an inserted 12.34 became 12.

**Cause.** The column took the fixed scale that the engine had derived for the expression.

**Fix.** As in PostgreSQL, only a reference to a table's column or a cast in the select list gives a fixed scale. Any other decimal, or array of decimals, is stored with a scale for each value.
A cast inside a subquery counts as computed, so its column keeps more digits than PostgreSQL's. Trino's dialect is unchanged.

**A regression of that fix**, found by a tester (a model): the column got the default Arrow scale of 20, so a sum from 10^18 could not be copied to a table, and `1.50` gained zeros there.
It now keeps the computed scale as its Arrow scale, and each insertion widens that to the greatest scale of its values, up to 20.

**Tests.** `python/tests/writes/test_temporary_numerics.py`.

**Cost.** Such a column takes 32 bytes a value instead of 16, and an insertion into its table reads the new rows once more. Arrow clients get an array of such values with 20 decimal places.
