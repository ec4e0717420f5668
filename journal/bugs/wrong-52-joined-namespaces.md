# WRONG-52: a join of `public.t` and `archive.t` was refused or wrong

**Found** by a tester (a model), in the fix of WRONG-42.

**Cause.** Every table but the first of a name was taken for an outer query's, even in the same `FROM` list.

**Fix.** Only a table of an enclosing query is.

**Test.** `python/tests/sql/test_namespaces.py`. **Cost.** None.
