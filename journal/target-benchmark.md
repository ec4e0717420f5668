# The target benchmark

## Problem

The target (20,000 dashboard queries a minute on 96 cores, through the loss of a zone) had a definition and no program.
The benchmark had to exist, with a baseline, before any tuning. Its portal was written without reading the engine's code
or architecture. The second portal has the same author as the first, and was only checked for errors and wrong answers.

## Choices that the definition left open

| Question | Choice | Reason |
|---|---|---|
| Does the warm-up's other seed apply to wallboards? | No: the same 40 dashboards | Otherwise 320 cold panels start in the first 10 s of `healthy`, and its first window measures a cold start |
| What does a quarter of the wallboards mean? | 10 dashboards with 32 viewers | Forty dashboards with under one viewer each would remove the sharing that the workload is about. Some templates are then absent |
| 5% and 10% of 24 or 6 nodes | Rounded up: 2 and 3, or 1 and 1 | Rounding down eases the run, and gives no fault on six nodes |
| When does a reclaimed node's successor start? | At the end of the notice | At the predecessor's exit, a quick drain would get a machine in no time. At the notice, the cluster would exceed its provisioned cores |
| Do clients retry a broken connection? | No | Dashboard tools do not, and the definition lets queries fail in a lost zone |
| Do lookups have a time range? | No | A link or a reference carries none |
| Upsert rate | Every 3 s, in two tables | A streaming writer commits deletes at each checkpoint. A partition collects 30 delete files between compactions |
| Does the catalog send `ETag`? | Yes, and it honours `snapshots=refs` | Both are in the REST specification. A catalog without them is not covered |
| Stragglers | Store requests only | Stragglers in execution need a build that has them in every phase |
| Listing latency | A read's, plus 49 µs a key | The only measurement, 82 ms, is of full pages. A flat 82 ms would also have changed the short listings of the first and the mixed benchmark |

## Silent partitions

| Option | Outcome |
|---|---|
| The existing relays, frozen | Connections and keepalives would still be acknowledged, and all traffic would be copied in user space |
| Blackhole routes | A local sender gets an error at once |
| `tc` with `netem` or `action drop` | The test kernel has neither, so there is also no delay between zones on one machine |
| nftables at the receiver | Chosen. Senders see nothing, one table also counts bytes, set elements expire by themselves, and one machine and many use the same code |

The first version ran `nft --json --file -`, which read the script, applied nothing and exited with 0. It was noticed only because
the counters were missing. The report now flags a silent zone that answered a query.

The load balancer is a model in the driver. A real HAProxy would hide which node a query went to, which the bound on the
first 10 s needs.

## The checker

It had one scan for each distinct set of delete files. With upserts, nearly every recent file has its own set, so the files
of a partition now share one anti join, with a comparison of commit indexes.

Keeping all 600,000 answers would cost each query a status request to a node. The driver draws its sample after the
reply instead. In runs of under 20,000 queries that is every query, so their store reads are somewhat too high.

## The other benchmarks

`queries`, `templates`, and the content hashes of all data files after 65 live changes are identical to those of `7cca302`,
for the first and the mixed lake.

## The stand-in's listings

On one core, with 80 listings of 3,000 keys a second in a directory of 9,000, for 30 s:

| Version | Finished within 10 s | Threads | Peak memory |
|---|---|---|---|
| Each page reads and sorts the directory, on an unbounded pool | 183 of 2,423 | 514 | 3.3 GB |
| A semaphore, and sorted entries cached by modification time | 2,343 of 2,352, with faults injected in 0.1% of requests | 6 | 66 MB |

## The rehearsal

`--phases target` ran once for its 30 minutes with three `host` processes in network namespaces, six nodes of `7cca302`, 300,000
shipments and 800 queries a minute. The hosts survived five minutes without the stand-in, and 600 answers matched. Each kill
failed 2 to 16 queries on broken connections, which at such a rate can exceed 1% of a window.

## Figures

| Commit | Cluster | Load | Answered | CPU-seconds a query | Limit |
|---|---|---|---|---|---|
| `7cca302` | 3 nodes of 2 threads, on a busy machine | `full`, 1,162 a minute | 72% and 66% | 0.31 and 0.32 | Admission, at about 70% CPU use |
| `12f4411`, with the REST history on demand | The daily cluster with 11 GiB a node, for lack of memory | `full`, 4,926 a minute | 89% | 0.22 | [The caches' capacity](cache-capacity.md). 67% CPU use |
| The same, with `--disable warming` | The same | The same | 95% | 0.19 | Admission, at 63% CPU use |
| `a8bd36bb` | The daily cluster, 14 GiB a node | `full`, 4,936 a minute | 100% | 0.125 | Not saturated. Tasks are 84 ms of a query's CPU: the portal 29%, drill-downs 28%, analysts 26%, wallboards 18%. A query has 90 tasks on 4.6 nodes |

The costliest templates at `a8bd36bb` were `analyst_three_facts` (11%), `portal_billing_page` and `tableau_delays_by_carrier` (7% each): all joins of facts.
Its gain over `12f4411` mixes the later commits with 3 GiB more memory a node. Each row is one run, and the builds were not alternated.

In the run with `--disable warming`, wallboards took 31% of the compute time, drill-downs and the portal 26% each, and analysts 17%. The costliest templates were
`grafana_latest_event` (11.6%), `superset_top_lanes` (6.0% in wallboards), `portal_billing_page` and `analyst_dwell_time` (5.9% each). A profile of a run with three copies of the data had
Parquet decoding at 18%, the loading of join indexes at 11%, the allocator and the memory guard at 14%, and the building of value indexes at 6%.
Only that run's answers were checked: 98 matched DuckDB. No phase with faults was run.

`7cca302` refuses portal queries even at 39% CPU use, and the costly ones first, so the workloads' own CPU figures are taken with
admission disabled. It also downloads a table's 4.5 MB of metadata after each commit on each node: 6.4 GB in 100 s on six
nodes, with a change every second.
