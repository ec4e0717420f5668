# PROM-63: after a restore, a live idempotency key started a second query

**Found by** a tester (a model), with a backup that is synchronized without deleting, as the manual says.

**Cause.** A key's generations restart at 0 once all its bindings are deleted. The restore brought back an expired binding of a higher
generation, and only the highest was read.

**Fix.** If the highest binding has no query and another was bound later, the lookup returns the query of the one that was bound last.

**Tests.** `test_restored_binding_of_an_expired_query_does_not_free_a_key` and `restored_binding_of_a_higher_generation_does_not_free_a_key`.

**Cost.** A keyed submission reads all bindings of its key, concurrently. Most keys have one.
