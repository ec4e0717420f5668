# A REST table's history

## Problem

With 8,000 snapshots, a table's metadata has 4.5 MB, and every node loaded and parsed it after each commit. On six one-thread nodes with
1,200 portal queries a minute, parsing it was 17% of all CPU time, and every query that arrived meanwhile waited.

## Decision

Lookups ask for `snapshots=refs`, and the rest is loaded when a query needs it. In `full` on the daily cluster, the catalog then sent 76 kB a query,
and no function that parses JSON was among the top 50 of the profile. The latency was not measured apart.

| Question | Chosen | Rejected |
|---|---|---|
| For which tables? | All | With a threshold, nodes that ask differently get different digests, and cannot share lookups |
| The source of the history | The catalog; the pinned metadata file if the table has changed since | The file alone need not be readable. The catalog alone breaks `REPEATABLE READ` for `$snapshots` |
| Merging new snapshots into the known history | No | It would miss expiries, and commits between two lookups |

Iceberg's Java library builds new metadata for such a response, with the time of the request as `last-updated-ms`. A version's digest leaves that
field out, or a server without `ETag` would seem to change the table at every lookup. That was read in its source, and not tried on such a server.

The snapshot log is still sent whole, and other catalogs still have one file with everything.
