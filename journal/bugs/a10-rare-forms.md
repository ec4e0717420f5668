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

## Still open

Each has its expected failure again, in `sql/test_known_dialect_differences.py`.

| Bug | What was considered |
|---|---|
| K17: a volatile join key is evaluated for each row, not each pair | [An earlier fix](wrong-4-volatile-calls.md) did that, and made salted joins quadratic. For `floor(random() * n)`, joining all `n` keys and keeping a pair if its own draw matches would be exact and linear. But a salted join would then lose and repeat rows, as in PostgreSQL, and the manual of `1ef05d79` promises that it does not. Not built |
| K18: a `UNION` of rows has its first operand's field names | An Arrow column has one set of names. It needs a hidden field for the names, or a type that `to_json` refuses. Not built |
| K20: a recursive `UNION` drops a `numeric`'s trailing zeros | DataFusion's operator compares whole rows by their bytes, so it needs one of Shoal's own. Not built |
| K20: `IS NULL` of a table's struct ignores its fields | Clients are told that the column is `json`, for which PostgreSQL does the same. A change would alter existing filters |
| K19: two anomalies of grouping sets | PostgreSQL contradicts itself there: see [wrong-80](wrong-80-grouping-set-key-matching.md) |

## Leads

A window `max` of -0 was -0 when tried, and `to_char(real, 'FM99"kg"')` kept its suffix, so the triggers of those two leads are unknown.
`ntile` still returns `bigint`, with the right values. The lead on `to_timestamp(numeric)` was not compared with PostgreSQL.
