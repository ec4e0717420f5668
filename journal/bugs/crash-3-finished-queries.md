# CRASH-3: finished queries keep their parameters and errors in memory

**Found by** a tester (a model). An idle node held 1.5 GiB of error messages on a limit of 1 GiB.

**Cause.** The cache of recent manifests weighed only the SQL and the inline rows. An error could quote a value of any size.

**Fix.** The weight covers every part that grows with the input. `Error::new` keeps only the ends of a message over 32 KiB.

**Tests.** `test_finished_queries_do_not_keep_their_parameters` and `test_error_quotes_only_the_ends_of_a_large_value`.

**Cost.** A query with very large parameters is read from the ledger when its client asks late.
