# The target run after admission by measured cost

## The question before the first set of machines

Admission by measured cost (`54bd82ca`) has run only on eight cores, where a zone has one or two nodes. Does it keep the target load on time in zones of eight nodes,
with slow nodes, and in an overload by panels that nothing was tuned to? The answer directs the work on admission and placement, so the run is early and short.
The smallest cluster that answers it is the target's own.

## The questions before the second set of machines

Does the 30-minute target run hold its bounds after the changes to evaluators, placement, admission and the catalog check, and where does the time go now? The changes to placement have only
simulated gains, and one machine has no zone of eight nodes. And how many queries does the cluster answer, against `1ef05d79`, in an overload whose wallboards and drill-downs are the held-out panels?
