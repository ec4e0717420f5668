# PROM-12: `statement_timeout` restarts after planning, and `--result-limit` misses the driver's files

**Found by** two testers (models).

**Causes.** The first driver started its deadline with an age of zero. Only attempts charged the files that they wrote.

**Fix.** A submission carries its planning time. The driver charges the rows that it saves, with its node's own files, by the
function that attempts use.

**Tests.** `test_statement_timeout_includes_planning` and `test_result_limit_counts_the_files_that_the_driver_writes`.

**Cost.** Results that passed the limit unnoticed now fail with `54000`.
