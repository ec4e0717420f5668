# PROM-74: a corrupt earlier binding failed its key, and a corrupt checkpoint every takeover

**Found by** a tester (a model), as a lead. A developer (a model) found the checkpoint.

**Cause.** A key's lookup and a takeover returned the error of any record that they read, although these two decide nothing.

**Fix.** A corrupt binding is `XX001` only if it may be the latest. A query with a corrupt checkpoint restarts its tasks.

**Tests.** Both tests of `python/tests/ledger/test_corrupt_ledger_records.py` failed before. `corrupt_binding_fails_its_key_only_if_it_may_be_the_latest` covers the refusals.
