# PROM-20: one node's full disk fails a query

**Found by** a tester (a model). The broken node was the only idle one, so it stole the same task back every 3 s, and its fourth
failure ended the query.

**Cause.** Errors were counted by task, not by node.

**Fix.** A task fails its query after errors on four nodes, or after four errors if no eligible node is left to try. A node that
fails one task twice gets no more of that query.

**Test.** `errors_of_one_node_fail_no_task_that_another_node_can_run`.

**Cost.** A task that fails everywhere may be tried twice on a node.
