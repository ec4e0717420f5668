# PROM-76: a step of the wall clock was added to `elapsed_ms`

**Found by** a tester (a model): a query of 5 s was logged with 605 s.

**Cause.** The accepting node always preferred its wall clock to the store's.

**Fix.** It does so only if its monotonic clock agrees.

**Test.** `elapsed_time_ignores_a_step_of_either_clock_at_the_accepting_node`.
