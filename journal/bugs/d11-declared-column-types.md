# D11: a column ignored the precision of `timestamp(p)` and the length of `char(n)`

**Found** by three testers (models). `23:59:59.7` in a `timestamp(0)` column stayed on its day, and a `char(5)` column acted as `text`.

**Cause.** A column kept only its Arrow type.

**Fix.** A `ColumnRule` is in the field's metadata of a temporary table, and in the property `shoal.column-rules` of an Iceberg table. Each assignment applies it.
For `char(n)` it only checks the length.
Trino 434 widens `timestamp(0)` to `timestamp(6)` and does not round, so its dialect records no rule.

**Tried.** Giving such a column the type of a cast to `char(n)`. That type is refused in subqueries, `coalesce` and `UNION`, which would break queries that work today.

**Tried and undone.** Values were stored without trailing spaces, padded on reads, and compared with trimmed literals. A tester (a model) found worse bugs than the one that this fixed:

- A value that was read no longer matched its row as a `varchar` or through a view, so `DELETE … WHERE code <> $1::varchar` deleted that row.
- The padding cut longer values: those of other writers, of snapshots before a replacement, and of masks.

The trimming went too, because without the read side a value written as `'a '` would not equal `'a '`. A view's cast to `char(n)` used the same code. It now has the cast's own type, which is refused wherever padding could matter.

**Cost.** Tables of `1ef05d79` have no rules, and other engines ignore them. A too long value is `22000`, where PostgreSQL has `22001`.

`char(n)` has since become [a type of its own](a6-char-columns.md).

**Tests.** `test_column_keeps_its_precision_and_length` and the four after it in `python/tests/writes/test_assignments.py`.
