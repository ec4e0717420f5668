# WRONG-47: `unnest(items) items` lost the columns of its structs

**Found** by a tester (a model). Their names were then refused, or silently meant the outer table's columns.

**Cause.** The struct stays whole if the alias is used as a value, and any bare name in the statement counted as such a use, even the function's argument.

**Fix.** The arguments do not count, nor do names outside the function's query if that has no wildcard or is the operand of `EXISTS`,
nor sort, group and `DISTINCT ON` keys that name an output column.

**What failed.** Offering both the fields and the whole struct would make names ambiguous in queries that follow the manual.

**A column with the alias's name.** Only the binder knows that the name is a column. It expands the struct if that column belongs to the same `FROM`,
or if the query has the bare name of a field. In other subqueries the alias remains the struct, as the manual of `e546c42` says, so that `json_agg(items)` keeps its meaning.

**The alias as a value.** The fields were then no columns, so a bare name was refused or meant an outer column. `syntax/element_fields.rs` marks each bare name,
and the binder takes the field unless the same or a nearer query has such a column. `WHERE i.city = city` keeps its meaning within one `FROM`, and in a subquery has PostgreSQL's.

**An alias with a field's name.** A second tester (a model) found that `SELECT qty / 2 AS qty, count(i) … GROUP BY qty` grouped by the alias.
In `GROUP BY` and `HAVING`, a field of the query's own elements now goes first.

**Still open.** `*` selects the whole struct, as the manual of `e546c42` says.

**Test.** `python/tests/sql/test_struct_fields.py`, `test_name_resolution.py` and, expected to fail, `test_known_name_bugs.py`. **Cost.** None.
