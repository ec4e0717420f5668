# K25: a stopped node's disk cache outlived a file's repair

**Found** by reading the design, and shown by a tester (a model). A node cached wrong values from a damaged file and stopped. Another node found the file corrupt, the operator restored it,
and that node stopped too. The first node then answered from its disk cache.

**Cause.** Only running nodes remembered which files had proved corrupt.

**Fix.** The ledger has an empty object for each such file. The node that finds it writes that at once, and any other that has heard of it within 5 s. A node with a disk cache lists them before
it serves. The cache's directory holds the cluster's ID, and is emptied under another ledger, which lacks that list.

Comparing each cached file's entity tag after a restart was rejected: columns and join indexes are found by the file's key before any request, so each would have needed a request first.

**Test.** `test_disk_cache_of_a_stopped_node_does_not_outlive_a_repair`, with a kept and with a new ledger. It was an expected failure with new ledgers only.

**Cost.** One listing at each start with `--cache-dir`. The first start after the upgrade has an empty disk cache. A file that was once corrupt is cached on disk only for the life of a process.
If the ledger refuses the write and all nodes that know of the damage stop before it succeeds, the bug remains for a node that was already stopped.
