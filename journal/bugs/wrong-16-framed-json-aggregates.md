# WRONG-16: JSON aggregates with a frame returned the raw array

**Found by** a tester, which is a model. `json_agg(x) OVER (ORDER BY id ROWS 1 PRECEDING)` gave `{LAX,HAM}`.

**Cause.** The frame replaced the outermost call of the normalised function, which for `json_agg`, `histogram` and `map_agg` converts the array.

**Fix.** It replaces the call that holds the window function.

**Test.** `tests/sql/clause_evaluation.slt` and `tests/sql/extensions/operator_keys.slt`.
