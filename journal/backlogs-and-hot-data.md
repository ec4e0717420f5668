# Backlogs and hot data

## Problem

Placement knew the nodes' speeds but not their queues, and a file had two replicas however many queries read it. With
single-file queries under a Zipf distribution (`--workload hot-files --nodes 24 --load 0.7`), p99 was 13 s and 30% were refused.

## Changes

Every message now carries its sender's backlog. Each driver counts the bytes that its dashboards scan in each slot.
Figures are simulated medians of three to six seeds.

| A hot task takes at most this share of a replica's load | p99 | Refused |
|---|---|---|
| Two replicas, chosen by backlog | 13,052 ms | 29% |
| A half | 2,239 ms | 1.4% |
| **A quarter** | 624 ms | None |
| An eighth | 666 ms | Under 0.1% |

| p99 in ms | 24 x 4 threads, `large-files`, load 0.8 | 12 x 1, `mixed`, load 0.7 | A quarter at half speed, `large-files`, load 0.6 |
|---|---|---|---|
| Before | 1,314 | 2,128; 5.0% refused | 1,605 |
| Buckets go to the nodes with the least backlog | 1,300 | 1,968; 3.0% | 1,608 |
| And scans move for any difference of backlogs | 1,443 | 1,914; 2.6% | 1,589 |
| And buckets' shares follow the backlogs | 1,481 | 2,052; 2.9% | 1,593 |
| **Buckets, and scans beyond a quarter of a second** | 1,255 | 1,975; 3.0% | 1,614 |

So backlogs gain little without hot data: stealing already evens most out. Following them closely costs, probably
because a query overtakes a part of each backlog. Shares already followed speeds, and the half-slow case did not change.

## Not solved

A further replica reads its file from the store, not from a peer. A driver's counts restart when the membership changes.
