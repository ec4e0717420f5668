# A view of a computed `array(row(… varbinary))` was unreadable

**Found** by a tester (a model). A view with a `UNION` or `||` of such arrays was created, but each read failed with `0A000`.

**Cause.** The query computes Arrow's `Binary`, and the view declares `BinaryView`. The cast of such a row constructs a new row, which `map_elements` cannot apply to the elements of an array.

**Fix.** `is_declared_as` accepts that pair, so a reader in the view's dialect needs no cast. For other readers, `convert_array` uses Arrow's cast if the rows have the same structure, field names and kinds of scalars at every depth.

**Cost.** None known.

**Test.** `test_computed_array_of_rows_with_binary_field` in `python/tests/writes/test_created_views.py`.
