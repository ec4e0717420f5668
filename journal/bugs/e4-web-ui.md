# E4: the web UI was green while dashboards failed, and its costs were wrong

**Found by** a tester (a model) in Chromium. The tests are in `python/tests/operations/test_web_ui_diagnosis.py`.

| How it showed | Cause | Fix |
|---|---|---|
| "Nothing limits the cluster" while all dashboards failed, timed out or were cancelled | Only refusals and disconnects counted | Each error is counted by its cause. A timeout counts as late, and other failures are the bottleneck `errors`. Any 1% of unanswered dashboards is reported, whatever its mix |
| A user's `max_queries` was a lack of CPU, and asked for one more node each time | Every `53000` counted as admission's | Only admission's refusals mean CPU. The bottleneck `quota` asks for no node |
| A node that left took its costs along | They were not replicated | Its successors get the changed entries each second, one period a message, and pass them on when they leave |
| A slow rejected row had no link and no error | Only *Errors* had that column | The slowest list has it too, and such a row links to its panel |
| A running query was not in the costs | They were added at its end | A ranking adds the running queries |
| Short IDs collided | Queries that share a manifest differ only in four bits | The label has that index |
| "CPU a query" was an eighth of the truth in an overload | It divided by refused queries too | It divides by accepted ones |
| Clipped captions, overlapping labels, details only by mouse, a search lost on reload | Fixed widths, and tooltips alone | Captions and errors wrap, ticks follow the width, charts answer taps and arrow keys, and the tab keeps the search |

**Not chosen.** The costs could have been part of the replica of the history. But the node that serves a page fetches and keeps all those replicas, and a node's
costs can take 0.5% of its memory. The query log has no breakdown of the time, and may be off.

A new `ErrorKind` for a quota was rejected too: kinds are stored as their SQLSTATE, and clients rely on `53000`. So the cause is read from the message.

**Cost.** One more message a second to each of two peers while queries end, up to 1.5% of the memory limit for the copies, and three requests to each node for a ranking instead of one.
A crash loses the last second of a node's costs.

**A regression.** Another tester (a model) found that dashboards which computed until their timeout were blamed on the catalog. Their unfinished tasks have no report, so a few milliseconds of planning were
the longest known step. A step now names a cause only if it took at least half as long as the unfinished ones (`test_timeout_of_a_running_task_is_not_blamed_on_the_catalog`).
