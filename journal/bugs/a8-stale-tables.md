# A8: a table was stale, or differed between nodes

**Found** by testers, which are models, at `1ef05d79`.

| How it showed | Cause | Fix |
|---|---|---|
| A node stayed on the Delta log after a migration to Iceberg | A known Delta table was only confirmed | Both formats are looked up, concurrently |
| Lagging Iceberg metadata hid Delta's commits (K23) | Iceberg always won | `dual_formats.rs` compares UniForm's `delta-version`, or else the times in both commits. A later Delta commit without that property is refused |
| One Delta version had two sets of rows | The kernel matches `add` and `remove` by their text, and the incremental index by their URLs | The engine gives the kernel one spelling of each path |
| `FOR VERSION AS OF` was stale after a restore | The cached version was never checked | Its commit file must still be the same |
| With mapping by ID, dates were not converted and widened columns were `XX001` | Any field with an ID counted as Iceberg's | `ScanSpec::has_declared_types` |
| A table with `unsupported` in its URL stayed unreadable | Errors were classified by a text that included the URL | Only the kernel's own text counts |
| An unpublished commit over 1,000 versions ahead was missed (K24) | A lookup listed a window of versions | It lists every key that a higher version could have. The background listing is deleted |

**Tests.** `python/tests/catalogs/test_delta_histories.py`, and `test_later_lookup_finds_any_commit_of_another_catalog_among_many_manifests`.

**Cost.** A Delta lookup in a warehouse sends one more listing, and time travel another. An Iceberg table in a warehouse is checked for a Delta log every 10 s, and on a local disk at each lookup.
In the Hadoop layout a lookup sends one more request for each 900 manifests whose names start with a digit.

K25 has [its own entry](k25-disk-cache-after-repair.md).
