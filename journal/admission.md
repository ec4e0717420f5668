# Admission

This is the first design, which counted queries. `scheduling-policy.md` has its replacement. Each figure here
is one run on 40 nodes. *Light* queries have 700 tasks of 0.4 ms; the others have scan tasks of 2.5 ms.

## Problem

Sustained overload was handled, but a 3 s spike of light queries at 10x gave an admitted p99 of
3,191 ms. In the other direction, queries were refused at half load during a kill or a restart. The
causes showed in the clients' record, tabulated by second: arrivals, completions, queries in flight,
and the queue length and wait that each busy error names.

## Causes and changes

| Cause | Change | Before | After |
|---|---|---|---|
| A query's cost was 1.4 times its compute time. Messages do not shrink with the tasks, so for light queries that gave 13.4 ms against a real 16.7 ms, and a spike admitted 169 at once | 2.5 ms for each query, and a factor of 1.3 | Two light spikes: p99 2,799 and 2,917 ms | 2,235 and 2,314 ms. The build also had longer batches |
| A node saw other nodes' queries only after their planning | Reservations at a grantor | Synchronised bursts admitted 30 to 69 queries each, and the slowest took 3,560 ms | 66 to 82 each, of queries a third cheaper; the slowest took 2,530 ms |
| Throughput was measured whenever latency exceeded 0.5 s, so it included idle time | Only intervals behind a queue of 16 count | Waits overestimated by up to 50% | In the row above; not measured apart |
| A queue that stayed two thirds full counted as an overload and cut the limit to 0.6 s, which moderate load then kept in force | The queue must be full, twice | A rolling restart at about 80% load: 401 refusals, most at 24 to 30 queries | 50 at about 60% load, so not comparable. Two unit tests cover these two rows |

**One grantor, not a few sampled workers.** A group's queue holds about 70 queries, under two for
each node. With slots on each worker, three samples would all be full in a third of the cases at 70%
occupancy, which is a false refusal. That design was not built. One counter for each group is exact,
costs three messages a query, and its round trip overlaps with the catalog check. It is not a leader:
its loss delays a query by 100 ms, and every node still applies its own limit.

## What failed

- **Admission by each node's own compute time** gave 3.9 s at 10x overload. The query log showed
  why: two or three nodes drove every query. Retrying clients had found the nodes with the lightest
  tasks. Using the busiest peers' time gave 1.2 s. Sharing the overload verdict came afterwards and
  showed no further gain.
- **Cold costs refused a cold start.** The first queries are slow once, not each. Cold queries are
  now left out of the estimate, and a new node's limit is doubled.
- **A lower burst limit.** 1.7 s instead of 2 s did not fix the spike (3,440 and 2,589 ms), and
  refused 25 queries at half load when a peer link turned slow during a burst.
- **Two wrong guesses about the spike.** Reservations alone left it at 2,917 ms, so the lag of the
  count was not its main cause. Nor was a busier node that the peers' reports missed: the top
  twenty nodes' CPU times were within 10%.

## Not done

The estimate errs towards refusal. A queue that fills gradually is refused at a real latency of about
1.7 s, because its count includes the queries that are committing. Learning the overhead factor from
measured throughput could admit a quarter more, but a factor learned in a stall would outlast it.

The start of an overload cannot be told from a burst that must be admitted, so its first 2 s fill the
long queue, and they set the admitted p99.

A restarted node has an empty memory cache, and replacing one every 2 s leaves no time to warm second
homes. Such a restart lowers the capacity while it lasts.
