# CRASH-27: a node that became isolated while clients waited deadlocked

**Found by** a tester (a model), in the history check. The node stopped answering for good, and its clients blocked. `1ef05d79` has the same code.

**Cause.** `fail_when_isolated` selected on `watch::Receiver::wait_for`, whose result is a read guard. `select!` drops the other branch while that result lives, and the dropped request reads the same channel. If the control loop had asked for the write lock in between, the second read waited for the writer, and the writer for the first read.

**Fix.** The branch reduces the guard to a `bool` before it completes. The other calls of `wait_for` on a `watch` channel were listed, and none is a branch of `select!` beside a future that reads its channel when dropped.

**Test.** `test_node_with_waiting_clients_survives_its_isolation`. The race needs many waiters, so it uses 600 in each of six rounds.

**Cost.** None.
