# PROM-33: after most nodes die, a query has no outcome for over 60 s

**Found by** a tester (a model), who killed 127 of 128 nodes. With no client waiting, two queries stayed `running` for 64 and 111 s.

**Cause.** Each node sweeps the ledger once in 2 s times the number of members, and relies on the others' sweeps. A lone survivor's gossip
removes only one dead member a second.

**Fix.** Each departure halves the number of members on which a node relies, until its next sweep.

**Rejected.** A sweep at each departure, or a fixed upper bound on the interval, would cost 400 nodes tens of listings a second.

**Test.** `survivor_of_a_mass_failure_sweeps_before_gossip_has_removed_the_dead` failed without the fix.

**Cost.** More sweeps while members leave. By calculation, 400 nodes that lose one a minute sweep about four times as often, twice a second in all.
