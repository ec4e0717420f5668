# L3: a backup that missed a state's transfer did not get it again

**Found by** one failure of `test_backup_continues_from_the_state_of_a_lost_evaluator` on a busy machine. Its log shows a node that was judged slow for 2 s.

**Cause.** A transfer counted as done when it was taken from the queue. One that skipped a slow or silent node, or failed, was repeated only after the next run of the query. No answer was wrong, but a lost evaluator then cost a full run.

**Fix.** A transfer counts once every node has received it. Otherwise it is repeated at the usual interval. An immediate retry was rejected, because each one encodes up to 16 MiB.

**Test.** `test_backup_that_was_unavailable_receives_an_unchanged_state`.

**Cost.** While a backup is unavailable, an unchanged state is encoded every 30 s, for at most its 10 idle minutes.
