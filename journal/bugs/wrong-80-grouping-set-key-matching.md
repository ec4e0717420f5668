# WRONG-80: expressions are matched with keys of grouping sets unlike in PostgreSQL (partly open)

**Found** by a tester (a model).

**Cause.** Keys are matched by their spelling, before types are known. PostgreSQL compares typed expressions.

| Case | Fix |
|---|---|
| `PARTITION BY 'all'` was taken for the key `'all'`, and `'all'::text` was not, also in `grouping` | `syntax/constant_keys.rs` compares with the key as `text` |
| The select item `id::bigint`, a redundant cast, and the key `id` were two keys | `syntax/similar_keys.rs` keeps them apart only if `id` denotes another select item |
| The `USING` column of a full join and its `coalesce` were unrelated, which gave NULL in subtotals or an error | `syntax/full_join_keys.rs` gives both one spelling, in a join of two items |

**Not reproduced on purpose.** PostgreSQL 18.6 contradicts itself in two reported cases.

- `HAVING 'all'::text IS NOT NULL` keeps the total row, unless the input is empty. Only then is each constant that equals a key NULL:
  `SELECT 1, count(*) + 1 … GROUP BY ROLLUP (1)` gives NULL for `count(*) + 1`. `e546c42` matched the `HAVING` for an empty input, and lost the total row of any other.
- `SELECT id, id … GROUP BY ROLLUP (1, 2) ORDER BY 2, 1` returns rows that are not sorted by the second column.

**Still open.** The fix does not reach a redundant cast of arithmetic, or one under `GROUP BY DISTINCT`, which removes sets before types are known.
`docs/sql.md` lists the rarer cases.

**Tests.** `constant_keys.slt` and `key_spellings.slt` in `tests/sql`. Those two casts and the `HAVING` are expected to fail in `python/tests/sql/test_known_name_bugs.py`. **Cost.** None.
