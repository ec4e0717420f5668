# WRONG-12: arrays, rows and maps compared differently in different operators

**Found by** two testers (models). `min` of rows and `DISTINCT ON` ignored NULL fields, `NULLS FIRST` moved NULL elements in windows and aggregates, `-0` in an array was less
than `0` for `> ALL`, and maps with equal entries in another order were unequal.

**Cause.** Only `ORDER BY` and `<` had PostgreSQL's order. Windows, ordered and `DISTINCT` aggregates, `DISTINCT ON`, `min`, `max`, `mode`, percentiles, hypothetical ranks, `ANY` and `ALL`
each used one of three comparisons of Arrow or DataFusion.

**Fix.** `kernels/nested.rs` defines one canonical form and one byte key, which all of these compare. Grouping sets, recursive `UNION` and array searches refuse maps.

**Test.** `tests/sql/nested_comparisons.slt` and `tests/sql/extensions/operator_keys.slt`. The generator now compares and aggregates arrays.

**Cost.** A nested sort key is encoded once more, and the state of `min` or `max` holds the value twice.
