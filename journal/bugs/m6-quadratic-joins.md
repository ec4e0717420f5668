# M6: joins took quadratic time

**Found** by testers (models) and the query generator, at `1ef05d79`. `IN` on a `uuid` with ten distinct values did not end for a million rows. Nor did a range join beyond
its memory, a join on one inequality, or a `LIMIT` above a filter of a lateral subquery. A join of long strings took ten times the CPU time in its second run.

| Cause | Fix |
|---|---|
| Shoal's join table knew only integers and text, so other joins went to DataFusion's, which visits each matching pair. So did a composite key beyond 64 bits, a build column that is binary, nested or long, and a mark join | The table takes every type: floats as integers, and the rest as Arrow's row format. A wide composite key is renumbered. Long values lower the batch size |
| A semi join that returns build rows paired each with every probe row, also after its first match | Matched rows are unlinked from their key's chain, or removed from the index of intervals |
| The index of intervals needed two opposite bounds and no key, ignored strictness, and ranked strings by 8 bytes | It takes any one or two inequalities, with exact ranks, within each key if keys are frequent |
| Beyond its memory, a range join fell back to nested loops. A cross join, a hot key and a nullable `NOT IN` failed with `53200` | The build side is joined in blocks. `NOT IN` is partitioned, and each partition gets one row and one NULL of the subquery. A subquery's rows lose their duplicates before they spill |
| `IS NOT DISTINCT FROM` beside `=` was no key of a full join | It is, with a further key that the rows with a NULL in the `=` keys fail |
| Every string was assumed to have 24 bytes, so 640 MB were broadcast and spilled by each batch | The files' sizes give an estimate if they imply long values |
| A lateral subquery was computed for all outer rows | Below a limit it first runs for 64 + 4*n* of them, if it has no equality |

**What failed.** A shared table that was refused memory still fell back to DataFusion's join; its attempt now starts again and spills. The first two inequalities of a condition
need not be a range, so the pair with a common operand is chosen. Blocks of whole batches exceeded small limits, so batches are divided.

**Cost.** A join in blocks reads its probe side once for each block, so its time still has the term build × probe ÷ memory. A join with an inequality and keys of 512 rows is not fused.
All strings of a table get one estimate, so the short ones of a table with long ones may be shuffled needlessly, and long strings that compress over threefold are still underestimated.
A lateral subquery whose first run gives too few rows reads its table twice.

CPU seconds of two runs, for a million rows joined with half a million, in **debug builds** on a busy machine. Only the libraries are optimised there, which
favours the joins that DataFusion ran before: the last three. No release build was measured.

| Join | Before | After |
|---|---|---|
| Integer key | 1.48, 1.55 | 1.57, 1.51 |
| Text key | 1.76, 1.80 | 1.83, 1.83 |
| Two keys | 2.38, 2.45 | 2.15, 2.14 |
| `EXISTS` with `<>` | 1.46, 1.57 | 1.42, 1.45 |
| A key and `<` | 2.23, 2.05 | 1.93, 2.02 |
| `BETWEEN` with 20,000 ranges | 2.41, 2.43 | 3.70, 3.44 |
| Unique float key | 1.15, 0.97 | 1.55, 1.53 |
| Unique `bytea` key | 0.86, 0.82 | 1.65, 1.56 |
| `<` that keeps half of 9 million pairs | 1.42, 1.47 | 2.02, 1.97 |

A tester (a model) then compared release builds by the nodes' CPU time. Equality keys took 0.2 to 1.18 times as much, and `BETWEEN` 1.25 to 1.39 times. One inequality took 2.0 times as much with 90 build rows,
1.6 times with 365 and 0.6 times from 1,000. So its index now needs 512 rows instead of 64. That change was not measured.

**Still open.** A condition without an equality or an inequality tests every pair, as does a volatile key below a right join.
So do the rows with a NULL in a `NOT IN` of several columns.

**Tests.** `python/tests/sql/test_join_growth.py`, and `test_join_keys.py`, which compares with DuckDB.
