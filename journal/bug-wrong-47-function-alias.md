# WRONG-47: `unnest(items) items` lost the columns of its structs

**Found** by a tester (a model). Their names were then refused, or silently meant the outer table's columns.

**Cause.** The struct stays whole if the alias is used as a value, and any bare name in the statement counted as such a use, even the function's argument.

**Fix.** The arguments do not count, nor do names outside the function's query if that has no wildcard.

**What failed.** Offering both the fields and the whole struct would make names ambiguous in queries that follow the manual.

**Still open.** An output column of the same query with the alias's name, as in `ORDER BY items`, still counts.

**Test.** `python/tests/test_struct_fields.py`. **Cost.** None.
