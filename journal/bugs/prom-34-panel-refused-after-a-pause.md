# PROM-34: after one pause, a healthy panel is refused for minutes

**Found by** a tester (a model), in the fix of PROM-1 for late heavy panels. No release has it. The store paused for 4 s during three
queries of a 0.7 s panel. An idle cluster then refused that panel for 167 s.

**Cause.** Any lateness was blamed on the shape, each late query added 250 arrivals to the refusal, and nothing bounded it in time.

**Fix.** A query counts as late only if it took 1.5 times as long as the slowest light query beside it, and as the longest period in which no query ended. At most two late queries are counted, for 60 s at most.

**What failed.** Comparing only with light queries passed its unit test but not the tester's script: while the store pauses, new queries wait in planning.

**Test.** `panel_is_not_refused_after_a_pause` fails without the comparison. [A later admission](l1-refusals-after-a-pause.md) replaced the comparison, and keeps the test.

**Cost.** Below about 200 dashboard queries a minute, the late queries of a heavy panel can exceed 1% again.
