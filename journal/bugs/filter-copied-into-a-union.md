# A long filter over a wide union took a node past its memory limit

**Found by** a tester, which is a model. Planning 200 KB of conditions over a `UNION ALL` of 250 operands took a node to between 1.3 and 1.65 times `--memory-limit`.

**Cause.** DataFusion copies a filter into all operands in one step, as small blocks and without a preemption point.

**Fix.** The copies may have 500,000 nodes in all, counting nested unions. The smallest conditions move, and the others stay above the union. Five shapes of the tester's then peaked at 253 to 413 MiB of 1,024 (debug build).

A second tester found that a packed `IN` list counted as one node, so 40,000 strings over 100 operands failed with `53200`. It now counts by its size.

**Cost.** A condition that stays prunes no files. That takes, for example, a list of 20,000 strings over 23 operands.

**Test.** `test_long_filter_is_not_copied_into_each_operand_of_a_union` and the next test in `python/tests/memory/test_memory_limits.py`.

**A regression, found by a tester (a model).** A cast moved below the union while the long list that guarded it stayed above, and failed on a rejected row. A condition that can fail now stays too.
The test is `test_long_in_list_above_a_union_guards_a_cast`.
