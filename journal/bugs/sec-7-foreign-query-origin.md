# SEC-7: a request for another user's result reveals its application and class

**Found by** a tester (a model), in the requester's own `rejected` row of `system.queries`.

**Cause.** The node remembered each query's origin by ID alone, and used it after the owner check had refused.

**Fix.** The key also holds the owner.

**Test.** `test_request_for_a_foreign_result_records_nothing_of_its_query`.

**Cost.** An admin's failed read of another user's query is logged as an analyst's, without an application name.
