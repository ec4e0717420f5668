# WRONG-74: a node with a fast clock logs its rows twice after a pause

**Found by** a tester (a model). A node whose clock was 10 minutes fast was paused for 200 s. The log then had 20 rows for its 10 queries.

**Cause.** The lookup of rows that the log may have took a record's age from the writer's wall clock, with a margin of 120 s.
So it skipped the file in which a peer had recovered them.

**Fix.** `estimate_first_write` also allows for a record's clock being 15 minutes ahead of the store's. The recovery of spools shares it.

**Test.** `lookup_covers_a_record_from_a_skewed_clock` failed before, and the tester's script passes.

**Cost.** A lookup reads the files of 17 minutes, not 2: about 34, not 4. It follows only a fault or a delayed write.
One that exceeds its timeout leaves the rows in a spool, as before.
