# Large groups, outliers and shapes that no panel has

## Problem

The mixed panels were within about three times their prototypes, but [24 other shapes](../crates/lake/templates/aggregate-panels.toml) were not all near DuckDB
on its own storage. Against it, on the dense lake, float statistics took 3.8 times the CPU, groups by a unique text 2.6, a share of a partition's total 2.6,
float means by shipper 2.5, and `analyst_many_groups` 2.4. Panels with few groups spent up to 40% of their CPU on one scatter for each count, NULL count and sum.

## Roofline

Estimates for one core. The last-level cache of this machine is shared and busy, so a state beyond 1 MB costs 2.5 ns an update instead of 0.5.

| Shape | Work for each input row | Floor | Reached |
|---|---|--:|--:|
| Few groups, integer sums | Read 9 bytes, one update | 1.5 ns | 2.7 ns |
| The same with an exact float sum | Also unpack, split and add two limbs | 3 ns | 4.3 ns |
| The greatest sums of nearly unique groups | Partition and send 7 bytes, then a hash, an update and a load | 20 ns | 50 ns |
| The same with a long tail of keys and a float state | Also a lookup, and 12 bytes | 35 ns | 120 ns |
| Distinct 31-bit values | Three passes of a radix sort in each of two phases | 12 ns | 35 ns |

## Options

| Option | Outcome |
|---|---|
| Counts and sums as bit fields of one word | **Chosen.** The bounds of each vector prove that no field overflows, and an outlier only makes one layout wider |
| Cell totals before a top-N of sums | **Chosen** for the final phase, where it needs no further stage. It costs about 3 ns a row if it fails, as for counts that are all 1 |
| The same across the scan's tasks, so that few rows are shuffled | Not built. It needs three scans and two rounds between them, and gains nothing on uniform sums |
| Stop lookups sooner | Rejected: a hot key's rows would all go to one bucket. A **frozen** table still merges them |
| A hash table of our own for strings | **Chosen.** DataFusion's looks up one row at a time, about 100 ns each for unique keys |
| One merged group table for each node | Still not built, [for the same reason](coded-operators.md#options). Sorted keys now take a few bits, which gained more bytes than it would |
| A whole-partition `sum() OVER` as a join with an aggregate | Not built. It stays at 2.6 times DuckDB |
| A bucket count that grows with the cluster's threads | Removed. On 96 threads it gave a panel up to 192 nearly empty tasks for each shuffle. Its gain was not measured |

## What each change gained

Milliseconds of CPU on two clusters of two nodes with two threads and 3 GiB, which ran each query in turn: medians of three, or of nine for the first rows.
The load was 40 to 50 on 32 cores, so differences under 20% are noise. The old build is `a8bd36bb`. The new ones also have other work, and the changes were
not switched off one by one: each row names the change that its profile points to.

| Change | Query | Before | After |
|---|---|--:|--:|
| Bit fields, constant extrema and keys | Receivables, 30 days | 85 | 71 |
| The same | Revenue series, 30 days | 126 | 111 |
| The same | Weight histogram, 30 days | 127 | 81 |
| Bit fields | Industry ranking, 7 days | 176 | 138 |
| Cell totals | Top lanes, 3 days | 400 | 293 |
| Cell totals, and a float as its own state | `analyst_many_groups`, 3 days | 1,512 | 1,128 |
| Also the frozen table | The same | 1,488 | 1,039; 688 in a later unpaired run |
| Float outliers apart, short states, cell totals | Float means by shipper | 644 | 291 |
| Moments of a batch in fixed point | Float statistics | 350 | 212 |
| The string table | Groups by a unique text | 2,229 | 1,561 |
| Also ties broken by a sample | The same | 2,044 | 1,343 |
| The string table | Distinct texts | 1,683 | 1,146 |
| Prefixes of text as ranks | The first rows by a text | 194 | 81 |
| Sets merged from the smallest finer one, and no reservation for their copies | A rollup of five keys | 3,335 | 1,122 |
| A partial phase in each branch | An aggregate of a union | 195 | 58 |
| Selection on integers | Median of a decimal | 519 | 321 |
| Sorted distinct lists, for [half the bytes](shuffle.md#fewer-bits) | Distinct customers, 7 days | 680 | 667 |
| The same | One distinct count | 181 | 229 |

The latest event, percentiles of floats, the shipper mean and `analyst_window` did not change.

## What failed, and wrong guesses

- The first bit fields gained nothing. They kept the greatest bound ever seen, and one charge of 185 million then gave each count and sum a word of its own.
- The regression of float sums was not their two limbs. One weight in a vector was 10^10 times the least, so every row of it took a scalar pass, and
  the next vector moved 300,000 states to another format. Now the outliers take that pass.
- Finding known keys in two loops without branches did not speed up large hash tables: most of their time is new keys and cache misses.
- A rollup still took 3.9 s after its sets were merged in order. Its stage reserved a copy of the groups for each set, which a small node presumably refused: the profile showed DataFusion's aggregate.
- An aggregate was thought to fail like a sort when a merge overestimates its strings. With 60 string columns in 8 MiB it only halves its batches, and is slow.

## What remains

The worst panels against DuckDB on its own storage are now [small or selective ones](earlier-benchmarks.md#cpu-against-duckdb-and-clickhouse), which were not profiled.
Ungrouped rows are decoded to Arrow and encoded again, an eighth of the top lanes. A spilled output is decoded too. Percentiles copy their values about six times.
Groups by a dimension's key, its names and a column of the facts still shuffle the names. A join with a grouped `max` is not recognised as the latest row.
