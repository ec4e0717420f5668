# A6, D11: `char(n)` columns acted as text

**Found** by testers (models). A Hive column did not equal `'ab  '`, which it did at `1ef05d79`. Shoal's own columns were not padded, and their trailing spaces counted.

**Cause.** Only a cast had the type, and was refused wherever its padding could matter. [An earlier fix](d11-declared-column-types.md) padded on reads without a type, and was undone.

**Fix.** `types/chars.rs`. The type is a modifier of text that passes through subqueries, views, `CASE`, set operations, arrays and the aggregates that select a value.
Every conversion trims it, and only results, `LIKE`, `concat`, JSON and rows pad it. Shoal stores values trimmed, so a rule that loses the modifier yields the cast to `text`.

| Question | Choice | Rejected |
|---|---|---|
| Another writer's padded values in an Iceberg column | Comparisons and keys trim the column. `=` and `IN` add a range on the stored value, which prunes | Trusting the stored form makes such rows unreachable. Trimming in the scan invalidates the manifests' bounds |
| `char(n)` beside other text | As in PostgreSQL, a literal, a parameter and a `varchar` are trimmed, and `text` is not. So a `varchar` column has a rule too | Trimming all text, which was tried first, matched rows that PostgreSQL and the previous commit do not |
| Hive and Delta | Any text is trimmed beside them, since a `string` copy by Spark is padded. Results stay unpadded | Padding them would change documented results |

**Checked** on about 80 statements against PostgreSQL 18 and the previous commit, on Iceberg and on temporary tables.

**Tests.** `python/tests/writes/test_char_columns.py`, and `test_char_column_equals_a_padded_value`.

**Cost.** On Shoal's own `char(n)` columns, only `=` and `IN` with constants prune, and not by buckets. Grouping by one adds a `min`. Neither was timed.

## Arrays, parameters, maps and saved results

**Found** by testers (models), and by comparing about 130 further expressions with PostgreSQL 18.

| How it showed | Cause | Fix |
|---|---|---|
| `array_append` and `\|\|` lost the padding, and `array_position` missed `'a '` | The arguments were trimmed to `text` | They get their common text type, and the result keeps it. A removal first gives equal elements the padding of its value |
| `c <> ALL($1::varchar[])` deleted rows; `coalesce(v, c)` and `lag(v)` counted as `text`; `min_by` lost the type | Each rule that dropped the modifier made `text` | The first typed operand decides, as in PostgreSQL |
| A parameter declared as `text` was trimmed | `text` and `varchar` had one Arrow type | `text` has its own. An inferred parameter beside `char(n)` is described as `varchar`, since a driver may declare what it was told |
| `c IN ((SELECT s …), 'x')` | Only constants took the subject's type | So does every item that reads no column |
| `nullif('a ', c)`, `nullif(c, s)`, `c = ANY(ARRAY['a '])` | Other types than PostgreSQL's | Its rules |
| A key of a map was `text` | A map had no modifier | `Modifier::CharEntries` |
| A column of `query_result` was padded `text` | The saved schema had no rule | It has those of `char(n)` and `varchar` |
| In Trino's dialect, a union with `char(n)` trimmed a `varchar`, and a row's field was not trimmed | The first operand decided; a row had no modifier | All operands must be `char(n)`; `Modifier::CharFields` |

Two neighbours were fixed with them. `greatest` and `least` returned the last of equal values, such as 1.0 and 1.00, and now return the first. `lag(x, 0, d) IGNORE NULLS` gave `d` for NULL.

**Cost.** Arrow clients see the key `shoal.column_rule` in the metadata of such a column. `greatest` of floats, `numeric`, intervals and `jsonb` computes a key for each value, which was not timed.

**Open.** `1ef05d79` recorded no `varchar`, so nothing tells it from `text` in its tables. No fix is possible: either guess is wrong for the other type.

**A regression that the full tests found.** After the rules for arrays were rewritten, a subscript took `char(n)` only from the array's own type. Hive and Delta tables declare it on the element's field, so `codes[1] = 'a   '` was false. The subscript reads both again (`test_char_column_equals_a_padded_value`).
A tester (a model) then found 20 of 45 expressions on such an array false for a padded value. The column's type now takes `char(n)` from its element, which fixes those of PostgreSQL's dialect (`test_char_arrays.py`).

## Trino's dialect, and arrays of Shoal's own tables

**Found** by a tester (a model): 11 expressions on a Delta array, such as `contains`, `slice` and `||`, were false for a padded value. So were `max(code)` and `coalesce(code, 'x')`.

**Cause.** That dialect derives each type from `TrinoType`, which had no `char(n)`. Only a subscript, a row and a union copied the modifier by hand.

**Fix.** `TrinoType::Char` replaces those three copies, so every signature, lambda and aggregate passes the type on at any depth. A conversion to it trims, and results show `varchar`.
Beside a `varchar`, a Hive or Delta value stays `char(n)`, as in Trino 434. One of Shoal's own tables becomes `varchar`, as which Trino reads it, so that no other value loses its spaces.

| Also found by comparing neighbours | Fix |
|---|---|
| `ARRAY[c]` became `text[]` in a new table, and `char(n)[]` was refused | The rule applies to arrays |
| `codes = '{"a "}'` trimmed the literal and not its elements | The literal is parsed first |
| In PostgreSQL's dialect, a Delta map's entries and a field of `ROW(…)` were `text`, and a `UNION` of rows padded all to one length | They have the type, and a row's field has no length |
| A declared `text[]` was trimmed | It has its own Arrow type, and an inferred array beside `char(n)` is described as `varchar[]` |
| A map was printed unpadded | `PAD_ENTRIES` |
| Rows that differed only in a field's padding were distinct in `UNION` and `DISTINCT` (found by a tester, a model) | Their keys trim those fields |
| `CREATE TABLE … AS` trimmed the text that was appended to a Delta array | It stores what the query returns |

**Checked** on 122 expressions, each with a padded and an unpadded value. Trino 434 rejects 3, and the others agree with it.

**Tests.** `catalogs/test_char_arrays.py` and `writes/test_char_columns.py`.

**Cost.** A comparison of a nested `varchar` column with a nested `char(n)` copies it row by row. In Trino's dialect, `max` and the like trim a column of Shoal's own tables first. Neither was timed.
A column that `CREATE TABLE … AS` takes from a row's field has no length.
