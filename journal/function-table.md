# SQL types and the function table

**Problem.** The typing rules ran inside `SqlToRel` and saw only Arrow types. A string literal and `text` were one type, so `'7'::text = 7` was true. `json` was told from `jsonb` by tracing columns to their origins, and `uuid` from bytes by field metadata that arrays lost. A function's properties were in an allow-list, four tables of macros and a dozen lists of names.

## Types

| Option | Outcome |
|---|---|
| A recursive enum of SQL types | Not built. Kernels need the exact Arrow type, which the enum does not determine, and each of DataFusion's generic functions would need a rule for its result. |
| The Arrow type, a kind and a modifier, with one Arrow representation for each kind | Chosen. `json` is `LargeUtf8`, `jsonb` is `LargeBinary`, `uuid` is `FixedSizeBinary(16)`. Arrays, rows and generic functions then preserve SQL types without code. |

A modifier holds what a scalar's Arrow type cannot: the length of `char(n)`, the origin of a partition value, Trino's JSON. It is lost inside an array.

A table's struct and a constructed row are both Arrow structs. The first guess was that stored fields have IDs. Those of a Parquet directory have none, which is why its `addr::text` was `(Oslo,1)`. So the *constructed* rows are marked instead, and any catalog's structs are right by default.

## The table

An overload has names, parameter types and a definition: DataFusion's function, a kernel, a rule, or an expression in SQL. The variant of the definition gives the kind, the volatility and the dependence on order. The first overload that accepts the arguments wins, which is simpler than PostgreSQL's ranking and lets the order of the entries state the preference for untyped literals.

Fallibility is not a column. The optimiser and the planner ask about the kernels that a call has become, so `shoal_functions::fallibility` is keyed by those.

A parameter gets its type when a rule first converts it. Describing binds at most twice, where it used to replan in a loop.

Literals enter through `Typer::bind_literal`, and most rules read their values through `evaluate_constant` and `get_literal_text`. Typed slots are not built. They also need `Bound::cast_to`, which folds a literal, and the few direct uses of `as_literal` to go through the `Typer`.

**Check.** 49,888 calls, operators and casts over 26 operands were run on `7cca302` and PostgreSQL 18, and those that either accepted on the new rules. That found `bytea LIKE`, the type of `round(float8, int)` and an internal error of `width_bucket`, which `tests/sql` missed. The calls that are newly refused are refused by PostgreSQL too, such as `sin(true)`, apart from two whose result is a constant NULL.

## Nested conditionals

DataFusion derives the type and the nullability of `CASE` in separate traversals, and expands `coalesce` to a `CASE` that copies its operands. Up to three levels keep that form, which the fused operators compute. Deeper ones change:

| Nesting | Change |
|---|---|
| In a branch | `TRY_CAST` to the branch's own type states both properties. It has no physical expression. |
| In a condition | `CASE true WHEN …`, for which DataFusion does not analyse the conditions. This was missed at first: 0.21 s at depth 9 and 1.17 s at depth 12 in a debug build. |
| In `coalesce` | `pg.coalesce` names each operand once. Decoding a fragment makes it a lazy physical expression. |

The plan is linear in the depth. Binding measures each operand's depth, so it is quadratic, within the limit of 128 levels.

Other definitions still repeat an argument. A list of their names in the parser's limits was replaced by a bound on the nodes that one call copies.
