# WRONG-4: volatile calls were copied, moved and cached

**Found by** two testers (models), in nine ways. `ORDER BY random() LIMIT n` was replayed from the fragment cache, and favoured small files 900-fold.
`HAVING random() < p` sampled the input rows, `DISTINCT ON (k) … ORDER BY k, random()` mixed the columns of different rows, and `stddev` of a random value panicked.

**Cause.** A volatile call stayed inside its expression, and each of these evaluated it again, or somewhere else:

| Layer | Copies or moves |
|---|---|
| Syntax | Macros such as `div`, named windows, grouping sets, row comparisons, `max_by`, `WITH ORDINALITY`, `DISTINCT` aggregates |
| Binder | `avg`, `stddev`, `corr`, `FILTER`, `nullif`, `ANY`, `RANGE` frames, signed zeros, a row compared with a subquery |
| DataFusion | Filters below aggregates, `DISTINCT`, `unnest` and joins; `DISTINCT ON`; the sort below a window; select items below `unnest` |
| Planner | The sort of each task and of the last stage; aggregation before a join; the cache key, which skipped the keys of a top-n |

**Fix.** `syntax/volatile.rs` numbers each call before anything is rewritten, with one number for a key and its repetitions. `volatility.rs` replaces all copies
with one column, projected below the operator that reads it. A volatile call then occurs only as a whole expression of a projection, which every later rewrite already respected.
A join condition has no such place: each input gets a random seed, and the value for a pair is a hash of both.
A `WITH` query that read a volatile view was also evaluated once for each reference, and is now materialised.

**Test.** `tests/sql/volatile_functions.slt` states invariants that PostgreSQL 18 meets, and `python/tests/sql/test_random_samples.py` repeats a sample. `test_views.py` has the views.

**What failed.** Numbering calls in the binder is too late for the copies in the syntax tree. DataFusion merges a projection into its only reader, so the
rule runs again at the end of each optimiser pass.

**Cost.** A volatile condition runs above the joins of its query instead of on one input.
PostgreSQL gives `SELECT random(), random() … ORDER BY 1` two equal columns, a side effect of its plans. Here they stay independent.

**A regression, found by another tester (a model).** The first fix evaluated a join key for each pair, as PostgreSQL does, so manual salting
(`ON a.id + floor(random() * 10) = b.id`) became a nested loop and timed out on 100,000 rows. The calls of such a key are now projected on the input
that the key reads, which is the release's meaning and again a hash join. `python/tests/sql/test_salted_joins.py` shows it, and `docs/sql.md` states the difference.

At first the key was found in `WHERE` only if the comma join was the last operator of `FROM`. It is now also found below a lateral function, an inner join and a left join.
A volatile key was also refused inside a select item whose alias was the name of another key (`tests/sql/repeated_keys.slt`).
