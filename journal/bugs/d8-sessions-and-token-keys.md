# D8: two more definite errors for writes that had applied

**Found by** a tester (a model). The tests are in `python/tests/ledger/test_degraded_ledger.py`.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A Flight SQL `INSERT` into a temporary table got `58030`, although its row was there, so a retry doubled it | The error of the state's conditional create went to the client unchanged | That error is `40003`. Earlier ones stay definite | None |
| After a restore, a Trino poll of a committed write got `42704` | The backup preceded the ledger's first Trino request, and so the key that opens a `nextUri` | A node with `--allow-writes` creates that key as it starts | One request at such a start |
