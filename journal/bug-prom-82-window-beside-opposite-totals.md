# PROM-82: a partitioned window fails beside two totals in opposite orders (open)

**Found by** the differential generator, in query 18279 of seed 20404: `XX000`, "All partition by columns should have an ordering". `e546c42` fails too.

**Likely cause.** The window reuses the sort below another window, as `workarounds/sorts.rs` allows. DataFusion no longer claims that ordering there,
and its `WindowAggExec` asserts it. No fix was tried.

**Test.** `test_partitioned_window_shares_its_key_with_totals_in_opposite_orders`, expected to fail.
