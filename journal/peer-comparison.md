# A fair comparison with Trino and DuckDB

A ratio against a peer is only as good as the peer's tuning. Each figure here is from an 8-core
virtual machine and, unless stated, the default lake. The results are in
[earlier-benchmarks.md](earlier-benchmarks.md#against-trino-and-duckdb).

## One harness

Trino is a second client inside shoal-bench's load driver, so it shares the schedule, the record, the
checker and the capacity search. A driver in Python would have repeated all four. Python starts the
engines and runs the closed loops, which need none of them.

## Tuning

| Engine | Option | CPU-seconds a query | Queries a minute | Outcome |
|---|---|---|---|---|
| Trino | One process, 128 worker threads | 4.0 | 107 | Chosen |
| | A coordinator and four workers, on the same machine | 7.2 | 63 | |
| | 48 worker threads, on another machine | 4.1 | 90 | Cores idle during reads |
| | Ranged reads of small files, not whole ones | 3.3 against 3.6 | 107 against 122 | |
| Shoal | 1 node of 8 threads | 0.042 | 6,420 | Chosen |
| | 2 nodes of 4 | 0.045 | 6,094 | |
| | 8 nodes of 1 | 0.053 | 5,403 | |
| DuckDB | One query at a time, or one thread each, or no caches | 0.67 to 0.76 | | The defaults stay |

## What failed

- With 128 busy worker threads, Trino's JIT compiler starved: 60 CPU-seconds a query after three
  minutes. More compiler threads at a higher priority gave under 4 in less time.
- The stand-in truncates one response in 1,000, and a query makes over 500 requests. Trino 434 fails
  the query, so it gets the profile's latency without its faults.
- The AWS SDK for Java rejects the stand-in's ETags after a PUT unless the object is declared
  KMS-encrypted.
- The capacity search drew new dashboards at each step, which emptied the fragment cache: 7,034
  repeating queries a minute, and 10,696 once the steps shared one workload.
- On the default lake Trino's capacity under 3 s is zero: a refresh costs it 30 CPU-seconds, and its
  p99 was 7 to 9 s at 10 to 12 queries a minute. The comparison therefore uses 6 million rows in 200
  files, where a refresh costs it 5.
- Checking a 60 s step at Shoal's capacity takes DuckDB two minutes, so a search that doubles the rate
  was too slow. Starting from an estimate with a factor of 1.2, most searches took three steps. The
  estimate was four times too high for retry policy TASK, whose search took eight.
- In a second run of the same lake, on another machine, Trino still used 1.85 CPU-seconds a query
  after its warm-up, against 0.60 in the published run. DuckDB was under 20% slower there. The cause
  was not found, and the run was abandoned as unfair to Trino.

## A second machine

On another machine, Shoal at commit `861cac4` was slower. Warm, it had a never-repeating capacity of
10,896, a p99 of 287 ms at half of it, 30.4 ms of CPU against DuckDB's 192 on Parquet, and 0.73 s on
TPC-H. With a cache of a tenth these were 3,210, 746 ms, 83.7 ms and 1.70 s.

## TPC-H at `51bbc6b`, in seconds

| Query | Shoal | Cold | Trino NONE | Trino TASK | DuckDB, Parquet | DuckDB, storage |
|---|---|---|---|---|---|---|
| Q1 | 0.69 | 1.89 | 2.43 | 2.54 | 0.72 | 0.17 |
| Q2 | 0.46 | 0.88 | 1.84 | 2.43 | 0.19 | 0.08 |
| Q3 | 0.62 | 1.87 | 3.30 | 3.24 | 0.57 | 0.18 |
| Q4 | 0.40 | 1.28 | 2.03 | 2.12 | 0.33 | 0.17 |
| Q5 | 0.95 | 2.17 | 3.71 | 3.85 | 0.70 | 0.18 |
| Q6 | 0.13 | 1.30 | 1.85 | 1.63 | 0.28 | 0.05 |
| Q7 | 1.12 | 2.49 | 3.52 | 3.99 | 0.71 | 0.15 |
| Q8 | 0.53 | 2.41 | 4.08 | 5.02 | 0.89 | 0.15 |
| Q9 | 1.23 | 2.87 | 4.90 | 5.94 | 1.58 | 0.60 |
| Q10 | 0.67 | 2.15 | 3.30 | 3.85 | 0.71 | 0.41 |
| Q11 | 0.37 | 0.63 | 1.45 | 1.60 | 0.18 | 0.05 |
| Q12 | 0.55 | 1.37 | 2.80 | 3.14 | 0.35 | 0.15 |
| Q13 | 0.85 | 1.66 | 2.87 | 2.90 | 1.00 | 0.48 |
| Q14 | 0.28 | 1.46 | 1.95 | 2.14 | 0.54 | 0.13 |
| Q15 | 0.26 | 1.54 | 2.87 | 3.11 | 0.44 | 0.08 |
| Q16 | 0.58 | 1.04 | 1.85 | 2.00 | 0.20 | 0.15 |
| Q17 | 2.73 | 3.56 | 5.36 | 6.65 | 0.72 | 0.13 |
| Q18 | 4.35 | 4.30 | 4.45 | 5.67 | 0.82 | 0.53 |
| Q19 | 0.45 | 1.42 | 2.74 | 2.95 | 0.53 | 0.10 |
| Q20 | 0.86 | 1.97 | 3.30 | 3.88 | 0.59 | 0.15 |
| Q21 | 5.03 | 4.76 | 6.86 | 9.68 | 2.17 | 0.36 |
| Q22 | 0.45 | 0.76 | 1.34 | 1.63 | 0.23 | 0.13 |

## Four engines on both sets of mixed panels

The results at `b30e00e9` are in [benchmarks.md](../docs/measurements/benchmarks.md#the-mixed-benchmark).

- **Rounds instead of random queries.** Trino needs 40 s for queries that take Shoal 2 s. With whole rounds of all templates and ranges, each engine
  can get another number of queries and still the same mix.
- **Row counts hid a wrong answer of a peer.** With values compared, ClickHouse differed on one template of 59: its `lead` returns 0 outside the partition unless the column is nullable.
- **A rewrite that was valid for the first set was wrong for the second.** Trino's `IS NOT DISTINCT FROM` had become `=`, and `carrier_id` has NULLs. The check caught it.
- **The earlier ratios to DuckDB's storage repeated the same days** in every round, template by template: 0.29 and 0.38, with worst templates of 1.7 and 2.8.
  With other days in each round and all templates mixed, the means are 0.25 and 0.26, and the worst 4.0 and 2.1. The lists of rows were not profiled.
- **Trino's throughput fell from 208 to 125 a minute** while another process took three of its cores, and its CPU time a query rose by only 4%. That run would have shown a ratio of 41.
- **Trino got the smaller lake** for lack of time. Its ratio on the dense lake was not measured.
- **The first benchmark on four shared cores,** with four nodes at 160 queries a minute, took 70, 81 and 70 ms of CPU a query, against the baseline's 485, 453 and 509.
  The p99 was 389, 419 and 320 ms, against 3,352, 2,565 and 2,731.
