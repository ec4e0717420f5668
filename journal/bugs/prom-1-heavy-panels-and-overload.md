# PROM-1: admitted dashboards degrade under overload (partly fixed)

**Found by** the project's benchmarks and a tester (a model): beside one heavy panel, 16% of the other panels were refused, and the admitted p99 was 3.1 s.
All figures below are from `shoal-simulator load --workload large-files`, with the new `--heavy-panel-seconds`. The fix was not timed on real nodes.

**Cause.** A node admitted 16 queries however heavy, and one above the limit did not count in the backlog. So copies of a heavy panel accumulated
until they held the threads, and the light queries behind them were late or refused.

**Fix.** While other dashboards are active, a heavy query is refused if it would miss the objective behind the unfinished heavy ones alone. That refusal
starts no overload. A shape that has never finished is judged by the time that its running copies have had.

| Six nodes, load 0.4, seeds 1 to 6 | Other panels refused, in all | Their worst p99 |
|---|---|---|
| A panel of 200 CPU-seconds | 605, now 32 | 16.7 s, now 5.6 s; under 2 s with five seeds |
| A panel of 80 CPU-seconds | 49, now 0 | 5.7 s, now 1.7 s |

**What failed.** A bound of 70% or 100% of the queue's limit gained more for lighter panels, but refused one or two queries of loads that are served
today. The chosen bound refused none in 19 such runs. Counting a query's overrun as remaining work, and learning no correction from very heavy queries, gained nothing.

**Tests.** `very_heavy_panel_has_only_itself_refused`, `heavy_panel_that_meets_the_objective_is_not_refused` and
`heavy_panels_do_not_accumulate_beside_other_dashboards`.

**Cost.** More refusals of heavy panels: 2 to 8 a minute in the runs above, where there were 0 to 5.

## Late heavy panels, and the start of an overload

Three real nodes of one thread, with 6 million shipments and the heavy panel at 700 queries a minute, still had an admitted p99 of 3.4 s.

| Cause | Fix | Test that failed without it |
|---|---|---|
| The first heavy query was always admitted, so a panel that is always late was 1 to 3% of the admitted queries | A heavy shape may be late once in 250 dashboard queries. Unfinished queries that are already late count too | `panel_that_misses_the_objective_is_refused_until_it_is_rare` |
| Each heavy query kept a quarter of a node, so four of them took all of it and made the light ones late | A sixteenth after 1 s of service | `very_heavy_panel_has_only_itself_refused`, seed 2 |
| The prediction for dashboards had one factor of 1.15 for both the analysts' eighth and all other delays. The first queries of a fivefold load took up to 3.5 s | The eighth is counted apart while analysts have a backlog | `dashboards_get_a_shorter_queue_while_analysts_keep_their_share` |

That run then had a p99 of 2.4 s, and 21 refusals in place of 13. Three fivefold spikes had a p99 of 3.0, 2.1 and 2.4 s, against 2.2, 2.8 and 3.4 s.
Each is one run on cores of their own, on a loaded machine whose speed varied by half.

**What failed.** A thirty-second in place of a sixteenth gained nothing more. With it, in a simulated cluster so small that most panels are heavy, the p99 rose
from between 11 and 40 s to between 11 and 42 s at a load of 0.3, and by up to 70% at 0.5. Predicting a shape's latency from its CPU time was not built, because skew and contention vary it twofold.

**Cost.** A panel that misses the objective is mostly refused on a busy cluster, where it used to be answered late. Beside analysts, a burst of dashboards may be an eighth smaller.

**Open,** with expected failures in `crates/simulator/src/load/known_bugs.rs`:

- Admission learns from finished queries, so it is late when all shapes become ten times costlier (p99 6.2 s), when links saturate, and in a cold overload (8.6 s).
- A frequent panel of 0.75 s on 20 nodes still has others refused: 32 in four runs, down from 243.

Twenty careless queries at once doubled the dashboards' p99 on real nodes. The simulator has no model of that, and a ratio of latencies on real nodes is not repeatable enough for a strict test, so it has none.
Three runs on seven cores that builds also used gave 1.9 to 2.7 times. In two, the slow dashboards waited mostly for the catalog's listing and the commit. In one of those, an outside probe
saw the store stand-in, on one thread, stall for up to 260 ms, while a node answered within 40 ms. With eight threads for the stand-in and a busier machine, the waits were spread over all steps.
No step without preemption was found. One untested lead remains: both classes share the queues for reads from the store, which matters only to a dashboard whose columns are not cached.
