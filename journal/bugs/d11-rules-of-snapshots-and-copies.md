# D11: column rules were wrong in snapshots, copies and mixed lists

**Found** by a tester (a model), in a review of [`char(n)`](a6-char-columns.md) and of [computed scales](d11-scales-of-computed-columns.md). All but the third were regressions of `c99fa88d`.

| How it showed | Cause | Fix |
|---|---|---|
| After another writer added a column, `c = 'a  '` missed its row in an earlier snapshot | Only the current schema had the rules | They are attached to the schema that a query selects |
| After `CREATE OR REPLACE` changed `text` to `char(3)`, an earlier snapshot was padded and trimmed | Both definitions have one Iceberg schema, and the table had one set of rules | The commit that changes them keeps the previous set in `shoal.column-rules.until-<sequence number>` |
| A copy of a table's computed `numeric` stored 1.5 as 2. So did a computed array, and a lateral reference | Queries did not see that rule, and took the stored scale for a declared one | They see it, an array gets it, and an outer reference passes it on |
| One `char(n)` item made `IN` and `CASE` trim the other items | The list had one set of keys | `IN` is split into two lists, and `CASE` compares by pair. Several constants of `IN` take the subject's type, as in PostgreSQL |
| A column from `max(c)`, `lag(c)`, or `c` beside NULL refused a longer value | The length that pads a value also limited the column | `CharType::has_typmod` separates them. Such a column is PostgreSQL's `bpchar` |

**Rejected.** A new field ID for a column whose rule changes: the source of a partition field must keep its ID, and views track their columns by it.
Storing a computed `char(n)` as trimmed `text`: it would no longer equal `'a  '`.

**Tests.** The last three of `writes/test_char_columns.py` and its cases of `IN` and `CASE`, and the last two of `writes/test_temporary_numerics.py`.

**Cost.** A table gains one property for each replacement that changes its rules. Other engines read a computed `char(n)` column with its padding.
A computed array of decimals refuses a literal that it would round, unless its elements have one declared type. A volatile `varchar` subject of a `CASE` with both kinds of item is compared as `text`, so that it is evaluated once.

## Rollbacks and branches

**Found** by a second tester (a model): a rollback and an older branch got the current rules, of any kind.

**Cause.** Only a snapshot's own sequence number selected its rules, and a branch always took the last ones. A commit after a rollback has a high number and old rows.

**Fix.** `iceberg/column_rules.rs`. A snapshot has the rules of its parent unless it begins a period, and a column that the restored snapshot lacks keeps its current rule. Writes select the rules
in the same way, and Shoal's first commit after a rollback makes them the table's property again, so that they outlast an expiry.

**Cost.** A REST catalog's table whose rules have ever changed is loaded with its whole history, unless its current snapshot is that change. A write to such a table decodes its snapshots twice more.

**Open.** If only other engines have written since the rollback, and the restored snapshot has expired, nothing in the metadata shows the rollback. The manifests' least sequence numbers would, until a compaction,
and a schema is selected before its manifest list is read. `test_rollback_outlasts_the_expiry_of_its_snapshot` is expected to fail.

**Tests.** `test_rollback_restores_the_types_of_its_snapshot` and the one after it.

## Declared scales of computed columns

A copy of a `numeric(p, s)[]` column, its elements and slices, and `coalesce`, `CASE`, `nullif`, `greatest` and `least` of one declared type refused 1.255 instead of rounding it. Only scalar columns and `ARRAY[…]` passed the
declaration on. `bind/declared_decimals.rs` now follows PostgreSQL's rules, but for `ARRAY(subquery)`, which still refuses. The test is `test_computed_column_keeps_a_declared_scale`.

**A regression.** A tester (a model) stored rounded and trimmed values after a rollback and another engine's append. One change selected a write's rules by the snapshots' ancestry,
while another left only the current snapshot in a commit's tree. The rules are now selected as the file is decoded (`test_write_after_a_rollback_and_another_engines_append_keeps_the_restored_rules`).
That decoding also refused snapshot IDs that are printed as unsigned, which reads accept.
