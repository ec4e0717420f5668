# CRASH-5: queries passed the memory limit, kept their memory, and had others stopped

**Found by** testers, which are models. `jsonb_agg` and a computed regular expression took a node to two or three times its limit after their query was stopped, and one
such statement killed two nodes. Six lookups in a table of long lists left an idle node full, hung and ready. Twice, small queries were stopped one after another.

**Cause.** Both functions build a tree of small blocks in one call, and the allocator moves only large blocks to disk. A scan sized its segments by encoded bytes, so 240 million
repeated elements were one segment. A thread whose block fitted nowhere was parked for ever. The guard forgot a query when it ended, although its threads still held memory, and it
measured the node before, but the stopped queries after, those had freed it.

**Fix.** Parsing `jsonb` has preemption points. A pattern is refused if its trees would not fit. A segment has at most about 2 million list elements, and one row is charged in advance.
A blocked thread fails its query and continues once there is room. If blocked threads hold so much that the node cannot serve, it exits. The guard counts what released
queries still hold, and spares a small query up to 92% of the limit.

**Test.** The first three tests of `python/tests/memory/test_memory_limits.py`, and the unit test of `allocator/overflow.rs`. The stopping of small queries never repeated on demand, so that
fix follows from the code alone, and no test shows it. Nor does one show the exit.

**Cost.** Segments of lists change, so the disk cache starts empty once.

**Still open.** The allocator cannot bound small blocks in library code, so each such use needs its own bound, as in `crash-5-long-patterns.md`. An allocator may not unwind, and
blocking the thread would turn a peak into lost memory. A file-backed arena for small blocks was not built. A query that does crash a node is tried on a second one, because one crash may have
another cause: `test_query_that_has_crashed_a_node_runs_on_no_other` is an expected failure.
