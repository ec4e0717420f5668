# WRONG-29: damage that no metadata may reveal

**Found** in the project's own manual. A tester (a model) could not turn it into a check.

**Fix.** One more case is detected: a decoded integer, decimal, date or time outside the bounds by which its row group
is pruned is `XX001`. The vectors already know their range, so it costs nothing for each row. So is a footer that exceeds the bounds in its manifest
(WRONG-24). In a directory, the files of a Spark job are ignored while `_temporary` has others with its UUID and no `_SUCCESS` is as new as they are.

**Why no reader can detect the rest.**

In each case the store holds exactly the bytes that a correct writer would have produced for other data, so any reader
that refuses the one refuses the other.

- **A changed value in a page without a checksum,** within the bounds. The test changes 500 to 501, which gives the
  file of the values 1, 501 and 1000. A store's checksum covers only what was uploaded. Caches may keep such a value.
- **Wrong bounds or partition values in a manifest.** All that a pruned scan reads equals that of a table whose file
  has those bounds, and manifests do not name the file's writer. Only a reader that opens every file notices.
- **Half of a write to a directory,** by a writer that leaves no evidence, or between two tasks that each move their own files. It equals a whole smaller write.
  `_SUCCESS` or `_temporary` alone proves nothing, since both are optional and often stale, and a second listing is equal whenever the writer pauses. Databricks' markers are obeyed.

**Test.** `test_changed_value_outside_the_recorded_bounds_is_refused`, `test_files_of_a_spark_job_are_read_once_all_are_moved` and three expected failures, in
`python/tests/tables/test_table_consistency.py`.

**Cost.** A file from an unknown writer with wrong integer bounds is refused, where it gave wrong rows only under a
filter.

**Later.** A tester paused a real Spark job with `partitionBy`, and half of it was read: a task has one file name in all partitions, so the first moved file stood for the others.
Files are now matched by their destination (`test_spark_task_with_one_file_name_in_two_partitions_is_read_once_both_are_moved`).

That rule also hid a finished job without `_SUCCESS`, if a failed attempt left a file whose destination does not exist. The tester wrote that state with a script, and did not get Spark to leave it.
An attempt is now disregarded if one of its files has another size than the moved one. Otherwise, if every task with such a file has moved another, the listing equals that of a last task in
mid-commit. So the lookup waits up to 5 s for a move, and is then `0A000`. The cost is that wait, and an error if one move of a job's last task takes longer
(`test_spark_job_that_may_have_finished_is_not_ignored` and the two tests after it).

**Still open, and why no reader can fix it.** If the failed attempt's task has no moved file at all, because its retry had no rows or they were deleted, the listing equals that of any running job with
one slow task. Reading it gives half of such a job, and refusing it fails queries during ordinary writes. Deleting `_temporary` shows the job
(`test_stale_file_of_a_task_without_output_does_not_hide_a_spark_job`, an expected failure).
