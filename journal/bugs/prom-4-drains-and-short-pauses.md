# PROM-4: a drain or a short pause fails long queries

**Found by** three testers (models). Long queries failed with `57P02` after a SIGTERM during planning or without a peer, after a
pause of 4 s, and after a drain that followed a needless takeover. The shipped HAProxy configuration cut draining sessions at 14 s.

**Causes and fixes.**

- A drain asked for a hand-off once. It now asks after every checkpoint, and releases what it still drives when it exits.
- A pause during a checkpoint did not advance the next one, so the release was late. The next one now follows at once.
- A release counted only within 5 s of the replacement, even from a driver that had worked without a gap. Such a driver now
  writes a release with a body, which counts at any time. Earlier versions ignore the body. Comparing the release with the driver's
  last checkpoint was rejected: a write that is in flight during a long pause would hide that pause.
- The listeners closed at 11 s, which a balancer takes for death. They now stay open while a connection from before the
  drain's second 2 remains. Answering only probes after 11 s was rejected, because direct clients would get a new error in place
  of a refused connection.

**Tests.** The drain tests of `test_hand_offs.py`, and `driver_that_was_paused_during_a_checkpoint_looks_for_a_successor_at_once`.

**Cost.** A node that serves a long session accepts connections for the whole drain.
