# Reading Iceberg metadata

## Problem

Every query pins a snapshot and prunes its files, a snapshot lands every few seconds, and a table may
have 1.5 million files. So the lookup is on every query's critical path, and decoding and pruning
must cost in proportion to what changed and what survives.

## Decoding manifests

The `iceberg` crate was not tried. It brings a second Arrow version, and an earlier trial found that
it decodes 27,000 to 40,000 entries a second and needs 13.5 GB for 1.5 million files.

The two Avro libraries were compared on a manifest made of one Spark-written entry of `lineitem`
(16 columns, about 500 bytes) repeated, uncompressed, in a release build. The machine was busy, so
the figures are counts: instructions from cachegrind, less a run that decodes nothing, and calls to
the allocator.

| Decoder | Instructions per entry (2,000 entries) | Allocations, 10,000 entries | Allocations, 1 entry |
|---|---|---|---|
| `apache-avro`, generic values | 192,000 | 3,101,447 | 1,757 |
| `arrow-avro`, to columns | 27,000 | 1,977 | 1,482 |

These cover Avro decoding only, not building the index. `arrow-avro` was chosen. A decoder of our own
could skip the maps that are never used (`column_sizes`, `value_counts`) and reuse the parsed schema,
which dominates a small manifest. It was not built: each manifest is decoded once per node, mostly
in the background.

Traps:

- `arrow-avro` ends without an error at an incomplete last block, which would drop files from a
  query. The file must now end with its sync marker. A manifest cut exactly at a block boundary is
  detected by its recorded size and file count together, because real tables have wrong sizes. A
  manifest list cut exactly at a block boundary is detected by the snapshot summary
  (`table-correctness.md`).
- Fields are resolved by their names in the specification, with both spellings of the manifest list's
  file counts, and partition fields by position, because writers sanitise their names.

## Pruning

DataFusion's `PruningPredicate` was not used. It evaluates a physical expression per manifest, limits
the length of `IN` lists, and would need a translation of the filter for each partition spec.

Instead each value maps to an order-preserving 128-bit key (64 bits in memory where it fits), and a
filter compiles once per scan to sorted key ranges. Partition transforms are inverted when a manifest
is indexed, so a `day` value becomes a range of timestamps. Manifest summaries, partition values and
column statistics then share one structure and one overlap test. Type promotion changes no key, so a
cached index survives schema changes. Format 3's promotion from `date` to `timestamp` does change
keys, so such a column is left out of the index.

The price is that strings compare by 16 bytes. Identity partitions of strings are also indexed by a
hash, so that equality still separates long values.

A compiled predicate is a superset of the filter. Proving a filter for a whole file needs the dual,
a subset, and can use the same bounds, which keep NULL and NaN apart from the range.

A filter on a column other than the partition's visits every manifest. On 1.5 million files that took
38 ms warm. Keeping the union of each column's bounds in each manifest, and testing it first, made it
9 ms for a filter that the data is clustered by. It does nothing for one that it is not.

## Pinning

A warm lookup sends four concurrent requests: the hint, HEAD of the known file, and GET of the next
version under both of its names. Alternatives that were considered and not measured:

| Option | Why not |
|---|---|
| The hint, then the file | Two round trips, and it misses a commit whose hint is not written yet |
| Only the next version | It misses a recreated table, and a successor that cleanup deleted |
| One listing from the known name | `v10` sorts before `v9`, and the directory also holds every manifest |
| Sharing lookups between queries | A query may only join a lookup that has not begun, so it must wait |

The tests found two defects in the first version:

- A version that was found by listing had no entity tag, so the next lookup compared only sizes and
  served the snapshot of a dropped table whose successor's metadata had the same length. The tag now
  comes from the listing, and a version is shared with other lookups only after its confirmation.
- On a local disk, a hint that is rewritten during a read fails that read. It now counts as absent.

The tag of a version that was found by probing still came from a HEAD one round trip after the GET.
It now comes from the GET itself. `table-correctness.md` describes when a lookup lists instead.
