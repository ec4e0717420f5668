# Latest rows, and keys that pass through windows

## The problem

On 96 cores, a join of a fact table to its own grouped `max` took 22 CPU-seconds, and a `lag` that was only then joined to filtered shipments took 70.
About 50 neighbouring queries, in the styles of BI tools and ORMs, showed worse: a page of 25 shipments with the latest event of each ranked all events, because no key filter passed a window.

Figures are measured CPU ms of three nodes of two threads on the lake of 18 million shipments, for seven days of the largest shipper or of one carrier. Each is the median of three runs with fresh bounds, in one session
for each build, and DuckDB's is one run on its own storage. The load was 20 to 110 on 32 cores, so differences under 1.5 times mean little. "Before" is `54bd82ca`, or `1ef05d79` where marked †.
The changes were not switched off one by one: each row names those that its query exercises.

| Change | Query | Before | After | DuckDB |
|---|---|--:|--:|--:|
| A rank instead of a self join | `(id, time) IN (SELECT id, max(time) …)` | 2,980 | 540 | 1,325 |
| The same | Tableau's fixed level of detail, joined to shipments for a top 20 | 6,660 | 1,250 | 1,731 |
| The same | `tableau_fixed_last_scan`, 5 days | 1,950 | 520 | |
| The same | `NOT EXISTS` of a later event | 2,140 | 820 | 6,478 |
| Keys pass windows; files dropped by key range | `lag` of all events, joined to one carrier's air shipments | 2,100 | 110 | 7,722 |
| The same | The same for the largest shipper | 2,540 | 1,690 | 7,884 |
| The same | `row_number() = 1` of all events, joined to one carrier's shipments | 26,400† | 140 | 455 |
| The same, and `DISTINCT ON` as a window | The same with `DISTINCT ON` | 98,080† | 120 | Over 60 s of wall time |
| Preserved keys are looked up below windows | A page of 25 with a lateral `LIMIT 1` | 95,910† | 50 | |
| A semi join by a wider source | `= (SELECT max …)` without a filter on the inner rows | 15,450† | 7,910 | 5,451 |
| No routing if a sample has no hot key; no filter by common conditions | Each event against its shipment's first | 1,990 | 1,240 | 1,765 |
| A prefix of the files below `GROUP BY` | A page with a count of events | 3,380† | 190 | 2,325 |
| A join instead of a window | A page with `count(*) OVER ()` | 920† | 50 | 623 |
| The same | Charges above their carrier's `avg(…) OVER` | 1,570† | 460 | 196 |
| Distinct rows before a distinct sum | Looker's symmetric aggregate | 9,780† | 5,910 | 3,612 |

The plans of the mixed benchmark's panels did not change. Of 143 cases of the other panel files, eight did: two are 4 to 6 times cheaper, and the others within 25%.
The portal's pages and the cost of TPC-H and TPC-DS were not measured.

## Options

| Option | Verdict |
|---|---|
| Rewrite self joins in the logical optimiser | Rejected. It has no statistics, and with few keys the broadcast of the groups is several times cheaper than a rank. After pruning, the constants of a template are filled in too, so equal conditions are equal |
| Turn every join with a table's own aggregate into a window | Not built. Written by hand, it took 750 against 1,240 for the join, and 1,570 against about 100 with few keys. The reverse rewrite gained more |
| Materialise an aggregate that several stages repeat | Not built. Its readers were a sample, a Bloom filter and a routing step, none of which was needed |
| Drop null equality where a column is `required` | Written and removed: queries read every column as nullable. Scan filters now test the build side for NULL at run time instead |

## Wrong guesses

- `DISTINCT ON` looked equal to `row_number() = 1`, since both had one operator for the first rows. But its key was an output of `first_value`, which no condition or join could pass.
- Two inputs with `shipper_id = 7920` were assumed to keep independent tenths of the keys. So each such join built a Bloom filter that dropped nothing, and that kept its scan from being fused.
- The first differential test passed without reaching the new code. A join at the root kept the order of a window's sort, and so ran in one task. That order is now hidden from joins.
- As a window, `DISTINCT ON` would have merged its rank with the outer conditions, which could then fail on rows that it drops. Such a condition now stays in a filter of its own.

## Tests

`python/tests/sql/test_latest_rows.py` compares 74 queries with DuckDB, over NULL keys, groups of only NULL, and ties. It also checks which of them become ranks.
One build had three planted bugs. NULL as the greatest value failed 3 of the rank queries, a filter that passes a window by any key 12 of the restricted ones, and totals joined without NULL keys 2.

## What is left

- A self join is recognised only if the aggregate reads one table, without a policy, and both scans have the same files. `LEFT JOIN … IS NULL` of a later row is not recognised.
- Joins above a shuffle run on DataFusion's operator. A join on `IS NOT DISTINCT FROM` has no join index, is not reordered and drops no files.
- `avg` over a window divides for each row, which is most of that query's 460 ms. A distinct sum of `numeric` keeps a hash table with entries of over 100 bytes.
- An incremental run gets the ranks, but none of the restrictions by keys.
