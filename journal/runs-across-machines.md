# Measuring 400 nodes and 1.5 million files

## Problem

The target run needs 50 machines, a table that no disk here holds, a store that 400 cold nodes do
not overload, and 36,000 answers checked, each of which aggregates half a billion rows or more.

## Choices

**No machine takes commands.** Victims are a function of the seed, so each machine computes the whole
fault schedule and applies its share. Only addresses, a start time and measurements are exchanged,
through the stand-in. A fixed start time on the command line was rejected: it has to be guessed, and
every spare minute costs 400 core-minutes.

**Replicas generate their data.** A read-through cache would have sent 50 copies of the data through
one machine. Data files are named by a hash of their content, so each machine generates the same ones
from the seed in seconds, and a replica needs one rule: serve what exists, forward the rest. In the
400-node rehearsal the one authority used 0.7 cores and the 50 replicas 2.0 together.

**Aliases stay within a partition,** so their rows agree with their partition values and statistics.
Analysts read old partitions with small objects: a window function over the dashboards' half billion
rows, 30% of them under one key, is not a job for one-core nodes.

**The checker weights rows.** Running DuckDB on every copy would take as long as the cluster did.
Dashboards are rewritten, on DuckDB's syntax tree, to multiply by the number of aliases, which takes
75 ms a query for 2 million distinct rows. Giving the workload a second, weighted SQL text for each
template was rejected: the check would then no longer read the SQL that the engine was sent.

**Slow links are relays.** The kernel here has no `netem`. A relay before the peer port delays the
connections that peers open to a node, not those that it opens, so that fault is asymmetric.

## What failed

**A cold start at full load.** 48 one-core nodes, 2,250 files of 200,000 rows a query and 240
queries a minute from the first second: 239 dashboards were admitted before any had finished, the
caches thrashed, nodes judged their links slow and handed queries on (1,070 takeovers), and after four
minutes 10 dashboards had been answered. The scheduler's admission and link verdicts were changed
afterwards. Runs now ramp up, and a cold start at full load was not repeated at this size.

**1,000 nodes starting at once.** The first guess was gossip, since every node announces itself to
every other. But a machine had sent fewer than 100,000 datagrams in all. The cause was the ledger:
each node listed all registrations at 0, 0.5, 2.5 and 10 s, and hedged every listing after about
300 ms, so the slower the store became, the more it was asked for. It was unreachable for 35 s, and
the nodes would have repeated that, in step, every minute. The interval now grows with the member
count and has jitter, and this listing is hedged only after 4 s.

**1,000 nodes following commits.** The next run formed and served, but latency rose to seconds every
30 s, and twice the store's one authority stopped answering; the second time, the run ended. The
period was that of compaction. A compaction is a second commit right after another, and a poller that
found itself two versions behind made a full lookup: two rounds of four requests, each sent twice
(`catalog-check.md`), at every node, for three tables. Every node also fetched every metadata file and
manifest list through the authority's network tunnel, a single thread, which reached 95% of a core.
Hedges and retries then kept it saturated. The poller now reads successive versions with one request
each, and replicas keep immutable metadata. The two changes were not measured apart. Nodes still do
not reduce their duplicates and polls when the store is slow.

**The ratio of 1.5.** A rehearsal with one minute of health and 70 s of faults gave 1.35, which
suggested that the full run would pass. It gave 1.85: ten minutes contain 14 moves of the slow set
and 10 kills, and the worst of 541 windows decides. A run with 400,000 rows a task, which would have
met the 2 ms that a task should take, was prepared and not made: the budget allowed one attempt.

## The run after the change of admission

**Question.** Does the brief's run on 400 nodes keep p99 under 3 s in every window with admission by measured cost, and if not, is the engine or the hypervisor the cause? One machine cannot answer that:
the delays of the last run were in the catalog's lookups and in the claims of tasks among 400 peers. The smallest cluster has 59 machines of 8 cores. Two of them rehearse first.

**Answer.** [Not quite](../docs/measurements/scale.md). The healthy minutes that took over 4 s did not recur, and the answers' p99 stayed under 2.8 s in every window. But a window allows 19 misses, and two Poisson bursts
got 18 and 20 refusals: 128 and 144 queries arrived in 2 s, against a mean of 64, at a mean CPU use of 62% with 20 nodes slowed. The hypervisor took 2.5% on average, and over 10% of three machines.
A query took 7.4 CPU-seconds, against 5.6 in the [earlier run](earlier-scale.md#the-target-run-at-b30e00e9). The machines differed, so that is no comparison of the commits. Nothing was changed in response.
The rehearsal on 7 nodes showed only that the harness works: their memory cannot hold the columns, and they answered 2 of 50 queries.
