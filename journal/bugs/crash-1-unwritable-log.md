# CRASH-1: a log that cannot be written ends the node

**Found by** two testers (models). With standard error on a full disk, the next log event panicked. A takeover logs on the
control thread, so one kill ended every node in turn.

**Cause.** `tracing-subscriber` reports a failed write with `eprintln!`, which panics if that write fails too. The writes were
also synchronous, so a full pipe stopped whichever thread logged: the test's `blocked` case hung a client's request.

**Fix.** `tracing-appender`'s lossy writer does all writes on a thread of its own, and internal errors are not reported. The
same mistake was in two more places: the default panic hook writes on the panicking thread, and the start-up announcement
used `println!`. The flush at exit has a timeout, because the guard's own timeout prints to the blocked stream.

**Test.** `test_node_serves_and_drains_without_its_log`, for a full device and a full pipe.

**Cost.** One thread. A line reaches the log a moment after its event, so SIGKILL can lose the last ones.
