# A10: smaller differences from PostgreSQL

**Found** by testers (models).

| Bug | Cause | Fix |
|---|---|---|
| A `WITH` query with an `ASOF` join differed from itself on several nodes | It was inlined at each reference, and each copy broke ties by the order of arrival | It is materialised, as one with `LIMIT` is |
| Two aggregates or keys that differed only in a `timestamp` and a `timestamptz` constant were one | DataFusion's equality of constants ignores the zone | The binder also compares the constants' types. That alone was not enough: the optimiser's two rules that merge expressions now skip a plan with such a pair |
| `ORDER BY name COLLATE "C"` sorted by an output alias | The collation was removed from the tokens | It stays after a bare sort key |
| `to_number('12', '999.99')` was `12.00` | It had the pattern's scale | It has the text's |
| `to_char(d, 'YYYYFM')` ended with `FM` | The prefix needed a keyword | It is skipped |
| An unqualified `pg_orders` was `42P01` | The prefix made it a catalog query | Only the names of `pg_catalog`'s tables do |
| `INTERVAL(0) '2.7 seconds'` was refused | The parser skips the precision | It becomes a cast, which rounds |
| `'2020-01-01Z'` and `'20240305T103000Z'` were refused | A date ended only at a space or `T`, and a time needed colons | Both are parsed |
| `a JOIN b CROSS JOIN c ON …` was a syntax error | The parser nests only joins that have a condition | `parse/nested_joins.rs` inserts parentheses |
| `pg_size_pretty` was NULL | It was listed as a constant | It is computed |

**Test.** `tests/sql/rare_forms.slt`, with PostgreSQL 18's answers, and `sql/test_rare_forms.py`.

**Cost.** A materialised `WITH` query takes only the conditions that all its references have.

## Fixed later

| Bug | Cause | Fix |
|---|---|---|
| K20: a recursive `UNION` dropped a `numeric`'s trailing zeros | DataFusion's operator compares whole rows by their bytes, so the values were normalised | It runs `UNION ALL`, and `NewRowFilter` on both terms compares normalised copies |
| `(a, b) > ALL (…)` was refused | The comparison takes one key | It is `false NOT IN (SELECT (a, b) > (x, y) …)`, which tests each pair |
| `substring … SIMILAR` was refused | PostgreSQL's translation mixes greedy and non-greedy parts | Each part has its own automaton. 400 random patterns on 8 texts agree with PostgreSQL 18 |
| A correlated, volatile `WITH` query was refused | It cannot be materialised | With one direct reference, it is a derived table |

Their records are in `rare_forms.slt`. The filter keeps the same hash table as DataFusion's, plus a copy of each batch's `numeric` columns.

## Still open

Each has its expected failure in `sql/test_known_dialect_differences.py`. For the first three, PostgreSQL's answer and the one that the manual of `1ef05d79` states exclude each other,
so any fix silently changes the results of programs that follow that manual.

| Bug | What PostgreSQL's answer would break |
|---|---|
| K17: a volatile join key is evaluated for each row, not each pair | [An earlier fix](wrong-4-volatile-calls.md) did that, and was undone because salted joins became quadratic. Even a linear one would make them lose and repeat rows, as in PostgreSQL |
| K18: a `UNION` of rows has its first operand's field names | `to_json(r) ->> 'a'` would become NULL for the second operand's rows. An Arrow result and a new table also have one set of names for a column. Not built |
| K20: `IS NULL` of a table's struct ignores its fields | `DELETE … WHERE stop IS NULL` would remove more rows, and `IS NOT NULL` would drop each struct with one NULL field. Clients are told that the column is `json`, for which PostgreSQL answers as Shoal does |
| K19: two anomalies of grouping sets | They are [bugs of PostgreSQL 18.6](wrong-80-grouping-set-key-matching.md). On an empty table it gives NULL for `count(*) + 1` beside the key `1`, and its plan for `ORDER BY 2, 1` has one sort key. Copying that would replace right answers with wrong ones |

A materialised `WITH` query in a `CASE` branch that is not taken is still evaluated, since it moves to the plan's root. No fix was tried.

## Leads

A window `max` of -0 was -0 when tried, and `to_char(real, 'FM99"kg"')` kept its suffix, so the triggers of those two leads are unknown.
`ntile` still returns `bigint`, with the right values. The lead on `to_timestamp(numeric)` was not compared with PostgreSQL.
