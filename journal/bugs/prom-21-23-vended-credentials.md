# PROM-21 to PROM-23: vended credentials after a drop or a rename

**Found** by a tester (a model). A table that was absent once was "missing" for ten minutes (21). Files imported from a
dropped table stayed unreadable (22). Swapping two tables failed a running scan (23).

**Cause.** A 404 became an empty grant without an expiry, a directory belonged to its first table for good, and a name
had only one grant.

**Fix.** The empty grant lasts a second. A read uses the queried table's grant (SEC-8). A name keeps the unexpired
grants of its last four locations. Whether files are external is recorded for each grant, not for each name.

**Test.** `python/tests/catalogs/test_vended_credentials.py`.

If the credentials that arrive are for other directories than the pinned metadata file's, the table is looked up again.

**Cost.** A table whose metadata file is outside its location takes two lookups for each query. A node that first needs the old table's credentials after the swap [searches for its new name](vended-credentials-needless-errors.md).
