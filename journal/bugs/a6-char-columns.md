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

**Open.** Functions that return an array, other than `ARRAY[…]`, a slice and `array_agg`, return unpadded `text[]`. An aggregate of `varchar` is `text`.
A parameter that the client declares as `text` is trimmed too, unlike in PostgreSQL and at `54bd82ca`. A tester's comparison showed it, and no fix was tried.
