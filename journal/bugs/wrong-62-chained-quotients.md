# WRONG-62: a quotient of a quotient was rounded at another digit

**Found by** a tester (a model). `round(price / 12 * qty / 100 * 50, 2)` was a cent off, and `floor(weight::numeric / 7 * 56)` off by one.

**Cause.** PostgreSQL gives a quotient, a root, a power or a logarithm at least the scales of its operands. An inexact operand had its column's scale of
19 or 20, and not its own, which is mostly 16.

**Fix.** `binder/decimal_scales.rs` makes each operation of an expression pass its result's scale to the next. Below `round`, `trunc`, `floor`, `ceil` or a cast,
intermediate results also keep digits beyond their column's scale. The scale of a value in a column is estimated from its size and trailing zeros.

**Rejected.** Trimming zeros alone is wrong for a quotient that ends, such as `6.00 / 12`, which has 20 digits. Keeping the extra digits everywhere would make
`a / b` differ from a column that holds it.

**Still open.** WRONG-81 replaced the estimate with a hidden column. It remains for arrays, structs, percentiles, recursive queries and volatile or very large expressions,
and `%` and `VALUES` also lose a scale. The array case of `test_scale_passes_through_operators` is expected to fail.

**Test.** The last records of `tests/sql/decimals.slt`.

**Cost.** Sums and products inside such an expression run row by row, as its quotients do. The time was not measured.
