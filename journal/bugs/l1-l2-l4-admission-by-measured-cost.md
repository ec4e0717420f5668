# L1, L2, L4: admission decided once, from an estimate that ignores literals

**Found** by a tester (a model), and on 96 cores. A panel for the large shipper was admitted at the mean cost of its shape and took up to 17 s. Small shippers then inherited its
cost and were refused on an idle cluster. Lookups were refused as often as panels, and a cold start admitted queries that took 10 s.

**Cause.** The decision was irrevocable, and used a rate for each plan shape. A wrong admission kept its entry and lowered the measured throughput, which had others refused.
Three changes to the prediction had failed ([admission-by-cost.md](../admission-by-cost.md)).

## Fix

- **Probation** (`admission/probation.rs`). Beside other dashboards, a query keeps its provisional ID until its last stage is leased, since that stage may write result files. The driver extrapolates
  its cost from its finished batches and their output. A heavy query is refused if it does not fit behind the earlier heavy ones and the wait; a light one only at its deadline.
- **A measured wait** decides whether a query starts: how far the median node is behind with due tasks, plus the query's own yield. So heavy ones are held back first.
- **A budget of late queries** (one in 250) replaces the table of late shapes.
- Queries that wait for an identical one share its refusal, at other nodes too. Otherwise each would have led in turn, or followed a leader that was never admitted.
- Deleted: the throughput estimate, the idle factor, the turn of starved shapes, `heavy_panels.rs`, `late_shapes.rs`, and the dashboards' fourfold penalty from 0.5 s of service.

## Figures

On processes: the tester's scripts, unscaled, on 8 cores of a machine whose other 24 were compiling. One run each unless two figures are given, with sampled answers equal to DuckDB's.

| Script | `1ef05d79` | Now |
|---|---|---|
| `large_shipper_admitted_at_mean_cost` | Passes on this machine. 71% answered, p99 2.9 s, at most 7.8 s. 36 of the large shipper's 69 admitted runs are late; 59% of the small shippers and 13% of the lookups are refused | 94% answered, p99 1.9 s, at most 2.7 s. The large shipper has only 5 of 182 answered; 8% of the small shippers and no lookup are refused |
| `heavy_panel_admitted_and_late` | Fails. 98.3% answered, p99 1.3 s; 10 of the panel's 22 admitted runs are late | 98.9% answered, p99 0.9 s; none of 26 is late |
| `lookups_refused_with_idle_cores` | Fails. 66% answered, p99 3.0 s; 18% of the lookups are refused | 95% answered, p99 1.8 s; no lookup is refused |
| `small_shippers_refused_on_idle_cluster` | Passes on this machine. The six large queries take 8 to 9 s, and 69% of the small shippers are refused meanwhile, 4% afterwards | One of the six is answered, in 1.9 s, and no other query is refused |
| `cold_start_admits_late_queries` | Fails. In the first minute 85 and 91% answered, p99 5.2 and 3.9 s, with 16 and 15 late | 92 and 95% answered, p99 2.3 and 1.5 s, with 0 and 1 late |

Simulated, as the mean of two or three seeds: admitted p99 in ms; answered share; useful share of the threads.

| Load | `1ef05d79` | Now |
|---|---|---|
| `shippers` at 2.7 times the capacity | 4,252; 63%; 67% | 1,577; 96%; 71% |
| The same with keys | 3,758; 63%; 70% | 2,523; 75%; 82% |
| `target` at 3 times | 1,644; 50%; 54% | 1,174; 52%; 55% |
| `mixed` at 3 times, with keys | 1,628; 66%; 59% | 1,109; 77%; 58% |
| `large-files` at 3 times, with keys | 3,226; 74%; 75% | 3,301; 73%; 75% |
| `shippers` at 10 times | 1,642; 39%; 64% | 1,540; 72%; 64% |
| `target` at 10 times | 2,076; 16%; 42% | 1,380; 21%; 34% |
| All costs rise tenfold | 6,920; 42%; 65% | 2,561; 69%; 43% |
| Saturated links | 8,738; 49%; 24% | 2,723; 66%; 13% |
| A cold start at 5 times | 7,620; 10%; 3% | 2,765; 28%; 6% |

Six of the seven expected failures of `known_bugs.rs` now pass, and are in `admission_tests.rs` with their seeds and bounds. The one for a slow node passes narrowly: over eight seeds the ratio is 1.34 to 1.48, and was 1.36 to 1.70.
The constants were chosen on these same simulated loads, so the scripts are the independent evidence.

## What failed

All simulated, unless it says otherwise.

- **No bound on the number of started queries.** At ten times the capacity, thousands started before any wait was measured. Their messages saturated the control threads: p99 23 s, 4% answered.
- **A bound on the queries that precede the new one** refused 27% of the lookups. Counting all queries as a wait, to which the yield is added, refused none.
- **The first version, on processes,** spent about 1 CPU-second on each refused large shipper, because its whole scan was one round of batches. It then refused 91% of a heavy panel of *known* cost, and 5% of all queries, against 71% and 2% before.
  Two changes fixed that. After a refusal, the shape's scans begin with batches of an eighth (useful share 63% to 73%). And the *least* recent cost of a shape may refuse a query before its start (71% to 83%); unlike the mean, a few large tenants do not raise it.
- **A slot that a heavy query keeps once granted** had 26 light queries refused instead of 2, and a lower useful share. So the test is repeated until the query is half done.
- **More priority for heavy queries** (half the yield, a smaller penalty, or a yield less the expected penalty) answered no more of them, and refused more light ones.
- **Counting a heavy query's remaining work twice** refused heavy queries at 62% CPU use.
- **Estimates as a second condition for starting** changed nothing. **The mean busy share** as the sign of contention missed saturated links (p99 7.5 s); the probes' round trips show them.
- **The wait included a heavy query that waited only for its own batches,** and read 0.8 s on an otherwise idle group.
- **Keyed queries without any estimate of heavy ones** reached a p99 of 77 s, so they keep a smaller form of the old rule.

## Cost

- Beside other dashboards, the ID, the row in `system.queries` and the standby come up to 3 s later, and a refusal can take 2.7 s. A client whose node dies meanwhile must submit again.
- A query that is refused on probation has used CPU time.
- **An overload with stable costs is slower than before,** because the queue stands at the limit of the wait. In that of `overload_disables_incremental_state`, 81% were answered against 82%, the median rose from 0.19 to 1.03 s,
  and p99 from 1.2 to 1.7 s. An evaluator's first run shared it only in the new build. A limit of four fifths during an overload lowered the simulated median by up to two fifths, but refused up to 13 more in a hundred.
- It answers more queries, but lighter ones: in three of the simulated overloads the useful share of the threads is lower.
- While light queries alone fill the cluster, a heavy panel is nearly always refused. It has no guaranteed share.

## Open

- **Keyed and forwarded queries have no probation** (`keyed_queries_are_admitted_by_their_measured_cost`). Another node may submit their ID with another plan, and workers would mix the two. They need an ID for execution that differs from the ledger's.
  That includes `shoal sql`, and every dashboard that a node of the analysts' pool forwards.
- A query whose only stage is costly is accepted with its first lease.
- A refused query is not offered to another zone. Congested links still get healthy nodes judged slow (`congested_links_get_no_node_judged_slow`).
- Not run: the scripts' controls, three alternating runs of each script, the soak, the target cluster and 400 nodes.

**Tests.** `load/admission_tests.rs` in the simulator, `admission/tests.rs` in the scheduler, and `python/tests/faults/test_admission.py`, which fails on `1ef05d79`.
