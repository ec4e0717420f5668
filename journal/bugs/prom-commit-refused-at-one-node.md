# A write failed if the lake refused only its driver

**Found** by a tester (a model), at `87605ebf` and at `54bd82ca`. One of three nodes got 403 from the lake, from its `INSERT`'s first data file on. The statement failed with `42501`,
although its peers could have committed it. No row was written, and a second try succeeded.

**Cause.** The commit stored any refusal as the write's last step, so the scheduler's retry at another node found the write ended.

**Fix.** In a task, a refusal that leaves no request pending fails only the attempt. The next attempt ignores a refusal that it inherits. If all nodes are refused, the query fails, and ending it stores the outcome.

**Cost.** A write that every node is refused sends its request up to three more times.

**Test.** `test_write_is_committed_by_a_peer_if_the_lake_refuses_its_driver`.
