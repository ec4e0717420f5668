# Second copies in a full cache

## Problem

With value indexes and join indexes, a warm portal query takes milliseconds, and a miss takes a hundred times that. On the daily cluster
the data of `full` did not fit twice, and the nodes read 460 MB a second from the store again.

## Options

`full` at 5,000 queries a minute on six nodes of 4 threads and 11 GiB, with 60 s of warm-up and 110 s of measurement. One run each, of one build.

| Copies of a task's data | Answered | CPU-seconds a query | Portal's compute, ms | Store reads, MB a query | Value indexes built a query |
|---|---|---|---|---|---|
| Three: a query of under 5 ms a thread scans in its driver's zone | 71% | 0.31 | 235 | 10.2 | 3.6 |
| Two: secondary replicas are warmed, and take tasks by backlog | 89% | 0.22 | 133 | 6.3 | 2.3 |
| One: `--disable warming` | 95% | 0.19 | 77 | 3.0 | 1.0 |

The first row was meant to cut the fixed costs at each node, and the traffic between zones. The simulator, which has no derived structures,
had shown 11 to 15% fewer messages and the same p99. It is in the commit "Scan for cheap dashboard queries within the driver's zone", and may
pay where memory is plentiful. That was not measured.

## Decision

A node keeps second copies unless its cache is *short*. Neither sign of that is enough alone. Any cache is full after some days, and analysts
give it a fast turnover without evicting what dashboards use. At a low rate of queries, new files alone make many scans cold.

On three small nodes with a cache of 120 MiB, all turned short within 20 s, and then ran no warm-up and moved no task. The automatic rule was not
measured on the daily cluster, nor with the loss of a zone, whose tasks then start cold.

## The memory guard

A full cache also kept the guard reclaiming every second. In the first row's profile, `malloc_trim` took 5.5% of the CPU time, and
the C library's allocator, which a node uses once it has been near its limit, 8.3%.

One node of 7 GiB with `full` on the dense lake, one run of 30 s each, as shares of its CPU time:

| Variant | Reclaims | The guard | The C library's allocator | CPU-seconds |
|---|---|---|---|---|
| Compact mode, reclaiming every second | 17 | 4.3% | 5.7% | 53.7 for 55 answers |
| **Routine reclaims get a hundredth of the time** | 7 | 2.6% | 5.6% | 49.4 for 72 |
| And never compact mode | 9 | 3.2% | None | 49.9 for 69 |

Leaving compact mode showed no gain in that run, and gives up a defence, so its rule is unchanged.
