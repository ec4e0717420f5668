# PROM-31: a sort that should spill was sometimes stopped

**Found** by a tester (a model). On an idle node with 512 MiB, `row_number() OVER (ORDER BY md5(id::text))` over 4 million rows failed with `53200` from
the memory guard in 2 of 16 runs. `dense_rank`, `lag` and three `ntile` windows with such a key failed in every run that was tried.

**Cause.** There were two, of which a heap profile showed the second.

- A sort reserved memory for its rows, and then computed its keys for all of them. DataFusion's does that while it merges, when it cannot spill.
- The router of a divided window keeps a few rows of each cell. Their string views kept the buffers of every batch that it had routed.

**Fix.** Computed keys become columns as the rows arrive, so they are reserved and spilled with them. The router copies the rows that it keeps, and also bounds its buffer
in bytes. The operators of divided percentiles had the same mistake.

**Test.** `test_sort_by_a_computed_key_spills` and `retained_rows_do_not_keep_the_strings_of_the_others`.

**Cost.** A sort by a computed key spills earlier, and writes its keys too.
