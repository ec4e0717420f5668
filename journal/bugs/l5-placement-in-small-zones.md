# L5: zones of under 16 nodes placed scans without regard to speed

**Found** by a review (by a model) of the runs on 96 cores, where half-slow machines were saturated beside idle ones.

**Cause.** In such a zone a task's other replica is in another zone, and only tasks that were already late moved there.

**Fix.** Placement uses that replica if the primary is measured to be slower, or over 0.25 s further behind. An uneven scan alone moves nothing, because traffic between zones is charged for.

Simulated on 24 nodes in three zones, a quarter of them at half speed: p99 in ms, and the share of bytes that cross zones. It has not run on processes.

| Load | Neither | Backlog | Speed | Both (kept) |
|---|---|---|---|---|
| `large-files` at 45%, four seeds | 2,053; 5% | 1,900; 7% | 1,705; 19% | 1,641; 20% |
| `target` at 52%, two seeds | 972; 15% | | | 1,056; 26% |
| `target` at 65%, two seeds | 1,854; 25% | 1,760; 25% | 1,918; 30% | |

So it helps long tasks, and not the target's short ones, which stealing already moves. With healthy nodes, 5% of the bytes cross zones instead of 4%.

**Test.** `scans_leave_the_half_slow_machines_of_a_small_zone`.

**Open.** K54 and K61 to K63 on real machines, and K67.
