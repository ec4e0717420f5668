# WRONG-47: `unnest(items) items` lost the columns of its structs

**Found** by a tester (a model). Their names were then refused, or silently meant the outer table's columns.

**Cause.** The struct stays whole if the alias is used as a value, and any bare name in the statement counted as such a use, even the function's argument.

**Fix.** The arguments do not count, nor do names outside the function's query if that has no wildcard or is the operand of `EXISTS`,
nor sort, group and `DISTINCT ON` keys that name an output column.

**What failed.** Offering both the fields and the whole struct would make names ambiguous in queries that follow the manual.

**Still open.** A table's column with the alias's name still counts if the function's query reads it outside the arguments. Only the binder knows that it is a column.

**Test.** `python/tests/test_struct_fields.py`. **Cost.** None.
