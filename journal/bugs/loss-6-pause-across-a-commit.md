# LOSS-6: a node that pauses across a commit takes the result for expired

**Found** by the simulator (seed 7113), once a reviewer (a model) had noticed that its checker counted the retention from the
submission, and not from the commit. The fix of LOSS-2 introduced it, so no release has it.

**Cause.** A lookup or a collection read "no manifest", was paused, and then measured the retention from the accept. A commit during
the pause had restarted the period. The lookup answered that the query was unknown, and the collection deleted its early result files.

**Fix.** Both read the manifest again after they find that the period has passed since the accept. Any later commit is late.

**Tests.** `lookup_that_is_paused_across_a_commit_finds_the_result` and `collection_that_is_paused_across_a_commit_keeps_the_result`
in `crates/ledger/src/tests.rs` failed without the fix.

**What failed.** The second test first passed without the fix. It failed once it used a real result file key and a pause of ten minutes.

**Cost.** One more read for a query that expires without a manifest.
