# L5: stragglers were copied late, and congested links got healthy nodes judged slow

**Found** by the simulator's tests. One passed only by chance, and the other was an expected failure. Figures are simulated unless stated.

## Stragglers

**Cause.** A driver knew only a batch's age, which includes its fetch and its wait for a thread. So a straggler of 47 ms was copied after about 500 ms,
while batches that had only waited were copied in vain and used up the budget. If the other replica was down, the copy read the store.

**Fix.** A renewal carries the time for which the batch has had a thread, and the driver compares that with the stage's compute times. A winning copy is refunded, except for a cold read.
A copy runs on the same healthy node if no other has the data.

`--workload large-files --load 0.5 --slow-nodes 1 --stragglers 0.01 --kill-every 60`: the mean p99 of four seeds, which is about 1,100 ms without faults. Differences under 60 ms are noise.

| Change | p99, ms | Light panels' p99 |
|---|--:|--:|
| None | 1,528 | 596 |
| An unlimited budget alone (not kept) | 1,484 | 466 |
| The time on a thread; an overrun needs three times as long | 1,498 | 530 |
| And the deviation of waits is not required of it | 1,467 | 525 |
| And refunds | 1,488 | 459 |
| And six times instead of three, with a second copy of a late copy | 1,395 | 476 |
| A retry on the same node instead of the second copy (kept; five seeds) | 1,391 | 454 |

The healthy runs use 0.5% more of the CPU.

**That version (`a9688195`) was harmful on processes.** With two of six nodes at half speed and 125 queries a second, it copied 14,000 and 18,000 tasks in 20 s instead of 6, and 10 and 20% were refused instead of 5%.
The simulator's estimates are exact and its secondary replicas warm, and real ones are neither. Now the expected time includes the node's measured slowdown, four batches of the same stage and query must have finished,
and a copy that reads the store stays charged. Charging every winning copy its compute time raised the mean ratio below from 1.26 to 1.32. This correction has not run on processes.

With it and `../choosing-replicas.md`, the ratios of eight seeds to their healthy runs are 1.11 to 1.33, with a mean of 1.24. Six seeds had 1.34 to 1.48 before, with a mean of 1.42.

**Why not 1.2.** The panel that sets p99 has tasks of 350 ms, and three fifths of its runs have a straggler. That shows only after 350 ms, and the copy takes as long again.
An earlier copy would need the executor to report its progress through a task.

**What failed.** A second copy of a late copy gained nothing by itself (1,468). Nor did claiming a fifth batch for four threads only when one is nearly done (1,376 against 1,391).

**Tests.** `batch_is_copied_by_its_time_on_a_thread_and_not_by_its_wait` and `slow_node_with_stragglers_and_kills_raises_p99_by_half_at_most`.

## Congested links

Ten nodes with saturated links had 1.8 false verdicts a run. The samples behind them showed these causes.

| Cause | Fix |
|---|---|
| The peak throughput came from periods of 0.1 s, and transfers are counted when they end. So 20 MB/s on a link of 48 was not a quarter of it | The period is 1 s. That alone left 1.0 a run |
| Round trips that were within the limit while the peers reported congestion became evidence when the limit fell | A sample counts only if it was late at its time |
| A round trip between 0.7 times the limit and the limit counted as late, but was not checked for saturation. A change of admission exposed that in one seed | The lower threshold applies only while the node is slow |
| An idle node met five congested peers in a row, whose reported percentiles were still low | A reply says whether its sender's own probes are late, and is then ignored |
| Those fixes still left about one verdict in twenty runs | A reply that congestion explains discards the late ones before it. The simulator also left transfers of under 12 kB out of a node's traffic, which a real node counts; it now counts them on a busy link. With all rows, 32 seeds had none |

**Test.** `congested_links_get_no_node_judged_slow`, with its seeds and bound unchanged.
