# WRONG-71: with a slow catalog, `current_schema` names an absent namespace

**Found by** a tester (a model). At 2.5 s for each catalog request, a listing `WHERE table_schema = current_schema` had no rows.

**Cause.** `resolve_search_path` guessed after 2 s, and after any error.

**Fix.** It waits for the catalog, up to the first namespace that exists. If a lookup fails, the function fails in a query that names a table.

**What failed.** A second tester (a model) found that the wait ignored `statement_timeout`, so SQLAlchemy could not connect during an outage.
A query without tables now waits for half of its run time (`test_current_schema_obeys_statement_timeout`, which failed before).

**Tests.** `test_current_schema_waits_for_a_slow_catalog` and `test_query_of_tables_fails_if_current_schema_is_unknown` failed before.

**Limit.** A query without tables still guesses once the catalog has failed, because drivers send one when they connect
(`test_current_schema_skips_an_absent_namespace_while_the_catalog_fails`, expected to fail). So does any query if the catalog forbids the listing.

**Cost.** While the catalog is down, such a driver connects after the catalog's timeout and retries instead of after 2 s.

**Outcome.** The guess was later removed, and the function fails with the catalog. The last known listing was rejected, because it too can be wrong.
