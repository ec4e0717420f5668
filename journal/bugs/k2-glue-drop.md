# K2: Glue's `DROP TABLE` silently dropped a later table

**Found** in the manual, and kept as an expected failure.

**Cause.** Glue's `DeleteTable` takes `CatalogId`, `DatabaseName`, `Name` and `TransactionId`, and no version. Its API reference also says that the table's versions are inaccessible afterwards, so they show nothing.
A conditional `UpdateTable` before it fences nothing, because another client's `DeleteTable` has no condition either.

**Fix.** The catalog keeps no trace, but two other places do. An Iceberg table's first metadata file precedes its entry, so the default locations are listed before the check and after the drop.
And the name is looked up every 20 ms during the request, which finds a table of any origin if the request stalls. Either gives `40003` with the metadata file, unless that table has the name within 3 s.

**Rejected.** Registering the table again could revive one that its owner dropped, or whose creation failed. Reporting each name that leaves the schema would catch a rename, but would fail concurrent drops of unrelated tables.

**Open.** A table that is renamed to the name, and dropped before any lookup, leaves the same catalog and lake as a drop of it under its old name. No observation tells those apart.
Outside a transaction the result equals a serial order in which the `DROP` came last.

**Cost.** About six listings of the lake for each drop, and a lookup every 20 ms of its request. A creation of the name that fails during the drop gives a needless `40003`.

**Tests.** `test_glue_drop_reports_a_table_that_is_created_before_its_request` and `test_drop_without_renames_reports_a_renamed_table` in `writes/test_catalog_races.py`.
