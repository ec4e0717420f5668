# L1: regressions of the admission by measured cost

**Found** by a tester and a reviewer (both models), in [the redesign](l1-l2-l4-admission-by-measured-cost.md). No release has them.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After a node of a nearly idle cluster was paused for 3 s, its dashboard queries got `53000` | The pause counted towards the deadline of the probation, the measured wait and the wait for admission | The scheduler subtracts its own pauses, which it detects from late timers, from all three | `faults/test_admission.py` |
| After a stall of the store, a panel of over half of the objective was refused for up to four minutes | Every late query was charged to the budget | A query is not charged for the longest period in which no query finished, unless it needs over half of the objective itself | `panel_is_not_refused_after_a_pause`, ported for refusable and keyed queries |
| Stalled queries had keyed and forwarded ones refused while threads were idle | The idle factor was deleted, although these queries are still admitted by estimates | It is restored for their prediction only, with the probation's threshold of 0.8 | `stalled_queries_cause_no_refusal_while_the_threads_are_idle` |

The tester's `query_refused_after_pause_of_its_node` now passes, as does its control (one run each, on a debug build). So do the simulator's load tests, unchanged.

**Cost.** A query on a node that pauses for over 200 ms is answered late instead of refused. On saturated links, which leave threads idle, keyed queries may start behind up to four times as much work, as in `1ef05d79`.
Each finished query updates every entry of its queue once more.

## Open

- **A heavy panel is starved while light queries fill the cluster** (`heavy_shape_gets_a_turn_in_a_queue_that_light_ones_keep_full`). No fix was tried. A turn at the start is no longer enough:
  the probation would refuse the query behind the same wait, and exempting it would make it late, outside the budget.
- From the code, and not reproduced: a heavy query that is on probation *during* a stall of the store or of a peer is still refused at its deadline.
