# CRASH-4: `LIKE ANY` overflowed the stack, and empty strings escaped the size limit

**Found by** a tester, which is a model. `LIKE ANY` with 50,000 patterns killed the node, as did `array_repeat('', 2000000000)`.

**Cause.** The patterns became one `OR`, which DataFusion rebuilds as a list and walks recursively. `IN` with rows, `~ ANY` and `< ANY` did the same. The estimate of an
array's size gave text only its length.

**Fix.** Over 256 patterns or constants are compared by a kernel, one at a time. The other chains are cut into parts that the optimiser does not look into
(`alternatives.rs`). An element of text counts its view of 16 bytes.

**Test.** `python/tests/clients/test_long_inputs.py`, and the last records of `tests/sql/extensions/conversions.slt`.

**Cost.** Such a list of over 256 items prunes no files. `IN` and `= ANY` with single values still do.
