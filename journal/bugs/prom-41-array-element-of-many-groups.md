# PROM-41: `(array_agg(x ORDER BY y))[2]` of many groups failed with `53200`

**Found** by a tester (a model), in the fix that keeps only `n` rows of each group.

**Cause.** Each group had an accumulator, whose state was a list of its own for each column. A spill built them all, in memory that it had not reserved.

**Fix.** One accumulator holds all groups, and builds one array for each column (`kernels/nth_element.rs`).

**Also found.** A partition column such as `month=01` lost its conversion to a number under an alias or an aggregate. It keeps it now.

**Still open.** `ROLLUP` of about 20 keys that contain each other is `54000`, because each key lists the earlier ones. No fix was tried.

**Test.** `test_relational_rewrites.py`, `test_text_comparisons.py` and, expected to fail, `test_known_name_bugs.py`. **Cost.** None.
