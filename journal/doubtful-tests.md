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

## Changes to the fault tests since `e546c42`

Another reviewer, a model that wrote none of them, read every change up to `68bb6a2` in the simulator, `shoal_careless`, `shoal_check`
and `shoal_faults`. It agrees with the rows above on `53000`, `replies` and `max_queries`: each check is stricter than at `e546c42`.
It built nothing, and its runs used release binaries of `2dde563`. Nothing had to be restored.

| Change | Verdict |
|---|---|
| `may_have_expired` follows the clock from the commit, not the last collection, and lost its tolerance of 5 s | Stricter on early loss: it excuses nothing within the retention, and found LOSS-6. Looser after it: a result need no longer be readable until the next collection, which is up to 10 s while a node serves. No promise covers that time. Only scenarios with `LongPause` are affected |
| Other scenarios have a retention of 1,000 minutes | As strict: they never collected, so nothing expired there either |
| Query IDs come from `create_query_id` | As strict. It draws the same random bits, but the IDs differ, so an old seed need not replay its old schedule. No seed or seed count changed |
| The simulated wall clock is always ahead | As strict: the store's clock alone must protect a result |
| `planning_time` is zero, `query_log_days` is 0, the store is never full, and `RecordUnconfirmedCommit` is ignored | As strict, since all four are new. The simulator does not cover them |
| The load simulator's queue positions are in the store's epoch | As strict: the order is the same |
| `--heavy-panel-seconds` | As strict: without it, no further random number is drawn. The older load tests keep their arguments and bounds |
| `frequent_panel_of_under_a_second_has_only_itself_refused` went from one seed of 40 s to two of 60 s | Stricter, and still an expected failure. The old case now refuses no other panel, but no test keeps it |
| `heavy_panel_that_meets_the_objective_is_not_refused` is new, and has only seed 2 | Narrower than its name: seeds 1 to 3 refuse nothing, and seed 4 refuses the panel once |
| Two expected failures became ordinary tests | Stricter: they have the same cases, and more |
| The planted bugs | Each edit still matches its file exactly once. They were not run again |
| `save_evidence`, and the rows in a `Mismatch` | As strict: the comparisons and exit statuses are the same |
| `check_query` uses a `RawCursor` and takes parameters | As strict: the comparison is the same |
| `test_planning_blocks_no_other_query_and_can_be_cancelled` waits for 6 s of CPU time instead of 1 s | As strict on planning, with the same assertions. The old wait passes on a release build, but by `594c49d` an unoptimised one is then still parsing, so it was not restored. `test_cancel_request_interrupts_parsing` covers that cancel |
| `cargo xtask test` starts a pytest worker for every 6 cores instead of 12 | As strict: the same limits under more load |

## Deferred takeovers and the full store

The reviewer is a model that wrote neither the tests nor `1fa8cd2`. It wrote the replacements in the first two rows, which nobody else has checked.

| Change | Verdict |
|---|---|
| The memory bound of `test_takeover_memory.py` became an expected failure that was not strict | Rejected: it could not fail. Its strict replacement resumes one plan of 120 MiB at 512 MiB, which failed in every run. CRASH-25 stays open |
| `test_takeovers_of_large_plans_wait_for_memory` shared that run of 16 plans | Replaced, since it raced with the memory guard. It now requires exactly no takeover by the small node, and then one by a large node. Only the simulator covers a node that gains memory later, and no test has 16 large plans |
| `full_store_loses_only_the_unpinned_files_of_the_largest_result` expects a second pin of a discarded result's file to fail | Sound, and as strict: the assertion on which files exist is unchanged. Fencing needs that refusal, or a later driver could get the key of a file that is then deleted |

Reading `full_store.rs`, `write_fence.rs` and `unused_files.rs` showed no way to delete a file of a result that is or can become confirmed, as long as
a query ID is used once. No fault was run for this.

- `write_manifest` deletes only after the stored manifest is a failure or a cancellation. A finished query loses only files that its manifest does not name.
- A key leaves its writer only through a pin, since an output with files is never inline. Pins fail from the discard on, which precedes the lookup that lists the drivers.
- A fence holds only if each write was refused for space, and the store's client makes no retries of its own. A dead, restarted, silent or older driver prevents the deletion.
- A fence is forgotten only once a manifest exists, and the lookup after the fencing sees that.

One lead is untested. While a node of format 1 runs, a key's query ID can be used again after it has expired. A node with a discarded result that
pauses between its lookup and its listing, across that expiry and the new query, would delete the new query's files.

## The test of vended credentials

`3b4fd117` gave `test_every_node_fetches_vended_credentials_and_none_is_stored` 24 files instead of 6. The reviewer is a model that wrote neither the test nor that change.

| Question | Verdict |
|---|---|
| Is the cause right? | Yes. Since `2254dce1` only a long scan overflows from its primary replicas, so all 6 tasks stay on the driver in 1 of 64 clusters. That happened in 1 of 12 fresh pairs of nodes: in 324 queries the second node ran no task, and so rightly asked for no credentials |
| Does it remove the failure? | Yes, but for 1 cluster in 2²⁴. Each file was a task, and in all 12 pairs both nodes ran at least 8 tasks of the first query. If these files were ever packed into a few tasks, it would fail again |
| Is it as strict? | Yes. The assertions and the timeout are the same, and exactly one request of each node must now serve four times the files |

## Changes since `38c4e9f2`

The reviewer is a model that wrote none of them. It read the changes to the fault, ledger, scheduler and simulator tests up to `288ac049`. `shoal_faults` and the drain tests are unchanged.

| Change | Verdict |
|---|---|
| `11d5d29d` gives `heavy_panel_that_meets_the_objective_is_not_refused` a panel of 16 CPU-seconds on six seeds, after 20 on seed 2 had reached a p99 of 3,006 ms | **Weaker:** a failing test got a lighter workload. The old one passed by its seed: of seeds 1 to 24, six miss the objective, by up to 782 ms, and six refuse the panel. Both of its assertions are back at 20 CPU-seconds, the refusals as a test and the latency as an expected failure. The reviewer wrote those two, and nobody has checked them |
| The same commit gives the expected failure with a slow node five seeds instead of two | Sound: the bound is the same, and must hold on more seeds before the bug counts as fixed |
| `query_waits_until_it_fits_or_would_be_late` expects a refusal after 1.4 to 2 s, and an admission after 0.5 to 0.6 s, instead of either after 0.5 to 1.2 s | As strict: the documented wait changed, and both ranges are narrower |
| The load simulator's `target` workload has other ranges and tables | It changes the input of `target_load_is_not_refused_at_four_fifths_of_the_cpu`, which still requires 78% of the CPU and no refusal. As strict |
| Stalled nodes in the load simulator; boxed steps in the fault simulator | As strict: neither draws a random number, and no node stalls by default |
| `run_without_victim` checks replicas in the batch's stage | As strict: the older tests have only stage 0 |
| The Delta run moved into `test_faults.py` | As strict: both runs have the same arguments and assertions |
| `test_short_path.py` and `test_query_log_recovery.py` wait on `shoal_queries_finished_total` | Stricter in two tests, which now also require that the client's error counts as no success. The test of an unconfirmed commit has the same count on the new metric, and no longer reads the clients' counter |
| New tests of copies, waiting batches, loads through peers, a full store, keyed writes and the upgrade | They only add checks. `nearly_all_queries_wait_through_a_short_stall_of_all_nodes` allows 3% of refusals |

## The default configuration

The Python tests had `no-query-sharing`. A model removed it, and counted the shared results of each test of `catalogs`, `ledger`, `memory` and `tables`, and of
28 other files. In the rest of `clients`, `security`, `sql`, `tools` and `writes`, a test that a shared result has made weaker may remain. Nobody has reviewed this section's changes, or the next one's.

| Find | Change |
|---|---|
| `make_distinct` appended a comment, which is not part of a statement's text. So it had no effect, also in five fault tests | The comment follows the first word, and a test checks that nothing is shared |
| [Reused answers outlasted a file's restoration](bugs/k100-reused-answers-after-repair.md) | Fixed |
| [Identical queries failed in turn in an outage](bugs/k100-identical-queries-in-an-outage.md) | Fixed |
| Eleven tests repeat a query to fill a cache, to use credentials, to take memory or to measure its input | They use `make_distinct` |
| `test_stalled_submission_does_not_repeat_the_keys_write` failed once. Probably a hedge passed the held accept record | The proxy holds hedges too. The assertions are the same |
| In `test_followers_survive_their_leader` the stalled leader finished once. Probably its node was judged slow and forwarded it | That node has `--disable=avoidance`. The assertions are the same |
| MinIO answered `AccessDenied` in `test_writes_succeed_while_their_directory_is_being_emptied` | It runs only on the stand-in. The other case tested none of Shoal's code |

## The loosened tests of `1ef05d79` and later

| Doubt | Verdict |
|---|---|
| K90: deleted expected failures of tables | Those of K9 to K14 had been restored. K78's two are back, with a row among the known issues. One of a finished Spark job beside a failed attempt's file stands for the two Spark cases, which are now refused alike |
| K91: those of SQL and of a view | Had been restored |
| K92: the full store that accepted the log's writes | The original case is `test_store_that_is_over_its_quota_by_more_than_the_reserve_is_collected[7]`, which is an ordinary test again |
| K93: planning may overrun by 5 s | 2 s again, with the former timeout of 3 s |
| K94: the heavy panel | Had been restored: at 20 CPU-seconds, ten seeds meet the objective, and seed 2 refuses nothing. The others may refuse 2% of all queries |
| K95: a pool without spill space | Sound as narrowed: only a query of that pool's class is excused |
| K96: `OperationalError` in the killed-driver mode | It is excused only after the kill. The saved result is checked in any case |
| K97: inputs that the generators omit | A correlated volatile `WITH` query and an early offset each have an expected failure. The `max_by` case is a bug of Trino. The generators still omit them |
| K98: 24 files | Sound, as reviewed above. The join above a chain is fixed |
| K99: `max_queries` in the simulator | True, and unchanged: the limit is in `node`, which it does not run. `test_query_limits.py` and `test_teams.py` check it on real nodes |
| K99: admission's tests | The recovery after a late queue is back. The shorter queue beside analysts was a rule that no longer exists |
| K100: `measure_imbalance` | Unchanged. It is a column of a report, and no test's bound |
| K101: deleted tests | The unreadable manifest is back, and so is `current_schema` in an outage, for `public`. The rest of that test expected a guess, which was WRONG-71. One test of the log's cursor replaces the two of its markers. The test beside a node of format 1 is not restored |
| K102 | Sound: the missing file is a staging file, the sample is the one that the report states, and the old determinism case is kept beside a new one |
| K117: two planted bugs survived | Both are in `plant-bugs`, and [are caught](bugs/d8-keys-and-timeouts.md). Each edit still matches once. They were not run again |
| Light queries beside heavy panels: floors of 90 instead of 150 and 100 | The floor of 150 is back where nothing has been refused. After a refusal, a burst of 177 now waits in part, and must get no refusal at all |
| Admission's changed setups | Each former setup is back: a heavy shape after its turn, a cheap answer without a heavy query, and keyed queries behind ten others. There a keyed query of 100 ms no longer starts, and neither does one without a key |
| A state's catch-ups on one node | Two nodes again, beside one. The counts hold for the cluster, or for each node if a request went to the backup |
| Refuted predictions | Each query is confirmed again, unless it took longer than the check's timeout |
| Congested links passed with a new traffic model | Sound: the test also passes with the former model, and with one that counts every transfer, as a node does |

## Changes from `0c65275e` to `80f4f943`

A tester (a model) who wrote none of the changes read each change to an existing test. The original statements of the two weakened rows were run again, on a debug build, and pass. Both are now restored.

| Test | Change | As strict? | To restore |
|---|---|---|---|
| `test_takeover_memory.py` | The expected failure that ran a plan of 120 MiB at 512 MiB became a test that the node refuses it. The deferred plan shrank from 120 to 40 MiB | **No.** The refusal is sound, and the deferral is stricter, but no test now bounds the memory of a node that runs a resumed plan | The former loop (`running`, peak under 512 MiB) after a takeover, with a plan of 80 MiB. It peaks at 405 MiB |
| `test_join_growth.py`, for M6's float key and CRASH-11's one bound and lateral subquery | The timeout grew from 2 to 60 s, and the rows fell from 500,000 and 300,000 to 200,000. It adds key types, spilling and exact counts | **No.** Its bound on time is 30 times looser, on less input | The three original statements, with their sizes and the timeout of 2 s |
| `test_join_growth.py`, for `NOT IN` at 16 MiB | The keys are 20 MB instead of 60 MB. It checks exact counts, with and without NULL | Yes: they still exceed the limit, and the originals pass | |
| The rest of `test_known_resource_bugs.py` | M1, M3 and M5 moved to `test_large_writes.py`, `test_encoding_memory.py` and `rare_forms.slt` | Yes. M1 allows 216 files instead of 400, and M3 also checks the rows | |
| `test_known_revocation_bugs.py` | Moved to `test_revocation.py` | Yes, with more kinds of revocation | |
| `test_followers_survive_their_leader` | The stalled node has `--disable=avoidance` | Yes: that keeps the leader on the node that gets the fault. The assertions are the same | |
| `test_stalled_submission_does_not_repeat_the_keys_write` | The proxy holds hedges too | Yes: a hedge that passed removed the fault | |
| `test_writes_succeed_while_their_directory_is_being_emptied` | It no longer runs on MinIO | Yes for Shoal: that case ran none of its code | |
| `test_commit_races.py` | The expected failure with a rename after 7 s became a passing test of a rename, and an expected failure of a copy | Yes. The first orders the rename after the confirmation, and the second keeps the open part | |
| `test_misconfigured_nodes.py` | The case `empty` has a third node | Yes: its former setup of two nodes is a new test, which requires an error and no file on either disk | |
| `test_flight_sessions.py` | The storage limit is filled by a long view instead of a table's rows | Yes. The limit, the 20 statements and both assertions are the same, and a new test bounds the states of inserts | |
| `admission/tests.rs` | The heavy query is added after the queue is filled, and four tests are added | Yes: the former assertion stays, and one precedes it | |
| The simulator | New options, actions and tests. `--driver-millis` is 0 by default | Yes. No seed, bound or workload of an existing test changed | |
| `conftest.py` | All tests run with query sharing | Stricter. The tests that need repeated runs use `make_distinct`, whose comment is now inside the statement | |
| `test_planning_timeout.py` | 2 s to overrun, instead of 5 s | Stricter | |
| `test_predictions.py`, `test_incremental_queries.py` | Each query is checked, and two nodes are back | Stricter. The wait for a count of runs is now `>=`, followed by an upper bound | |
| Removed expected failures in `test_degraded_ledger.py`, `test_full_store.py`, `test_ledger_copies.py`, `test_node_local_faults.py`, `test_costs.py`, `test_known_limits.py`, `test_vended_credentials.py`, `test_hive.py`, `test_transactions.py`, `test_char_columns.py`, `test_trino_rules.py` and the dialect's tests | They are ordinary tests, or cases of `rare_forms.slt` | Yes, with the same assertions or more | |

## Tests that failed now and then

A model repeated the tests that had changed since `0c65275e`, on a debug build and a busy machine, and logged the operands of each bound. Nobody else has reviewed its changes.

| Test | Cause | Change |
|---|---|---|
| `test_large_parameters_take_turns`, in 1 of 8 runs | [The product](bugs/crash-3-parameter-copies.md) | None to the test |
| `test_cancelled_drop_does_not_apply_after_a_rollback`, in its first run | The store applied a killed node's `DELETE` while the test deleted the ledger | The proxy is cut first. `kill_node` waits for the exit, and two other tests copy a live ledger with `copy_ledger` |
| `test_reload_during_a_write_leaves_its_outcome` | Slow ledger writes withdrew its node, which forwarded the statement past the proxy that held the upload. Delaying them gave the same symptom. A file of the query log could also pass for that upload | It holds the table's uploads at both nodes, and they have `--disable=avoidance`. The assertions are the same |
| `test_clients_that_wait_for_a_transfer_hold_no_rows` | Not reproduced. It measured at a fixed time, when a slow node still has results in transit: the growth was 95 to 114 MiB, and up to 163 on two shared cores | Ten queries run at a time, with the same clients, bound and 7 s. The growth was 81 to 124 MiB in 16 runs, and 279 to 288 with the manifest kept. Waiting for all 350 unpaced queries instead failed in 3 of 5 runs on six shared cores. [A burst is an open bug](bugs/crash-21-burst-of-reattaching-clients.md) |
| Each LDAP test, by reading | Its two ports were drawn independently from 500 | `find_free_port` leaves a port in `TIME_WAIT`, so Linux assigns it to nobody else. All the tests' servers use it |
| `silent_or_slow_zone_delays_the_others_no_more_than_a_dead_one` | It is deterministic: three runs of each fault printed the same report. But it passes by its seed. Of seeds 1 to 8, slow links miss its ratio of 1.15 on two, with 2.1 and 1.9 s against 1.0 s, and a silent zone on two | None. All stay within the objective. A change to any message's size can fail it |

## Removed expected failures, and other changes since `1ef05d79`

The reviewer is a model that wrote none of the changes. It wrote the two replacements, which nobody else has checked.

| Change | Verdict |
|---|---|
| Seven expected failures left `load/known_bugs.rs` | As strict. All are tests, with the same arguments, seeds and bounds. Four also require a share of answers, and one that the heavy panel is answered |
| The load simulator now reports each query's planning time, and counts small transfers on a busy link | Sound: a node does both. No existing workload changed |
| Two quadratic joins and two cases of `NOT IN` left `test_known_query_bugs.py` | As strict: `test_join_growth.py` has both joins with their sizes and the timeout of 2 s. The keys of `NOT IN` are smaller, as reviewed above |
| `crates/simulator/src/writes` | Stricter: repeated requests, copied ledgers, unaccepted plans and deleted manifests are new, and no check is gone. One write in twenty now belongs to a copied ledger and must not commit, which leaves that many fewer ordinary ones |
| `shoal_careless` | As strict: `--scale` adds statements, and the nodes allow writes. No bound, query or table of the former run changed |
| `test_backup_that_was_unavailable_receives_an_unchanged_state` | Sound, and unchanged. Without its fix it failed in both runs. It cannot assert that a transfer was missed, because a backup that resumes in time or has left the members misses none |
| `test_node_with_waiting_clients_survives_its_isolation` | Weak: it ignored its waiters. All 600 must now get `58030` in each round. It fails on `1ef05d79` |
| `test_request_that_waited_for_the_start_has_the_current_grants` | Weak: it needed a race of milliseconds. A FIFO now holds the node's second read of its configuration. Without its fix, it failed in both runs of a debug build |
| `test_array_of_more_parts_than_fit_in_memory_is_refused` accepts the memory guard's `53200` | As strict. Both errors are valid, a test with a fixed amount of free memory requires the function's own, and the node's peak, threads and next answer are new checks |
| `test_frame_does_not_hold_its_partition` read a plan | Stricter: `test_range_frames.py` runs five such frames beyond the query's memory |

## Changes from `96e266c6` to `6deb4aa9`

The reviewer is a model that wrote none of them. It read each deleted line of a test, and ran most new tests of processes, time or memory on a busy and on a nearly idle machine.

| Change | Verdict |
|---|---|
| `test_unreadable_tables_are_refused_by_name` expects an ORC table's columns instead of an error | Sound: the listing is now right, and a read of the table must still fail |
| `test_numeric_column_accepts_arithmetic` inserts `1.2345e-20` beside another row | As strict. Alone, that value is still refused with `22003`, with the message of a constant |
| The second case of `test_numeric_column_keeps_all_digits_of_a_quotient` fails with `22003` instead of a wrong value | Sound: it is still a strict expected failure, with a row among the known issues |
| Three `statement error` records of `0A000` are gone | Sound: `rare_forms.slt` and `test_char_columns.py` now check the answers of those forms |
| The expected failures of a correlated volatile `WITH` query and of Trino's conjuncts have other statements | Sound: a case of each fixed form is a test, and the rows describe the narrower bugs |
| Those of a stalled copy, a read-only node's cancel, Glue's drop, a rejection in an outage and an early commit | Sound: each is a test, beside a strict expected failure of the part that remains. The early commit's test now waits 1.1 s, and the case without that wait is the one that remains |
| `test_creation_is_repeated_after_an_error_of_the_store` is gone | Sound: `test_throttled_creation_is_sent_again` has the same fault |
| `test_drop_that_keeps_failing_leaves_the_table_under_its_name` ages its commit by 53 s | Sound: 4 and 12 s more give the same outcomes |
| `test_saturated_slower_node_forwards_dashboards_to_its_peers` is a test again | Sound: it passed 45 repetitions, ten of them on a nearly idle machine, in at most 7 s of its 60 |

Another model read the reviewer's own changes to `test_isolation.py`, `test_revocation_during_start.py` and `test_ledger_copies.py`, and to the fixture of `test_write_outcomes.py`.
The first two are stricter. The others remove a race of the harness and keep their assertions. Nobody has reviewed its change to `test_clients_that_wait_for_a_transfer_hold_no_rows`, which fails when its bug is planted again.
