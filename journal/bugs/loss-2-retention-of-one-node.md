# LOSS-2: one node's shorter retention deleted everyone's results and log

**Found by** a tester (a model): a second node with `--result-retention 1m`, or with the default `--query-log-days`
beside a cluster with 90, deleted what the others had promised.

**Cause.** No record held a retention. The collector applied its own flag to all objects.

**Fix.** The header of each query holds its retention, and lookups and collection use only that. The query's ID repeats it,
so a listing selects the candidates, and a short retention does not make a node read every manifest at each turn. Each row of
the log carries its node's days, and the collector writes one file for each value, with the value in its name.

A second tester (a model) found that a forwarded query got only the peer's retention. It now gets the longer of the two
(`test_forwarded_query_keeps_the_retention_of_the_clients_node`).

Since collection reads manifests, one that the store could not read stopped it for good, as that tester showed. It is now skipped
(`test_unreadable_manifest_does_not_stop_a_collection` failed before).

That tester also lost a log row when a node with `--query-log-days 0` took a query over. The header now holds the days of the client's node, also
after a forward, and the row gets the greater of those and the last driver's (`test_query_keeps_its_log_retention_through_a_takeover` failed before).

Records of format 1 have no retention. That of results is inferred from the watermarks, whose write time minus name is the old
nodes' flag. Old log files are left to old nodes, and otherwise kept at least for the days that they span.

**Limit.** A running node of `e546c42` still deletes all results by its own flag. It finds them under the keys that it must read, so only a
second copy of every result would prevent that. The upgrade step says so.

**Tests.** `test_each_result_is_kept_for_the_retention_of_its_accept` failed before with `42704`. `crates/ledger/src/tests.rs` and
`crates/monitor/src/tests.rs` cover format 1 and mixed flags. The simulator's `may_have_expired` now follows the clock, from the commit, and not
the last collection, because expiry no longer waits for one.

**Cost.** Collection reads each manifest once before it deletes it. An ID has 76 random bits.
