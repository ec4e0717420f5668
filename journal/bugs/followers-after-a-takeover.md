# Followers that were taken over ran unshared

**Found by** a model, as 2 failures in 40 runs of `test_followers_survive_their_leader[kill]` on starved cores. Nodes that judged themselves slow had forwarded their followers to the node that was then killed.

**Cause.** A follower's key included its epoch. That kept a new driver from waiting for the old one, which may run the key for that same query, and held it until the query ended.

**Fix.** The key no longer changes. A node gives up the key when its driver is replaced (`Action::StopFollowing`). It costs nothing.

**A second cause** remained in 3 of 40 runs. If all followers had been forwarded, they were taken over one at a time, and the node kept no outcome of a key that it had not planned. New queries of that key also ran by themselves. A follower now gives its graph to the key's entry.

**Tests**, in `python/tests/faults/test_query_sharing.py`: `test_followers_that_are_taken_over_share_with_those_of_their_new_node` had 4 shared queries instead of 5.
`test_follower_that_returns_to_its_first_driver_does_not_wait_for_itself` guards against the deadlock that the epoch prevented.

With 12 copies at once on a busy machine, about one run in ten of `test_followers_survive_their_leader` still fails before its fault: a query has already succeeded, probably because the stalled node judged itself slow and handed it over.
