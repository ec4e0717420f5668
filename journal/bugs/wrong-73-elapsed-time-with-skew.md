# WRONG-73: `elapsed_ms` included the difference between two clocks

**Found by** a tester (a model). With one node's wall clock 10 minutes slow, the query log had 600,281 ms for a query of 0.3 s after that node's crash,
and 608,186 ms for one of 8 s after its drain.

**Cause.** The first driver's wall time was subtracted from the store's time, or from the successor's wall time.

**Fix.** A row from a manifest uses the store's clock for both ends. A driver uses its wall clock only if that agrees with the store's within 2 s.

**Test.** `elapsed_time_ignores_the_first_drivers_wall_clock` in `shoal-monitor`, which failed without the fix.

**Rejected.** Always using the store's clock: S3's times have whole seconds, which would distort the latency of every dashboard query that is handed over.

**Cost.** None. `started_at` is still the first driver's wall time.
