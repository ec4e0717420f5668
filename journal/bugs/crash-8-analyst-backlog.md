# CRASH-8: one analyst's backlog freezes a node and locks out the others

**Found by** a tester (a model), who submitted 2,000 long queries with small inputs.

**Causes.** Admission estimates by input, so one user could fill all 2,048 entries. Each new query started beside the slices that
overran, until so many threads ran that every slice overran. The control thread waited for the pool's lock meanwhile.

**Fix.** An analyst holds at most a quarter of the entries that others have left. No analyst's job starts beside 32 overruns. The
control thread skips a sample when the lock is taken.

**Test.** `analysts_whose_queries_seem_free_leave_room_for_others`. The two changes to the pool are shown only by the tester's script.

**Cost.** One user name gets `53000` from 512 unfinished analyst queries in a group.
