# L1: regressions of the admission by measured cost

**Found** by a tester and a reviewer (both models), in [the redesign](l1-l2-l4-admission-by-measured-cost.md). No release has them.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After a node of a nearly idle cluster was paused for 3 s, its dashboard queries got `53000` | The pause counted towards the deadline of the probation, the measured wait and the wait for admission | The scheduler subtracts its own pauses, which it detects from late timers, from all three | `faults/test_admission.py` |
| After a stall of the store, a panel of over half of the objective was refused for up to four minutes | Every late query was charged to the budget | A query is not charged for the longest period in which no query finished, unless it needs over half of the objective itself | `panel_is_not_refused_after_a_pause`, ported for refusable and keyed queries |
| Stalled queries had keyed and forwarded ones refused while threads were idle | The idle factor was deleted, although these queries are still admitted by estimates | It is restored for their prediction only, with the probation's threshold of 0.8 | `stalled_queries_cause_no_refusal_while_the_threads_are_idle` |
| The only dashboard of an idle cluster had all 12 panels refused from its third refresh | Its earlier refreshes counted as other dashboards | A burst of at most 16 queries no longer counts once the next starts, in an empty queue and after 2.7 s without an arrival (`admission/arrivals.rs`) | `only_dashboard_is_accepted_on_each_refresh` |
| In an overload by other queries, nine in ten keyed and forwarded ones were refused, lookups too | Refusable queries fill the queue to the measured wait, and the others counted that backlog 2.5 times | A query's label says whether it has a probation. The prediction counts only those without | `keyed_queries_start_behind_a_backlog_of_refusable_ones`, which merges two tests that failed |

The tester's `query_refused_after_pause_of_its_node` (and its control), `lone_dashboard_refused_on_refresh`, `keyed_queries_starved_by_unkeyed` and `forwarded_queries_starved` now pass (one run each, on a debug build).
In the last two no lookup was refused. Of the panels, 18% of the keyed ones were refused against 69% of the others, and 67% of the forwarded ones against 71%. So do the simulator's load tests, unchanged.

**Cost.** A query on a node that pauses for over 200 ms is answered late instead of refused. On saturated links, which leave threads idle, keyed queries may start behind up to four times as much work, as in `1ef05d79`.
Each finished query updates every entry of its queue once more. In a mixed overload, keyed panels now displace others.
Bursts of at most 16 heavy queries are admitted whoever sends them, if each finds the queue empty.

**Rejected.** Applying the factor of 2.5 only to work of the new query's size. That could help lookups, but not keyed panels.

## Open

- **`slow_node_with_stragglers_and_kills_raises_p99_by_half_at_most` passes by chance.** A first version of the label's flag added one byte to messages, and three of its five seeds then missed the bound, with ratios of 1.54 to 1.67.
  An idle period of 1.35 s for bursts also changed one seed, to 1.58. The flag now shares a byte with another one and the period is 2.7 s, which restores the earlier runs. Neither fixes the slow node's effect on p99.
- **A heavy panel is starved while light queries fill the cluster** (`heavy_shape_gets_a_turn_in_a_queue_that_light_ones_keep_full`). No fix was tried. A turn at the start is no longer enough:
  the probation would refuse the query behind the same wait, and exempting it would make it late, outside the budget.
- **Refusals take 1.35 s in a lasting overload** (`refusable_query_is_refused_at_once_in_a_lasting_overload`). Queries start up to the wait at which the probation refuses them. No fix was tried.
- **One heavy query gets keyed lookups of its shape refused** (`keyed_lookup_starts_beside_one_heavy_query_of_its_shape`). A shape names no table. No fix was tried.
- **An overload of queries with one stage is admitted late.** It has no test: a burst on one node did not separate the builds reliably. Judging them by estimates is one condition in `check_planned_query`, but would expose them to the previous bug.
- From the code, and not reproduced: a heavy query that is on probation *during* a stall of the store or of a peer is still refused at its deadline.
