# PROM-14: a hot key still goes to one task in eight cases (open)

**Found by** the project's own measurements. `docs/execution.md` lists the cases. The answer is right, and the query takes up to 8.3 times as long.

**Cause.** Each remedy needs keys that can be sampled and compared, or a function whose parts can be combined.

**Fixed for floats,** whose routing key is `x + 0.0`, and for join keys that are arrays or rows without floats. Each routed row costs one addition more.

**Not fixed.** Each other case needs a new distributed algorithm, and none was attempted.

**Test.** `test_hot_key_is_divided` in `python/tests/memory/test_known_limits.py` passes for a float, and is expected to fail for `dense_rank`.
