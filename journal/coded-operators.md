# Codes from the scan to the result

## Problem

Above the first stage, every row was a wide Arrow row again. The latest event of each shipment took 2.7 CPU-seconds for one
day of the dense lake (12 million events), where a prototype needs 0.22. No function had a tenth of that profile: the rows were
decoded, filtered, concatenated, hashed, taken, concatenated, packed, unpacked, coalesced, hashed again and sorted. Four panels
with about 300,000 groups shuffled names, or ran eleven stages, for a hundred result rows.

## Roofline

Estimates for one core, with the state in the second-level cache.

| Shape | Work for each input row | Floor |
|---|---|--:|
| Latest row of each key, in one process | A radix partition and an arg-max | 18 ns, the prototype |
| The same through a shuffle | Also a gather, a hash, and 14 bytes encrypted and copied twice | 30 ns |
| Groups by a dense key of 300,000 values | Two updates that miss the second-level cache | 3 to 7 ns |
| Nearly unique groups | 11 bytes partitioned and sent, a bitmap rank and four updates | 25 ns |

## Options

| Option | Outcome |
|---|---|
| Skip the shuffle where files' key bounds do not overlap | Not built. Each day's file of events spans 7 million shipment IDs, of which a day adds 1.9 million, and so does each of its row groups. No key is confined to one file |
| One merged group table for each node | Not built. Seven days are 16 tasks, so three nodes would send 0.85 million groups instead of 1.2 million, and 24 nodes would gain nothing |
| Fused segments over a shuffled input | Rejected: a segment knows only its own bounds, so its groups need a table that grows |
| **All of a pipeline's input as one batch of vectors** | **Chosen.** The input was in memory already. With all bounds known, a group is the rank of its key's bit in a bitmap, a sort is a radix sort, and a sum is proved to fit 64 bits. A step that declines hands its input to DataFusion's operator |
| A new wire format | Not needed. Pages were packed already. Now the writer packs first, and nothing unpacks until an operator needs Arrow |
| Dictionary codes of names in the shuffle | Rejected: codes would need their dictionary's digest in the fingerprint. Grouping by the foreign key, and joining in one task, sends no names at all |
| Always group by the foreign key first | Rejected: a panel by category would have 300,000 partial groups instead of 12, on every refresh. Statistics do not tell the two apart, so a stage counts the keys of 4,096 rows, and the graph has both plans |
| Route every large window by its sample | Now only if the sample has a hot key. Routed rows carry two more columns and are not fused |
| Percentiles by a histogram and a second scan | Not built. It should cost about 7 ns a value, but only its first pass could be cached for a refresh |

## What failed, and wrong guesses

- Smaller pipelines first made the latest event slower. A hash partition has the whole range of keys and a part of the rows, so its
  bitmap became too sparse, and the hash table that replaced it also lost the order that saves the sort. Sparse keys are now sorted.
- Updates of 300,000 states took 4 ns each, not the 1.5 ns of independent misses. In a microbenchmark on a busy machine, two updates took
  6.6, 2.4 and 5.4 ns in three runs; with a prefetch 4.4, 2.5 and 3.5; with a pass of loads before them 10.0, 4.5 and 11.0; and with both
  states in one cache line 5.6, 7.2 and 9.8. The prefetch stays.
- The receivables panel was slow for another reason than its groups. `amount + coalesce(adjustment, 0)` came from a subquery, which hid its
  [fixed form](numeric.md) from the sum.
- `floor(epoch / 60) * 60` was expected to be slow on the `numeric` with a scale for each value. It is a step function, and cached for each
  segment: its kernels took 7% of one such panel and none of another.
- Evidence of many groups was first taken from the lowest join, whose keys include those that later joins need. It made a join of three
  facts look grouped by its key.

## What remains

A join with a grouped `max` is not recognised as the latest row, and still shuffles both inputs. Float states are 20 to 40 bytes of
binary for each group, and dominate nearly unique groups that have one. Lists of values are copied about seven times between
the scan and a percentile. A fused aggregate decodes all its groups before the writer encodes them again.
