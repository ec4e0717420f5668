# Review of the doubtful tests

A model that had written none of these tests reviewed each doubt that the earlier records raise.

| Doubt | Verdict | Change |
|---|---|---|
| `shoal_careless` took `53000` for a clear error, and its short test dropped every violation with that code | Loosened | A refused careless query is submitted again, and is a violation if it stays refused. An ordinary query that runs alone must be admitted at once. The short test drops nothing. Its objective is the bystanders' timeout of 30 s, because it runs unoptimised and checks no timings |
| The conformance tool's `numeric` tolerance became 1e-14, and a timeout counted as a refusal | Loosened | 1e-15 again, and a timeout fails the run. A replay showed what each had hidden. Two deviations have more digits than PostgreSQL's 15, and must now round to exactly those. A lateral join of 100 million rows under `LIMIT 1` timed out, and has since been fixed |
| Its "equivalent" results | Sound: `test_conformance.py` shows that only what differs between PostgreSQL's own runs is excused | |
| A covariance of exactly zero was removed | Only the sign of its rounding error varied, but the case was lost | The data is back, compared without the sign |
| A window over a descending subquery was removed | The order is unspecified, but the plan was lost | It is back, and checks that each partition sees one order |
| The generator avoids grouping sets of `k` and `k % 4`, and `EXCLUDE TIES` in two frames | Sound, as PostgreSQL is no reference there, but nothing else covered them | Fixed records in `plan_properties.slt` and `extensions/excluded_ties.slt` |
| Generated queries are skipped when large, refused by PostgreSQL or slow there | Sound: there is no reference, and the summary counts them. Query 44550 is slow under a test switch, and was not run again | |
| `replies` excused any fault of the node | Loosened | A full disk or a corrupt cache excuses nothing, with a test |
| `replies` blames the replacement node, and allows `57014` and `58P01` at a new submission | Sound: the limit is unchanged, and each error needs its recorded cause | |
| An HTTP reply that was not JSON ended a run | The cause stays unproven. Such a reply is now recorded with its text, as a violation | |
| `test_alerts.py` polled until the counts matched | Loosened: a late duplicate passed | It compares two replication intervals later |
| The executor's harness waits for memory, and the injector skips evicted files | Sound: a leak still fails, and a deleted file cannot be corrupted | |
| The simulator accepted any refusal in a scenario with a limit | Loosened | The refusal must name `max_queries`, and that many queries must have been submitted. It cannot know which of them a node still counts |
| The simulator's planted bugs were not run | All seven are caught, by seed 2,573. Two only trip an assertion of the scheduler, so they do not exercise the check of rows | |
| The repaired rolling-restart test | Sound: every client starts at the first drained node, and any error fails it, except `57P01` for a client without a validation query. It checks row counts, not values | |
| Three unreviewed fixes (`0307643`, `d378f28`, `176c0b8`) | Read, and no fault found. Each came with a test | |
| Avoidance or admission is off in tests of other subjects | Sound: both depend on the machine's load. What the switch once hid, a forwarded query that ran twice, is PROM-6 | |
| The soak's two violations | The explanation fits: both caches stopped at their limit. Memory was level only for the last 20 minutes, so a slow leak is not excluded | |
| Fault runs that were short, or refused nothing | True: there `admission` checked nothing, and the four `durability` violations of an interrupted run cannot be checked any more | |
| Benchmarks check a sample | True, and each report says so. A failed check now keeps its evidence | |
| Tests are skipped without a program or a kernel feature | `cargo xtask setup` installs the programs, and warns if it cannot | |
| References that are DataFusion or the manual | True. They show consistency; `shoal_verify` compares with PostgreSQL | |
