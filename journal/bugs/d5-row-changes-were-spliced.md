# D5: `UPDATE`, `DELETE` and `MERGE` were spliced into a `SELECT`

**Found** by four testers (models). `DELETE FROM t WHERE md5(t::text) NOT IN (SELECT md5(s::text) FROM s)` deleted every row, and `SET c = to_jsonb(t)` stored a file's URL.
`schema.table.column`, `DEFAULT`, `WITH … DELETE`, `SET (a, b)`, `ONLY` and a join in `MERGE … USING` failed. `WHEN NOT MATCHED` saw the target's columns,
a bare column was cast in the rows of other clauses, and `unnest` or a window function in `SET` ran.

**Cause.** The parser cut the statement at keywords, and pasted the pieces into a `SELECT` on `"t$rows" AS t`. So the user's expressions had the scope of that query:
its identity columns, `"$clause"`, and the calls that a select list allows.

**Fix.** `parse/writes/row_changes.rs` builds the statement's own syntax tree, and `bind/row_changes.rs` binds it. The identity columns are removed from the target's `FROM` item before any
expression is bound, and the clause index is a generated column. Each clause has its own scope. The splicing is deleted.

Three related faults were found by reading, and were not reproduced:

- The writer and the query each searched `search_path`, with different rules for grants. The query now reads the table that the writer found.
- An update took the old values by position, although the writer may have loaded a newer schema than the query. They are now matched by field ID. They are no longer cast either, which fixes
  `42804` for a table with a `fixed[16]` column (reproduced).
- `"t$rows" FOR VERSION AS OF …` in a subquery could replace the snapshot that the commit checks.

The comparison with Trino 434 found two more. Trino fails a `MERGE` with two matches of a row to which no clause applies, so in its dialect such rows now reach the writer's check.
If two different clauses apply to one row, Trino 434 applies both, against its documentation. Shoal still refuses that.
And `t.id` was called ambiguous there if two tables had a column `t`.

**Tried.** The library's parser for these statements accepts other dialects' clauses, takes `SET (a, b)` for an alias, and has no join as the source of `MERGE`.

**Cost.** A `MERGE` in Trino's dialect also shuffles its unchanged matches. `UPDATE … FROM` and `DELETE … USING` can no longer read the target in a `FROM` item, as in PostgreSQL. `"t$rows"` stays readable as a metadata table, because the manual names it.

**Leads.** `DROP` or `TRUNCATE` of several tables and `ON CONFLICT` are new features, and stay refused.

**Tests.** `python/tests/writes/test_write_syntax.py`, which compares with PostgreSQL, and `test_generated_writes.py`.
