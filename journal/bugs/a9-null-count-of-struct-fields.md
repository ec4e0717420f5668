# A9: `ORDER BY … LIMIT` lost rows under a filter on a field of a struct

**Found** by a tester, which is a model, at `1ef05d79`: the query returned 1 row of 5.

**Cause.** The threshold counts the files in which every row passes the filters, and so tested the field for NULL. Iceberg's Java library omits the rows of a NULL struct from that count.

**Fix.** The compiler of all pruning predicates takes `IS NULL` on such a field as possibly true. That covers `min` and `max` too.

**Test.** `test_limit_does_not_trust_the_null_count_of_a_field_of_a_struct`.

**Cost.** Under a filter on a struct's field, `ORDER BY … LIMIT`, `min` and `max` skip no files by a threshold.
