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

**Open.** A second tester (a model) found that a rollback and an older branch still get the current rules, which `54bd82ca` did not apply at all: `select_schema` in `iceberg/metadata.rs`.
`test_rollback_restores_the_types_of_its_snapshot` is expected to fail. No fix was tried.
