# LOSS-3: a reused idempotency key gave the new query the expired one's identity

**Found by** two testers (models). The new query got the old rows from a node's cache, ran the old plan on workers that
still had it, or lost its manifest to a stalled delete. A query that outlived its retention ran on and could not be cancelled.

**Cause.** The ID was the hash of the key, and everything is keyed by the ID.

**Fix.** Every query has a random ID. `bindings/<hash>/<n>` binds a key to it by conditional create, and the next query of
the key gets `n + 1`. A query fails with `57014` once it has run for its retention, a driver stops when its accept record is gone,
and the retention of an outcome counts from the commit.

While a node of format 1 is registered, a key's first binding still uses the hash, because that node looks nowhere else. The cache of
recent manifests skips such IDs.

A third tester (a model) split a key in two by pausing a node between its binding and its accept record for half the retention. After its accept, a node
now looks for a later binding, and yields to it (`test_stalled_submission_yields_to_the_keys_later_query`).

Beside a node of format 1, that tester got `42704` for an expired key: its binding was deleted before its manifest, and the next binding had the hash
as its ID again. A key now gets the hash only if no such manifest exists, for one more `HEAD` during an upgrade
(`test_expired_key_starts_a_new_query_beside_a_node_of_format_1` failed before).

**Limits.** In that mixed cluster, a key that only old nodes have used before gets the hash a second time. A delete of a binding that
stalls while its key is reused, 15 minutes after its expiry, can let a retry run the statement twice. It cannot touch a result.

**Tests.** `test_reused_key_starts_a_query_with_a_new_id_and_new_rows` and `test_query_may_not_run_for_longer_than_its_retention`
failed before. `crates/ledger/src/tests.rs` covers races and format 1.

**Cost.** A new keyed query has one more write and two more listings. A checkpoint has one more `HEAD`.
