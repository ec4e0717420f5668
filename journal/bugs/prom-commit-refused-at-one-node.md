# Open: a write fails if the lake refuses only its driver

**Found** by a tester (a model), at `87605ebf` and at `54bd82ca`. One of three nodes got 403 from the lake, from its `INSERT`'s first data file on. The statement failed with `42501`,
although its peers could have committed it. No row was written, and a second try succeeded.

**Cause,** not traced to a line: the commit's refusal becomes the write's outcome, where a read would be handed to a peer. No fix was tried.

**Test.** `test_write_is_committed_by_a_peer_if_the_lake_refuses_its_driver` is expected to fail.
