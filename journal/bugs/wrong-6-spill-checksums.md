# WRONG-6: a damaged spill file gives a wrong sum

**Found by** a tester (a model), who flipped bits in the spill files of a sort.

**Cause.** DataFusion's runs were written and read as raw bytes. Only shuffles and joins used blocks with checksums, and a join's
mismatch was an internal error, which is not retried.

**Fix.** `SpillFile` can now only be read by block, and every read verifies the checksum. A mismatch is an I/O error, so the
attempt runs again, on another node if there is one. The same function now creates a missing spill directory (part of PROM-10).

**Tests.** `test_damaged_spill_file_is_computed_again`, for a sort and a join, and
`test_query_spills_after_the_cache_directory_was_removed`. A first version with a limit of 16 MiB never spilled: the sort could
not reserve its merge buffer.

**Cost.** One XXH3 pass over each spilled byte on writing and reading, and 16 bytes of memory for each 128 KiB.

**Not covered.** The allocator maps a file for a block that does not fit in memory, until the memory guard has made room. The
kernel pages it like swap, so Shoal sees no read that it could verify.
