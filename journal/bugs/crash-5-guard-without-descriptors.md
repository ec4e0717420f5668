# CRASH-5: the memory guard ends silently without a free file descriptor

**Found by** a tester (a model), after a burst of connections.

**Cause.** The guard opened `/proc/self/status` for each measurement, and took any failure for a system without `/proc`.

**Fix.** `/proc/self/statm` is opened once. If the guard panics, the node exits as it does for its other parts.

**Test.** `test_memory_guard_outlasts_a_lack_of_descriptors`.

**Cost.** One descriptor.
