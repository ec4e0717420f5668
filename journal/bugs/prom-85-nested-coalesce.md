# PROM-85: nested `coalesce` was planned in exponential time

**Found** by a developer (a model). `coalesce(…, 0) / 1.1` took four times longer with each level, also in `e546c42`: over 6 minutes at depth 12 in a debug build, despite `statement_timeout`.

**Cause.** DataFusion expands each call to a `CASE` with two copies of the first operand. Nested `CASE` alone also doubles the planning time with each level.

**Fix.** `workarounds/nested_coalesce.rs` stops expanding after three levels. Depth 12 takes 0.3 s in a debug build.

**Superseded** by the lazy `coalesce` of [the function table](../function-table.md), which also covers computed fallbacks and `CASE`.

**Test.** `test_nested_coalesce_is_planned_in_time` in `python/tests/clients/test_numeric_scales.py`, and the expected failure after it.

**Cost.** The simplifier scans the first operand of each call.
