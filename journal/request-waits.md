# The waits of a light query

## Problem

A light panel's limit is one read of the catalog and one write to the ledger: 92 ms on the `s3` profile. While commits landed it took 245 ms
on 96 cores with a REST catalog, and 340 ms with the Hadoop layout. Profiles on one machine showed these waits in series:

| Wait | Cause |
|---|---|
| The lookup, before planning | A table was predicted only if under 5% of the node's lookups found a change. With a commit every 3 s that held for no fact table, even at 17 queries a second for each node. The poller had the new version, but did not update the prediction, and only warehouses had a poller |
| The lookup in flight | It began too early to be shared, and only one could be in flight |
| New manifests and files | 30 to 90 ms in the first scan after each commit, which at a low rate is nearly every scan |
| Other manifests | 16 ms whenever another query was running, although at 17 queries a second few arrive in that time |

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who polls? | `known_objects`, for every catalog. A poll only changes the prediction, and a lookup postpones it | Polling a service for tables that never change: they are predicted anyway |
| A service's polls in a large cluster | They go to the lookup node, which answers from a lookup of the last 200 ms | Five requests a second from each node |
| A wrong prediction | The attempt is dropped when the first lookup differs, so it costs CPU time and no latency. The limit is 30% of misses | Finishing the plan first, which read the manifests of a snapshot that was known to be stale |
| The second attempt | Has its own `Predictions` | One flag for both: a dropped attempt may still run on a compute thread, and must not store a view's binding |
| Lookups in flight | Three, a third of their mean duration apart. A waiting caller takes the first to finish of those that began after it | One for each query: the catalog's load would grow with the rate |
| New files | Those under 1 MiB, by their replicas; delete files by every node | All files on all nodes, whose bytes grow with the cluster |
| The manifest's delay | A sixteenth of a write, and a quarter while three writes are in flight | None: the queries that one lookup confirms arrive within a millisecond |
| Writing the manifest during the check | No. It would save the last 30 ms, but nothing may be recorded before the catalog confirms the snapshots | |
| Hedging the write sooner | No. With a spread of 0.3, a second write gains 16% at the median, and doubles the largest cost of a query | |

## Result

Measured on 8 exclusive cores: three nodes of two threads, 18 million shipments, the `s3` profile, and the target benchmark's changes every 3 s. The load was four panels over one day of one shipper,
two of which read one table and two read three. Each figure is one run of 35 s; 20 answers of each matched DuckDB. The Hadoop lake had 130 earlier changes. The old build is `1ef05d79`.

| Catalog, queries a minute | Median, ms: old | New | New, one table; three | p90: old | New | Store's dollars for a million queries: old | New |
|---|--:|--:|--:|--:|--:|--:|--:|
| REST, 240 | 249 | 124 | 114; 129 | 423 | 243 | 11.1 | 11.2 |
| REST, 3,000 | 151 | 121 | 112; 131 | 254 | 202 | 4.4 | 5.2 |
| Hadoop, 240 | 175 | 133 | 130; 135 | 311 | 317 | 36.7 | 40.0 |
| Hadoop, 3,000 | 189 | 149 | 138; 164 | 335 | 300 | 19.1 | 24.4 |

The changes were built together, so their own gains come from the steps' medians and the counters, not from separate builds:

| Change | Evidence | Cost |
|---|---|---|
| The manifest's delay | At 3,000 a minute the commit took 69 ms instead of 81 | 0.88 writes a query instead of 0.71 |
| Overlapping lookups | At 3,000 a minute the catalog took 64 ms instead of 83 with the Hadoop layout, and 36 instead of 43 with REST. Both new figures omit the 6 ms of planning that they overlap | 3.6 listings a query instead of 2.8 |
| Predictions from polls | 85 to 91% of the queries ran on a confirmed prediction instead of 51 to 63%, which hides their planning and execution | 9 to 15% start again |
| A service's polls, and the prefetch | With REST at 240 a minute, planning took 6 ms instead of 51, since no manifest was missing | The catalog got 40 requests a second instead of 10 |
| Polls every 200 ms for 10 s after a query, instead of for 1 s, and at a twelfth of the version's age instead of an eighth | 133 ms instead of 147 with the Hadoop layout at 240 a minute, which is within the noise of 125 queries | 10 polls a query instead of 6 |

Those 40 requests include the direct polls of nodes whose lookup node had named two new versions in a row. Polls no longer back off in that way; the effect was not measured.
The new build took 29 and 35 ms of CPU time for a query at 3,000 a minute, against 25 and 32. It also has other changes since `1ef05d79`.

## What failed, and what remains

- **The wait for the check was shown as `commit`** once most queries started early, so the ledger looked slow. It is now a second `catalog` step of the critical path.
- **The test of racing changes found an older bug.** A table that was created between the lookup of its Iceberg metadata and that of its directory gave `0A000`. The first lookup is now repeated.
- **A query that is the first to see a commit** still reads the metadata, the manifest list, the manifests and the files in series. Those queries are the slowest tenth.
- **A listing of the Hadoop layout grows with the retained versions,** by 44 ms for a full page. Only a complete listing finds a version after a gap.
- Delta tables and directories are not polled, since a poll would be a listing. Keyed and forwarded queries are not predicted.

## Planning's CPU time

In one `perf` profile of the four panels on a busy machine, planning had 26% of the node's samples, and took 3 to 7 ms of each query.
Of those samples, file pruning had 14%, binding 12%, splitting 12% and encoding 9%, and DataFusion's physical planning most of the rest. No function had over 5%,
and the resolver had 2%. Planning now ends before the lookup does, so nothing was changed.
