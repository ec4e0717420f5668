# PROM-10: operators failed with `53200` instead of finishing

**Found by** testers, which are models, on nodes of 1 or 2 GiB.

| Query | Cause | Fix |
|---|---|---|
| `string_agg(DISTINCT)` of small groups | Each group's state had a buffer of 8 KiB | States are compacted |
| `LIMIT 200000` of wide rows | The heap of a top-N cannot spill | After a refusal, the batch sorts |
| `ASOF` join | One task held the whole right input | Both inputs are shuffled by the equality keys |
| `count(DISTINCT)` under `ROLLUP` | A few large groups went to DataFusion's operator, which cannot spill a part of a group. Two batches also competed | Such groups stay, up to the query's limit. A batch that is refused twice runs alone, bucket by bucket |
| `first_value`, and any streaming window over strings | DataFusion concatenates views, and so keeps all buffers of its input | A large input is passed as contiguous strings |
| A sort under `limits.memory = "16MiB"` | The loaded input took all of the query's memory | Inputs are loaded only up to a seventh of it |

**Test.** `python/tests/memory/test_memory_limits.py`.

**What failed.** Wrapping the window's functions is impossible, because their trait names a private type. They are rebuilt with casts.

**Cost.** A query that cannot fit runs its batch three times instead of twice before it fails. A window over a streamed input copies its strings once.
The exceptions that `docs/execution.md` lists remain.
Two of them are expected failures in `python/tests/sql/test_known_query_bugs.py`.

**Percentiles** held each group's values, and DataFusion copied the lists several times while they spilled: under a limit of 16 MiB, groups of 3.2 MB failed.
The run after a refusal now sorts the values on disk and keeps those at the required ranks, so a query that fits pays nothing. Its time was not measured.
`map_agg` and `histogram` collected all rows, and now merge equal keys as they go. A map that is itself larger than the limit still fails. `test_aggregate_spilling.py` covers both.
