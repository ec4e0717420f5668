# Admission that knows the cost

## Problem

Admission learns only from finished queries, so it admits too many after a rise of all costs, on saturated links and in a
cold overload. At six times the capacity, it also refused 99% of the heaviest template.

## What was tried, and not kept

- **Pace.** A worker divides the recent occupancy of its threads and fetch slots by the estimated time of the work that it
  has done, running batches included. It replaced the median error of finished queries.
- **Cold bytes.** Cost reports name the files that a query was the first to read. Other files cost 5 ns a byte more.
- **Bursts only.** The 16 queries that are admitted whatever their cost must arrive within 0.1 s.

Simulated p99 of admitted queries in seconds: the median and the worst of six seeds.

| Case | Before | Pace | Pace and cold bytes | All three |
|---|---|---|---|---|
| Costs rise tenfold, 4 nodes | 5.5, 6.5 | 5.3, 6.4 | 5.1, 6.2 | 5.1, 6.2 |
| The same, 12 nodes | 4.4, 5.1 | 4.8, 6.7 | 5.1, 6.1 | |
| Saturated links | 7.3, 14.6 | 6.1, 8.7 | 7.3, 9.3 | 7.3, 9.3 |
| Cold start at five times the capacity | 9.3, 10.1 | 8.4, 9.6 | 7.9, 10.0 | 5.6, 6.2 |
| Compaction of all large files | 2.3, 3.0; 0.9% refused | 2.1, 2.5; 0.6% | 2.7, 3.2; 5.3% | 2.4, 3.0; 4.7% |

None brought a failing case under 3 s, and each adds ways to refuse wrongly. Two causes are likely, and neither was verified. Every query that
arrives before the first one ends is charged for the same cold files. And the queue fills before the first batches
show the new costs, after which lighter queries keep overtaking the heavy ones that were admitted. So the order of work
may need to change, rather than admission.

## Kept

- A shape that has had no turn for 10 s is judged like the lightest. At six times the capacity the worst template's refusals went from 99% to
  96%, those of all queries from 29% to 35%, and p99 from 1,697 to 1,758 ms. At three times, nothing changed. These runs had the
  median error switched off on both sides.
- `shoal_demand_threads` sums the estimates of admitted and refused queries.

## Waiting instead of a refusal

A query that would be refused asked again every 25 ms for up to 0.5 s, unless the node had just refused one. Simulated on 4 and 6 nodes, the
median of three seeds:

| Case | Refused at once: p99 in s; refused | After a wait |
|---|---|---|
| `mixed` at 70% | 1.0; none | The same |
| `large-files` at 75%, the worst seed | 3.4; 5.7% | 3.4; 3.8% |
| Nine queries in ten are 20 times cheaper than their shape's others | 3.5; 16% | 3.7; 15% |
| Costs rise tenfold | 5.7; 50% | 6.1; 49% |
| Cold start at four times the capacity | 2.4; 55% | 2.4; 54% |

It was not kept. A decay of 0.93 instead of 0.75 for a shape's rate helped more in the second and third row (2.5 s; 2.8% and 3.0 s; 12%), but keeps a cold
sample three times as long, and was not tried on processes. In the third row the cheap queries still shuffled as much, so the links were the limit.
