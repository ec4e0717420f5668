# Finishing long queries while nodes keep dying

## Problem

With one of 20 nodes dying every two seconds, 1.4% of the queries that lost a driver failed
(`fault-check.md`), and 2.9% once snapshot expiry no longer ended the longest ones first. There were
two causes: the cap on dead drivers, and work that was thrown away again and again.

## The cap

Four dead drivers failed a query. A query that crashes nodes and one that merely runs for 30 s in such
a cluster looked the same, because a driver also ran tasks and died with them.

| Option | Verdict |
|---|---|
| Only raise the cap | A query that crashes every worker would then restart the cluster more often |
| Count only deaths without progress | A bad query can finish a few more tasks under each driver, and a good one none |
| Compare with the death rate of other nodes | A query that crashes every worker raises that rate itself |
| After two deaths, keep the query's tasks off its driver | Chosen. That driver survives to count the workers that die, and its own death says little |

The cost: a query that crashes only its drivers, in the scheduler or while saving, now takes six nodes
instead of four. One that crashes every worker is stopped in its third round instead of its fourth,
unless the driver is left alone and has to run it. The limit for one task went from three nodes to four,
since a batch and its copy can die in one power loss.

## Discarded work

A window is nondeterministic, because ties may break differently, so its attempts' IDs entered its
consumers' fingerprints. Recomputing one lost task discarded every later stage. In one profile, a
16-task stage had won 132 batches, and after 75 s the query had never passed stage 12 of 17.

| Option | Verdict |
|---|---|
| Break ties by all other columns | Every window would pay for a wider sort, and it does nothing for other operators |
| Copy outputs to the store after some losses | Not built. It is the only remedy for `random()` and float sums |
| A digest of each output's rows | Chosen. Most reruns give the same rows. A sum of row hashes does not depend on order or batching |

The digest alone was not enough on paper. Hot keys are chosen on the driver from a sample that really
does differ between runs, so every takeover chose again and restarted all that followed. Keeping
consumers on hold until the new choice is known would need a third state for stages, and would fail
whenever a key is hot. Checkpoints now hold that small output instead.

The bucket hash could not serve as it is: it equates `-0.0` with `0.0` and ignores some nested types.
Such outputs have no digest, and count as different.

With digests, the median of the six-shuffle query under faults fell from 35 s to 14 s (2.9 s at best).
Most of the rest was fetches that waited 4 s for a paused holder. A shorter transport timeout would
discard large outputs whenever a link is saturated. The driver instead pings the holders that a
consumer waits for, and gives one up when waiting has cost as much as recomputing would. In one
ten-minute run each, that query's median, 90th percentile and maximum went from 13, 44 and 54 s to 12, 35
and 53 s, and all long queries together did not change: the gain is within the noise. Fetches from a
holder that the driver can reach and the consumer cannot still wait 4 s.

## Replaced drivers

A replaced driver used to continue until some manifest existed, and the takeover timeout ran from its
last write. So a driver that resumed after a pause moved the deadline: one query had three live drivers
and an outcome after 133 s. Snapshot expiry had hidden this by failing long queries early. Stopping
every replaced driver would let one cut-off standby fail any long query. So only a driver with evidence
against itself stops: it handed off, was paused, or lost half of its workers.

## Who counts as lost

The successor used to decide, from the reason for its takeover. That was wrong in both directions: a
driver that was cut off from the store looked slow and handed off, so no timeout started, and a pause
of 2 s failed a long query. At that moment neither can be told from its opposite. Now every replaced
driver counts as lost until it writes a release, which needs both a running process and the store.

Two deaths cannot be blamed on a query by counting, since a fault test kills two of its drivers on
purpose. So a node names a query in the ledger when it stops it for its memory, and only deaths with
such a marker count towards the limit of two. Other crashes keep the limits above.
