# L1, L2: a standing queue, starved heavy panels, and keyed queries without a probation

**Found** by a tester and a reviewer (both models), as the open bugs of [the admission by measured cost](l1-l2-l4-admission-by-measured-cost.md) and [its repairs](l1-refusals-after-a-pause.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a lasting overload every query waited up to 1 s, and refusals took 1.35 s | One limit served bursts and overloads. It applied to the measured wait, which lags behind the arrivals | From the first refusal, the limit is 0.2 s of *estimated* backlog, in which a heavier query counts by the squared ratio of the costs. Idle threads raise it | `overload_keeps_a_short_backlog_that_lookups_pass`, `lasting_overload_leaves_no_standing_queue_and_starves_no_heavy_panel` |
| Heavy panels were starved | Both the start and the probation ranked them last | One heavy and one medium query at a time are exempt. Heavy ones get a quarter of the time at most | `heavy_shape_gets_a_turn_…`, `heavy_queries_get_a_bounded_share_…` |
| Keyed and forwarded queries were late, or refused for another query's cost | They may run under their ID only after the accept record | They run as a *trial* under a private ID (`trials.rs`). The driver of the accepted query commits the trial's outcome | `keyed_queries_are_admitted_by_their_measured_cost`, `test_keyed_queries_have_a_probation`; half of the fault simulator's machines force trials |
| One heavy query had keyed lookups on another table refused | A shape named no table, and an unfinished query overrode the estimate of its shape | Shapes include tables. The override applies only to a new shape | `keyed_lookup_starts_beside_one_heavy_query_of_its_shape` |
| An overload of single-stage queries was admitted | Their first lease ends the probation, and no estimate applied | A query whose last stage scans is judged by estimates too. The script then still had 17 of 83 answers late (34 of 88 before), so the 16 that always start now exclude such queries beside other dashboards | `queries_without_a_probation_do_not_accumulate_…`. With that, one run of the script had none of 86 late, and 64 refused |
| One zone refused while others had room | Nothing compared zones | A node whose queries wait or are refused forwards new ones to a zone that is under four fifths as busy. That is the path of a slow node, with the client's grants | `overloaded_zone_passes_queries_only_to_one_that_is_known_to_have_room` |

Deleted: the separate prediction for keyed queries, the labels' three kinds of accounting, and the check of the wait before planning, which refused evaluators' answers.

## Figures

Measured on three nodes of two threads, beside a machine that was compiling: 25 s of each step, one run each, with sampled answers equal to DuckDB's. The load has lookups, light panels,
percentiles, and the panel of small and large shippers. It uses 67% of the CPU at its first step. The second build lacks the exemption of a turn from the yield, and the early refusal of the backlog that began an overload (see What failed).

| Load | Build | Answered | Lookups | Large shipper | CPU | Admitted p50; p99, s | Refusals' p90, s |
|---|---|--:|--:|--:|--:|---|--:|
| 3 times | `54bd82ca` | 68% | 100% | 0 of 16 | 94% | 0.65; 1.77 | 1.38 |
| | Now | 63% | 97% | 1 of 16 | 89% | 0.18; 1.84 | 0.06 |
| 10 times | `54bd82ca` | 48% | 100% | 0 of 80 | 94% | 0.65; 1.40 | 0.02 |
| | Now | 34% | 100% | 0 of 80 | 89% | 0.48; 1.05 | 0.03 |

The last refusal came 3.7 s after the overload (0.6 s before). An earlier version with a limit of 0.14 s and the plain ratio had 61% and 44% answered, and medians of 0.17 and 0.25 s.

The tester's scripts pass on that build, with one run each. `large_shipper_admitted_at_mean_cost` has 91% answered at 97% CPU use, a median of 0.37 s and a p99 of 1.9 s, and 13 of the large shipper's 182 runs (5 before).
`lookups_refused_with_idle_cores` has 88% answered (95% before) at 92%, with 0.30 and 1.9 s, 12 of 160 large runs, and one of 1,459 lookups refused. The cold start has 91% answered in its first minute, and one late query.

Simulated, with one or two seeds, before and after: answered share; admitted p50 and p99 in ms.

| Load | `54bd82ca` | Now |
|---|---|---|
| `shippers` at 2.7 times the capacity | 97%; 607; 1,595 | 93%; 278; 1,709, with 8 of 74 heavy panels |
| The same with keys | 75%; 344; 2,508 | 95%; 256; 1,821 |
| `shippers` at 10 times | 72%; 628; 1,540 | 68%; 131; 1,288, with 3 of 260 heavy panels |
| All costs rise tenfold, with keys | 47%; 1,680; 7,410 | 70%; 1,480; 2,802 |
| `hot-files` with one zone of three 2.5 times slower | 88%; 666; 2,649 | 87%; 482; 2,379 |

## What failed

All simulated, with one or two seeds.

- **A heavier query counted by the plain ratio of the costs** refused 4% of the lookups at ten times the capacity, against 1% with the square. On processes it refused 3% of them at twice the capacity.
- **Deleting the probation's earlier deadline in an overload** let the backlog of the onset keep lookups from starting: 6% were refused in 15 s of `shippers` at six times the capacity, and 3% on processes.
  It now applies to the light queries that started before the overload, which refused no lookup (four seeds), and lowered p99 from 2.1 to 1.7 s.
- **A limit of 0.14 s** lowered the medians by up to a third and refused up to four more in a hundred. **One of 0.45 s** doubled them.
- **The earlier idle factor** (the square, from 80% down) refused 27% of `hot-files` at 52% CPU use, against 12% before. With the sixth power and the forwarding that is 13%.
- **A shorter limit while a heavy query has its turn,** and **ignoring the wait in its probation,** answered no more heavy queries.
- **No limit before planning** left a standing queue there at ten times `target`: refusals took 0.8 s. The limit of that queue now shrinks in an overload too.
- **Trials only for shapes with a known, small result** left a p99 of 3.4 s after a tenfold rise of all costs.
- **Forwarding only from a zone that is 80% busy** never started, because a few hot nodes were the limit.
- Not built: forwarding a query after its refusal. It would need a new ID, and has used up its time by then.

## Cost

- A keyed or forwarded dashboard query gets its ID up to 3 s later. If its node dies, or its result is large, it runs again from the start. A trial's result files stay until they expire or the store is full.
- A key's binding is written before the probation, so a refused query can leave one. A repeated request reuses it.
- The shorter queue and the heavy queries' share lower the answered share by 3 to 7 in a hundred, and by 4 to 14 at ten times the load.

## Open

- A query whose *last* stage costs far more than its estimate is accepted (`test_burst_whose_last_stage_proves_heavy_is_refused`). That stage may write result files, so a later refusal would need a way to delete them.
- The admitted p99 is 1.8 to 1.9 s at 90% CPU use, and the goal is 1.5 s. A large shipper that shares its shape with small ones gets no turn before its cost shows, so at ten times the load none was answered.
- The nine blocked clients of one saturated run of the history checker were not reproduced or explained.
- The first seconds of an overload count as a burst, and their queries wait up to 1.35 s.
- The forwarding between zones has not run on processes.
