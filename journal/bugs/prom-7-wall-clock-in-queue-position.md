# PROM-7: one node's slow clock lets a heavy panel stall all dashboards

**Found by** a tester (a model): with a clock 10 minutes behind, light dashboards at other nodes took 16 s.

**Cause.** A query's position in every node's queue was the wall time of the node that accepted it.

**Fix.** The position is clamped to within 2 s of the accept time by the store's clock. That clock alone would not do: S3 reports
whole seconds, so healthy nodes would differ by up to a second. The load simulator's positions are now in the store's epoch too.

**Test.** `wrong_wall_clock_moves_a_query_by_seconds_at_most`.

**Cost.** None with right clocks. A wrong one still gains a lead of 2 s, which is half a second of service.
