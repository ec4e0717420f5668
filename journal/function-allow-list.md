# Functions are an allow-list

## Problem

Any name that DataFusion defined was callable, with DataFusion's meaning. `element_at(map, key)` returned an array, `factorial` divided as an integer, and `datetrunc` ignored the session's zone. Nobody had chosen to offer them, and each upgrade of DataFusion could add more.

## Options

| Option | Outcome |
|---|---|
| Remove functions from DataFusion's registry | Not built. The binder's own expansions and serialised plans name them, and the registry cannot tell those calls from a user's. |
| Check the syntax tree before it is normalised | Chosen. It also hides the binder's `$` markers, which a quoted name could call. |
| Drop all that neither PostgreSQL nor Trino has | Rejected, because the released manual offered DataFusion's functions. They are documented and tested instead. Only those that expose Arrow's types or files, and `to_local_time` and `to_time`, are gone. |

An entry may name its argument counts, because `array_length(a)` and `array_length(a, 1)` have different references. A test reads the `.slt` files and the manual, and fails for an entry that is missing from either. It shows that a call was compared, not that its values were well chosen.

## What the comparison found

About 170 call shapes ran against PostgreSQL 18 on up to 70 combinations of edge values each, with constants and with columns, comparing values and result types. Both forms are needed: `lpad` panicked, and `AT TIME ZONE 'CET'` was wrong, only with columns. Beyond the known cases, it found `initcap` (title case, final sigma), `array_append` and `||` converting timestamps in UTC, `OF` printing seconds, `extract(year FROM time)` giving 1970, and the result types of `ceil`, `trunc`, `cardinality` and `array_position`.

Trino 434 showed that `date_parse` is strict and defaults to 1970 (to 2000 if there is a month), that `from_unixtime` and `date_diff` work in milliseconds, that `array_max` and `arrays_overlap` propagate NULL, and that `date_add` takes the first occurrence of a repeated hour.

Left different: `right(text, -2147483648)`, where PostgreSQL returns the whole text; and several calls that PostgreSQL rejects and Shoal answers, such as `extract(hour FROM date)`.

## Decisions in the fixes

- **Variance.** DataFusion updates a rounded mean: `var_pop` of 100000001, 100000002, 100000004 and 100000008 was 7.187500008. One accumulator now serves variances, covariances and regressions. It subtracts a group's first value and applies the update of Youngs and Cramer, which gives 7.1875. Its state is eight floats, where a variance had three. Its speed was not measured.
- **The sum of negative zeros** starts at `-0.0`, the identity of addition, so no row needs an extra test.
- **JSON needs types.** A cast of Trino's JSON removes quotes and a cast of PostgreSQL's does not, and a builder quotes text but not JSON. Recognising the producing expression fails once a value passes through a subquery. So Trino's JSON is `LargeUtf8` and `jsonb` is `LargeBinary`, which no table column has. A `jsonb` value starts with a sort key, so sorting needs no special case. The price is that grouping also sees the text, and separates `1` from `1.0`. `json` stays plain text, as released, except in a statement that calls a builder.
- **Abbreviations.** A fixed table would be wrong: PostgreSQL 18 asks the session's zone first, so `CST` is +08 in Shanghai.
