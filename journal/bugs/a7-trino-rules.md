# Trino's dialect followed PostgreSQL's rules, or a library's

**Found by** testers, which are models, in comparisons with Trino 434, and by a review of the design. About 170 more probes of the same constructs against Trino 434 on Java 17 found the rest.

**Cause.** Expressions had an allow-list, but subqueries, clauses and frames shared PostgreSQL's code without a comparison. Several kernels took a Rust library's reading of JSON, of a pattern or of a date for Java's.

| How it showed | Fix |
|---|---|
| `(a, b) NOT IN (subquery)` dropped rows with a NULL field | `bind/trino/subqueries.rs` looks up the key of the whole value |
| NaN `> ALL`, and arrays with NULL under `= ALL` | The value is compared with the subquery's extremes, by Trino's comparison |
| `t.*` had the columns of `USING`; columns kept their capitals | The binder omits the first, and folds a table's names |
| A subquery of `ORDER BY` read the input column; one inside an aggregate did too | `is_in_aggregate` belongs to a scope, and the lookup walks the scopes |
| `RANGE` of months in a zone, on `real` or on `time` | `types/trino/frames.rs` uses Trino's arithmetic. The general kernel lets such a limit move back, which month ends need in UTC too |
| `CASE`, `BETWEEN` and `IN` of `real`, `decimal` and `double` | All operands get one type first |
| The locale was ignored | The setting `shoal.locale`, and Java's symbols for 24 languages |
| `%Y-%v` and other mixtures of fields | `date_fields.rs` sets the fields in Joda-Time's order |
| Partly invalid JSON was NULL; surrogates, escapes and repeated keys | `json_text.rs` reads only up to the path, with strings of UTF-16 |
| `[\s--]`, `[\w-.]` and `[\x80-\xFF]` | `pattern_syntax.rs` respells each class. Other bytes from `\x80` are refused |
| `try` gave NULL for `any_match`, `array_sort`, `%<`, `$[a]`, a possessive quantifier or `$` | The first four now work. The last two have an error that `try` passes on |
| `histogram`, `map_agg` and `array_agg(DISTINCT)` told zones apart; `corr` of infinities; the digits of a `real`; two-digit years; a date against an instant in Sydney; `VALUES (ROW(…))`; `isnull`; `DECIMAL '1E-8'`; `concat_ws` of a NULL array | Each has Trino's rule |
| A saved interval with months printed as 0, and a `numeric` as a string | PostgreSQL's interval is sent as its text, and the number without quotes |
| Errors for 65 constants of `IN` in a lambda or a policy, `IN ((SELECT …), …)`, a sliding `approx_distinct`, a comparator on 2,000 elements, and a recursive `decimal` | A body uses the planner's codec of functions; the others have rules |
| `reduce` that nests its state, `combinations` of 9,999, `array_join` of 1 GB, a field of 70,000 letters | Each is refused before it allocates |

**`IN` depends on Trino's plan.** Its semi join matches `(2, NULL)` with itself. Its optimiser makes a conjunct of a filter, or a correlated subquery, a join by `=`, which does not; it leaves the filter of `UPDATE` and `DELETE` alone.
Shoal finds the plain conjuncts in the syntax, and the others in the bound plan: `filtered_lookups.rs` folds constants and pushes conjuncts through subqueries, joins, unions and `FILTER`.
DataFusion's own pushdown was not used, because it also simplifies forms that Trino leaves, such as `test = true`. Of about 130 probes against Trino 434, the kinds in the known issues still differ, as they did before.
A first version let a comparison in an upper join's `ON` make a lower join inner. Trino does that too late to matter.

**What failed.** An exact comparison of a date with an instant differed from Trino, whose optimiser takes the instant's own day. The shortest digits of a `real` differed from Java 17's in 1,136 of 3,000 values; now none do.

**Open.** Those kinds. [Offsets before 1970](a7-offsets-and-constant-instants.md) have since been fixed.
Map order and the sketches of `approx_*` are not defined by Trino. A stored Trino view that PostgreSQL's dialect reads still uses UTC, as `docs/views.md` says.

**Generated queries.** The grammar has early years and NULL in `min_by(x, y, n)` again, and now the constructs above. Every difference is that of the offsets, in Amsterdam.
The first seed's refusals were two negative years in `date_parse`, since fixed, and two calls of `max_by(…) OVER` on timestamps of varying zones.

| Seed, 3,000 queries each | Agree | Both fail | Only Trino fails | Refused | Differ |
|---|---|---|---|---|---|
| 2701 | 2,971 | 15 | 6 | 4 | 4 |
| 2702 | 2,970 | 20 | 2 | 0 | 8 |

**Ruled out.** Set operations, `USING`, grouping sets and `WITH TIES` agreed on NULL parts, NaN and duplicates. `LIMIT 1.5` and `LIMIT '2'` run by PostgreSQL's cast, but Trino's grammar has neither. `AS OF` converts its operand by Trino's rule first.

**Tests.** `tests/trino/rules.sql` and `python/tests/sql/test_trino_rules.py`.

**Cost.** A `RANGE` frame of months on a timestamp, or one on a `real` or a `time`, holds its whole partition in this dialect. `NOT IN` of rows builds a binary key for each row. A sliding `approx_distinct` is an exact count. None of these was timed.
A node of `1ef05d79` does not know `shoal.locale`, so only another locale than `en-US` sets it.

**Regressions.** A new tester (a model) found these in the fix, by comparing about 700 statements with Trino 434 and `1ef05d79`.

| How it showed | Cause | Fix |
|---|---|---|
| `NOT IN` over `CROSS JOIN UNNEST` selected, and `DELETE` removed, a row with a NULL field | References that the subquery resolves itself counted as correlation | The optimiser's `is_correlated` decides |
| `> ALL` of a `TABLESAMPLE` gave no rows | The sample's `random()` had no number, so the copies of the subquery were sampled separately | It is numbered like other volatile calls |
| A row with NULL matches under `'a' = 'b' OR …` or in an outer join's `ON` | Trino's optimiser makes those conjuncts too | The conjuncts are found in the plan |

**More conjuncts.** 32 further probes against Trino 434 showed how its optimiser moves a conjunct: into both operands of `INTERSECT` and `EXCEPT`, below a window that it partitions, through `coalesce` with NULL, and through
a projection to an outer join, which it makes inner if the conjunct is not true for NULLs. `filtered_lookups.rs` now does the same.
It also ignores unused aggregates, and takes a function of NULL for NULL unless Trino's accepts one. 45 of 49 further probes agree.
In the others, Trino's optimiser does not fold `greatest`, `least`, a bound of `BETWEEN` or an equality of rows, and Shoal has by then expanded them to the comparisons that it does fold.
A marker around them would change the keys by which `GROUP BY` matches expressions, and stop `BETWEEN` from pruning, so it was not built. Shoal's answer there is that of standard SQL.
