# CRASH-4: 4,000 operands of `OR` were planned for over a minute

**Found by** a tester, which is a model.

**Cause.** DataFusion's simplifier compares each operand with all others, in one step that checks no deadline.

**Fix.** A chain of over 1,024 operands is cut into parts that the optimiser does not look into, unless it compares one column with values.

**Test.** `test_long_chain_of_or_is_planned_in_linear_time` in `python/tests/memory/test_memory_limits.py`.

**Cost.** Such a chain prunes no files, and a join key that all its operands share is not found.
