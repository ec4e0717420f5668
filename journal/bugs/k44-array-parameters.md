# K44: statements with a 7 MB array parameter took a node past its limit

**Found** by a tester (a model). Of 150 at once on 1 GiB, 9 failed with `53200`, and the node reached 1,109 MiB.

**Cause.** `= ANY($1)` bound each of a million elements as an expression, which took 520 MiB, only to collect them into one set.

**Fix.** The elements are bound 4,096 at a time by the same rules, and the sets are joined. If the parts disagree on the key or the type, the whole list is bound as before.
In one run of a debug build, none failed with `53200` and the peak was 760 MiB. Most of the 150 still get `53000` after their 20 s in the queue.

**Cost.** An array whose parts disagree is bound up to twice. It, and one that meets a `char(n)` column, still takes the old memory.

**Test.** `test_array_parameter_is_bound_in_parts` and `test_parts_of_a_long_array_may_differ`.
