# One `SlowDown` made `CREATE TABLE` wait 60 s and end with `40003`

**Found** by a tester (a model), in the Hadoop layout. `1ef05d79` has it too.

**Cause.** Each transient error of a commit's request counted as uncertain, and an uncertain creation is never sent again: the first copy could arrive after its table was dropped.

**Fix.** `SlowDown` and 429 say that the store has declined the request, so they count as refusals, like Glue's throttling.

**Open.** After a 500 or a lost reply the request may still apply, so the write waits for it and ends with `40003`. That has an expected failure.

**Cost.** None. **Test.** `test_throttled_creation_is_sent_again`.
