# K42: a failed query that waited for a block ended its node

**Found by** reading, and reproduced by a model: of twelve oversized queries on a node of 512 MiB with a full disk, two ended it. They were `= ANY` of 5 million elements, and `string_to_array` of 52 MB into characters.

**Cause.** An allocation cannot fail in stable Rust. A thread whose block fitted neither in memory nor on disk waited, although its query had failed and it was about to reach a preemption point.
Once such threads held half of the limit, the memory guard ended the node.

**Fix.** At that point the threads now get their blocks from the heap. A buffer that has just doubled is hardly written before the next preemption point, so the query ends and frees everything.
`string_to_array`, which has no preemption point, checks the node's free memory in advance.

Of 25 further queries on values of 50 to 120 MB, six left a node that failed later queries, because the blocked threads held just under half. So a fifth now suffices while memory is short.
A blocked thread may also use 16 times the limit on disk, instead of twice: `to_json` of 100 MB needed more even with a free disk.

**Rejected.** Granting every blocked thread its block at once would end a node that can live with the loss. Unwinding needs the unstable `set_alloc_error_hook`. Discarding a parked thread's blocks is unsafe, because caches may share them.

**Cost.** `string_to_array` counts its delimiters first. That was not timed.

**Tests.** `test_failed_query_whose_block_fits_nowhere_frees_its_memory` and `test_string_to_array_checks_its_memory_in_advance` in `python/tests/memory/test_memory_isolation.py`.

**Still open.** The node exits if such a thread takes it 8% over its limit before the next preemption point. With a full disk, `translate`, `btrim`, `to_json` and a cast to `jsonb` do so for values of that size.
They used to leave the node running without its memory. `test_failed_function_with_a_full_disk_does_not_end_its_node` is the expected failure.
