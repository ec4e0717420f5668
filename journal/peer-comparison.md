# A fair comparison with Trino and DuckDB

A ratio against a peer is only as good as the peer's tuning. Each figure here is from an 8-core
virtual machine and, unless stated, the default lake. The results are in
[benchmarks.md](../docs/measurements/benchmarks.md#against-trino-and-duckdb).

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
