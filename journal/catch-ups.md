# Waiting for an evaluator, and leaving it

## Problem

On 96 cores at `54bd82ca`, 85 to 93% of the slowest 1% and all refusals fell in the 20 s after a compaction. Evaluators then declined 60% of their requests, so each viewer
ran in full beside the run that brought the state up to date, its *catch-up*. A slow evaluator had the same effect, because its backup ignored its replica.

A log line for each run showed that **runs mostly wait for the store:** a refresh took 42 to 101 ms for 5 to 13 ms of CPU, and a catch-up about 500 ms for 70.

## Options

| Option | Verdict |
|---|---|
| Trust a `replace` snapshot, and keep the state | Not built. Only the writer's word shows that the rows are equal, and a state would keep a faulty compaction's difference for ever. It would save only the CPU time: later deletes name the new file, so its columns have to be loaded anyway |
| Verify each compaction once for all panels of a node | Not built. Equal columns do not prove equal rows, so each set of columns needs its own hashes |
| **Viewers wait for a catch-up that is expected to end within 1.2 s** | Built. The estimate is the query's last catch-up, or else the node's mean, plus the queue. A full run would load the same files |
| **A catch-up has the rank of a new query, and its own permits** | Built. It replaces full runs, so it must not wait behind first runs |
| **A request for a snapshot before a recent catch-up is declined** | Built. A driver plans on its last known snapshot, which took the state back across the commit, and the next viewer forward again. The test of an append found that the first rule, which knew only removed files, missed this |
| **All new footers and delete files are requested at the start of a run, and a catch-up's columns on up to four jobs** | Built. They took two rounds for each scan, and the columns a third |
| Hedge to the backup after a fixed time | Rejected without a run. A healthy evaluator often waits 150 ms for the store, and the backup would repeat that with cold caches |
| **Hedge if the evaluator misses a probe, or the scheduler judges it slow** | Built. A failure moves a node's queries for 0.25 s, and only consecutive ones double that |
| **Evict the state that saves the least for its size, and exclude its query for a while** | Built, from the code: the least recently used state went, and its next viewer rebuilt it at once. With untuned panels, background runs took 10.7 cores continuously. That this was their cause is not verified |

No option changes how a state is updated, so none adds a way to answer.

## Figures

Each is one run on eight exclusive cores of a busy machine, with the `s3` profile. Sampled answers matched DuckDB. "Waiting" is a build without the early requests and the new eviction.

| | `54bd82ca` | Waiting | All changes |
|---|--:|--:|--:|
| **`wallboard`,** three nodes of two threads, 8 dashboards with 6 viewers each, 55 s with a compaction: requests declined | 157 | 30 | 29 |
| p50; p99, in ms | 374; 1,732 | 357; 1,533 | 380; 1,441 |
| CPU ms a query | 32 | 31 | 33 |
| Elapsed ms of a refresh, the median of twelve means of 10 s | | 57 | 45 |
| **`slow_evaluator_raises_p99`** at half size, six nodes: p99 in s, against about 0.25 when healthy | 1.98 | 0.60 | 0.57 |
| Refused, of 1,566 | 47 | 0 | 0 |

So the declined requests fall to a fifth, but **the tail of this small cluster improves by only a sixth, and its CPU use not at all:** it refused nothing before, and a quarter of its queries are not
incremental. The early requests gain about 12 ms, which may be noise. Catch-ups still take up to 1.4 s for under 0.2 s of CPU, and why is unknown.
The full `slow_evaluator_raises_p99`, on twelve nodes, now passes: p99 rose from 0.23 to 0.37 s, and to 0.45 s in the first 10 s, where the tester had 1.06 and 1.7 s at `1ef05d79`.
That is still over the promised 1.5 times. `overload_disables_incremental_state` passed with "Waiting", and was not repeated.

## Costs

- A viewer whose evaluator misses its estimate waits up to 1.8 s before its tasks start, instead of 0.6 s.
- Catch-ups may take all of a node's threads for a moment. Admission does not count them.
- For 10 s after a catch-up, a rollback and a transaction on an older snapshot run in full.

## What remains

- A first run still shares nothing with its viewers, so a state over 16 MiB costs full runs when its evaluator is lost.
- Evaluators are still chosen by hash alone. With 18 panels on six nodes, their CPU use ranged from 15 to 37%.
- The first run after each commit still waits for one round of the store. Only a file's replicas read it when they first see the snapshot.
- Nothing here was measured on 96 cores, or with a small cache. The simulator has no evaluator.
- A report that 420 identical viewers took 4.5 s instead of 2.85 s did not reproduce. On three nodes of two threads, the last of five bursts' viewers ended after 0.63, 1.22, 1.23, 1.83 and 1.81 s
  at `1ef05d79`, and after 0.70, 0.87, 1.25, 2.50 and 1.80 s at `54bd82ca`. A peer's poll now ends at the leader's admission instead of up to 200 ms later, which was not timed.
