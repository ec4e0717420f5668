# PROM-24: a locked catalog table leaked PostgreSQL backends

**Found** by a tester (a model): 24 backends of one node after 45 s of an exclusive lock.

**Cause.** A request that timed out only closed its socket, which a backend that waits for a lock does not notice.

**Fix.** An abandoned request is cancelled, and holds its permit until then. `statement_timeout` as a start-up option
was not used, because connection poolers reject it.

**Test.** `test_abandoned_postgres_request_is_cancelled` in `test_catalogs.py`.

**Cost.** One short connection for each cancellation.
