# The `uuid` field of a computed row became `varbinary`

**Found** by a tester (a model), also in `1ef05d79`. In Trino's dialect, `items[1].id` of an `array(row(id uuid))` returned bytes, and `CREATE TABLE AS` stored `binary`. So did the field of a map's value, `coalesce`, `if`, `UNION` and `CAST(ROW …)`. In PostgreSQL's dialect, `named_struct` sent a `uuid` as `\x…`.

**Cause.** `uuid` and `fixed(16)` share an Arrow type, and a named field is a `uuid` only with the extension name `arrow.uuid`. `TrinoType::to_arrow` and `named_struct` omitted it.

**Fix.** Both call `declare_uuid`, as does the common type of two rows. `TrinoType::from_arrow` now reads a named field without the extension name as `varbinary`, as `SqlType::from_field` does. Otherwise a `fixed(16)` field of a Parquet directory, which has no metadata, would become a `uuid`.

**Cost.** One metadata entry for each such field. A table that was created with a `binary` column keeps it.

**Test.** `python/tests/writes/test_nested_uuids.py`.
