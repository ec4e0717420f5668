# A `numeric` with a scale for each value

**Problem.** PostgreSQL selects the scale of a quotient from the values, and the next division depends on that scale. A quotient was a `Decimal128` of scale 19 or 20, and four
mechanisms tried to recover its own scale: a scaled value within one expression, an estimate from trailing zeros, a packed sort key, and hidden columns. An array, a struct, `VALUES` or a percentile
defeated all four. `coalesce(charge, 0)::text = '0'` matched 0 rows of 308, and a float from asyncpg, with about 50 digits, was refused in most expressions.

**Decision.** An expression whose values all have one scale stays a `Decimal128`. Any other has 256 opaque bits: an exponent, 69 left-aligned digits and the scale (`functions/src/decimals/encoding.rs`).

| Option | Why not |
|---|---|
| 248 bits of digits and 8 of scale | 74 digits, but the bits have no order. Each sort, `min`, `max` and percentile would need a wider key and a way back. `1e300` does not fit |
| A struct of digits and scale | DataFusion has no fast path for structs, and each rule on rows would have to exclude it |
| `FixedSizeBinary(32)` as the Arrow type | Tables and saved results have such columns, for example SHA-256 digests |
| Variable length, as in PostgreSQL | An allocation or an offset for each value, for digits that a dashboard never has |

These were compared on paper; only the chosen one was built. Its bits sort as the numbers do, so the equality key is one `OR`. The Arrow type is a `Decimal256` with a negative scale, which no table has.
The risk is that Arrow accepts it in a cast, and returns a meaningless number. All casts go through `sql/src/types/numeric/casts.rs`.

A result with over 69 digits loses fractional digits instead of failing. The product of four quotients has 80, and `round` of it was answered before.

## The fast path

- `sum(CASE WHEN late THEN charge ELSE 0 END)` mixes the scales 2 and 0. It is computed as a `Decimal128` sum and a `max` of the scales, both of which fusion has natively.
- By its operands' types, `price * (1 - discount) * (1 + tax)` needs 49 digits. Up to a scale of 12 such a product stays a `Decimal128`, and fails from 10²⁶.
- `floor(charge / 100)` is a `Decimal128` again, because the binder tracks a bound on the integer digits. It stays a coded group key.
- The variance of a column of up to 12 digits is computed from two native sums.

## Cost

Nanoseconds for each row: 32,768 rows of `decimal(12,2)`, `opt-level=3`, one core of a busy machine, medians of 9 in two runs. `q` is a quotient.

| Operation | First version | With a 64-bit product and an unchecked 256-bit one |
|---|---|---|
| `a / b`, the kernel that this replaces | 88 | 106 |
| `a / b` | 50 | 56 |
| Conversion of a column | 9 | 10 |
| `q + q`, `q * a` | 23, 18 | 26, 26 |
| `q * q`, `q / q`, which need 256 bits | 108, 160 | 70, 127 |
| Equality key | 0.9 | 1.0 |
| `sum(q)` in 200 groups | 23 | 23 |

The unchanged first row shows the noise. The 64-bit product and forced inlining gained nothing measurable. Roots, logarithms and powers still allocate for each row.

## Arrow clients

Arrow has no such type, and a stream's schema precedes its rows. `Decimal256(76, 38)` would lose the least, but would change the type that existing programs read. So a result is rounded to the `Decimal128`
that it had before, whose scale the binder records in the column's metadata. Saved results hold the exact values, and each protocol converts them as it reads.
