# PROM-50: a false `58P01` for a second after a table swap

**Found** by a tester (a model), with a request for credentials between the two renames of a swap.

**Cause.** The empty grant of the absent table was marked as having external files, so the next query kept it, and no grant is renewed within a second.
The grant of a table that has imported files hid its successor in the same way.

**Fix.** An empty grant is never marked. Before the read of a file outside a grant's directories fails, it is repeated with a grant that was requested after the read began.

**Test.** The two `test_query_after_a_swap_…` tests in `python/tests/catalogs/test_vended_credentials.py`.

**Cost.** An external file that is missing or forbidden takes one more request to the catalog and one to the store.
