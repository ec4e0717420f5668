# PROM-82: a partitioned window failed beside two totals in opposite orders

**Found by** the differential generator, in query 18279 of seed 20404: `XX000`, "All partition by columns should have an ordering". `e546c42` fails too.

**Cause.** A total is a constant, so `hide_untrusted_claims` puts a `Concat` below each window above one. The partitioned window shared the second total's sort.
The search for that sort stopped at the `Concat` above it, so the window's input claimed no ordering.

**Fix.** A window's trusted ordering is derived from the plan as it was decoded. No sort is added.

**Test.** `test_partitioned_window_shares_its_key_with_totals_in_opposite_orders`. Of 400 variations, 27 failed before, and now all agree with DuckDB.
