# Row filters, masks and single sign-on

A customer portal could not be limited to its own shipper, and every password lived in a file on every node.

## Where a policy applies

The binder replaces the table with `SELECT *, <masks> FROM (SELECT * FROM t WHERE <filters> OFFSET 0) t`. Every cache is keyed by the bound plan or lies below
the scan, so none needed a change: an attribute is a literal in that plan, and a slot of its template.

| Option for the query's own conditions | Result |
|---|---|
| Merge them with the filter | `code::int = 3` fails on a hidden row, and its error quotes the value |
| Keep all above `OFFSET 0`, as the first hook did | Safe, but a tenant's date range prunes nothing |
| Move those that cannot fail | Chosen. The list of such operators existed for other rewrites |

The masks are above the barrier. Below it, an infallible condition on a masked column would have carried the mask's own expression, which may fail, to the hidden rows.

Other traps: a policy that reads the session's zone could be shifted by its user; catalogs that ignore case give a table several names; a directory of a table's
files can be a table; and a view inside a policy would be read without its own tables' policies, so a policy on a view is refused.

Plans, profiles and `system.queries` have row counts and sizes throughout. Refusing them to users with a policy is simpler to trust than redacting each field.

## A token's user

All of the engine passes a user as a name, and any node derives the grants from it. Passing an identity beside the name would have changed forwarding, ownership,
the `nextUri` and the query log. So the name holds the subject, the groups and the attributes. The cost is a long `current_user`.
An impersonation is the name `<impersonator>::<user>` for the same reason, and every use of it checks the grant again.

PostgreSQL's server must choose between SCRAM and a cleartext password before the client speaks. Choosing by whether the name is configured would reveal the
names, so tokens use the one name `oidc`.

With `[ldap]` every user is asked for a cleartext password, for the same reason. The role of an impersonation is a start-up option and not `SET ROLE`,
which a viewer who may type SQL could undo. The web UI's cookie holds a signed name and not the ID token, which can exceed a cookie's 4 KiB.

## A policy that names no table

A misspelt name left the intended table unfiltered.

| Option | Result |
|---|---|
| Check at start-up and reload | Misses a rename, and a node could not start while the catalog is down |
| Check at every query, or after a timeout | A request for each policy and query, or a window in which a renamed table is open |
| Let no wildcard grant cover a table without a policy | Needs no request, but breaks `freight.*` with dimension tables |
| Check at the first read of each pair of a name and a UUID | Chosen. A renamed table is a new pair, so there is no window and no later request |

That left the swap, where another table takes the name, and a second catalog over the same tables. So the ledger records each UUID that a policy has applied to.

## The review

A model that had not written the policies tried about 90 statements and requests as a restricted user, and wrote a generator of expressions that fail on hidden
rows. The earlier generator had produced no error in 3,000 queries, so it had compared none. The barrier held. These did not:

| Finding | Fix |
|---|---|
| With `write_tables`, a user inserted a row into the table that their filter reads, and saw another tenant | Such a write is denied |
| `code::int` in a filter or a mask quoted a hidden value in its error | It is NULL. Catching every error of a filter would stop monotonic functions from pruning, so only parsing is caught there |
| The error of `limits.scan_size` had the size after pruning, by hidden rows' bounds | It has no size. Whether it occurs still depends on them |
| `/metrics` needs no credentials, and counted the rows that a condition matched | Those counters need a user without a policy |

One wrong guess: 34 of 3,000 queries failed for the tenant and not on the reference table. Its files had only failing values, so their bounds pruned them. Each error was of a visible row.

## The second review

Another model, which had written none of this code, ran statements as restricted users. It compared 1,584 answers and errors with those on only the visible rows, and none differed.
They covered Iceberg, Delta and Parquet tables, repeated dashboard queries of alternating tenants, joins, top-N, lookups by key, and conditions that fail on hidden rows in both dialects.
Policies also held through views, time travel, temporary objects, `query_result`, impersonation and system tables, and in the raw bytes of Arrow, Parquet and CSV results.
After a policy change, saved results and temporary tables were denied; an open `WITH HOLD` cursor still returned its rows, as documented. The OIDC and LDAP code was read, not run.

It found these leaks, of which the next section closes all but the last:

| Leak | Precondition | What the user learns |
|---|---|---|
| A Delta table or a Parquet directory has no policy in a second catalog. Nor had a Delta table after a swap | A grant that covers the other name | Every row, unmasked |
| A masked column is renamed, and a new one takes its name | That schema change | Every value of the old column |
| `salary::numeric(6, 2) < 500`, `chr(salary::int) = 'e'` or `id IN (SELECT code::bigint …)` as a filter | The filter fails on a hidden row | The value, from the error. With `WHERE id = …`, also which row has it, unless the subquery fails |
| `WHERE salary > x` exceeds `limits.scan_size` only if a file's upper bound exceeds `x` | That limit, and enough data in the unpruned files | The exact bound, by binary search |
| The same condition adds 2 to `shoal_tasks_executed_total`, or 1 if all files are pruned | Anonymous access to `/metrics` of a quiet node | The same |
| The same condition took 10.3 and 11.0 ms, or 8.5 and 7.9 ms if pruned (medians of 25, 1.5 million rows, a busy machine) | None | The same, statistically |

The last three have one cause: the query's conditions prune by bounds that include hidden rows. Files partitioned by the filter's column would not have such bounds.
A masked column's bounds were not revealed by `limits.scan_size`.

## Closing those leaks

**Other names.** A Delta table's ID now counts as its UUID. A Parquet directory and a Hive table have none.

| Option for those | Result |
|---|---|
| Record the location, and deny any that overlaps | Misses a renamed directory, a link, another spelling of a URL, and a Hive partition that lies elsewhere |
| Record the files | A rename on S3 changes their times, and each new file needs a record |
| No wildcard grants them to a user with a policy | Chosen. It needs no request. Iceberg and Delta dimension tables still work with `freight.*` |

**Renamed columns.** The columns that have had a mask's name come from Iceberg's schemas and from the ledger, by field ID or Delta's physical name. The check is on
the version that is read, since time travel shows a masked column under an earlier name. Moving the mask to the old column was rejected: its expression names the new one.
Delta's log is not searched, so a column with a generated physical name that was replaced before any masked user's first read is not recognised.

**Errors.** The first fix caught only parsing, and only SQLSTATEs of class 22: `chr` and regular expressions escaped it.

| Option | Result |
|---|---|
| Withhold the message | Whether `WHERE salary > x` fails still tells whether a hidden row passed it |
| Any failure is NULL | `NOT EXISTS (… code::int …)` and `coalesce((SELECT …), tenant)` would then show rows |
| Refuse every policy that can fail | Excludes `date_trunc`, concatenation and most scalar subqueries |
| NULL where that only hides more, and refuse the rest | Chosen, as one pass over the policy's bound plan. A policy that cannot fail is unchanged |

Pruning looks inside the call that catches errors, which removes the earlier reason to leave other conditions uncaught. An invalid attribute is still an error, which
the planner raises whatever the rows; the first version hid it, and a test of tokens noticed.

Catching has a cost, whose cause was not profiled; the kernel decodes its body for each batch. These are CPU ms of a grouped sum over 4 million rows, in three rounds of
40 alternating queries on a busy machine. The builds differ in other changes too.

| Filter | `38c4e9f2` | `27fcca9c` |
|---|---|---|
| `tenant = 3` | 7.2, 7.5, 7.0 | 7.5, 7.8, 7.3 |
| `tenant IN (SELECT …)` | 7.1, 7.0, 7.8 | 7.2, 7.3, 8.2 |
| `tenant = (SELECT …)` | 8.7, 7.4, 7.2 | 9.4, 7.9, 7.9 |
| `tenant = 3 AND at::date >= …` | 7.9, 7.1, 5.5 | 8.0, 7.2, 5.7 |
| `tenant % 10 = 3` | 10.0, 10.5, 10.8 | 13.8, 13.9, 14.2 |

**`limits.scan_size`.**

| Option | Result |
|---|---|
| Prune only by the policy's filter | A portal's date ranges would scan the whole table |
| Count the files that the filter alone leaves | The limit then refuses all of a tenant's queries or none, and still tells the number of hidden rows |
| Count visible rows while scanning | Caches skip the scan, so the outcome would vary |
| Do not count such tables | Chosen. No outcome depends on a hidden row, but only `run_time` and `memory` bound those scans |

**Metrics.** The fault was a list of withheld names: tasks, leases, storage requests and CPU time all depend on pruning. It is now a list of public ones, so
a new metric is withheld. `system.nodes` had the CPU time too.

The duration remains, as in any engine that prunes by shared statistics.

## The third review

A model that had written none of this code ran statements as restricted users on `b30e00e9`. The reproductions of the five leaks no longer work, but three variants do.
The next section fixes each row of this table.

| Bug | Precondition | Effect |
|---|---|---|
| `(VALUES (0), (0)) g(i) JOIN t ON 1 / i = tenant WHERE salary > x` fails only if a file's upper bound exceeds `x` | A file with visible and hidden rows. It showed with 1,000 rows, and not with two | 31 queries gave the exact hidden maximum |
| A node keeps its first approval of a name and a UUID. After two swaps, the table has that name again | A wildcard grant, and a read at that node before the first swap | Every row, also those added while it had the policy. A new node denies it |
| In time travel a filter reads the column that had its name then. Only masked columns are tracked by ID | Another column has taken the name of the filter's | The rows that the earlier column assigns to the user |
| `tenant IN (SELECT code::int …)` is refused for a `bigint` column | None | No leak, but `38c4e9f2` accepted it. `code::bigint` works |

The first has the cause of the scan limit's leak, so the duration is not all that remains. An admin's `EXPLAIN` of the same query shows that the pruned table becomes the
build side, and an empty build side skips the other input. It did not show in a table partitioned by the filter's column, or for a masked column.
Closing each such outcome by itself will miss the next. Planning a policy's table from estimates that ignore the query's conditions might close the kind.

These held:

| Subject | Tried |
|---|---|
| Other names | Iceberg in a second catalog by a tag, a view, `COPY`, metadata tables and writes; Delta and Parquet there and through symbolic links |
| Masked columns | Renamed, exchanged, dropped and added again, with time travel, in Iceberg; the first two in Delta |
| Failing policies | 37 filters and 12 masks. None quoted a value or returned one in place of a failure. `code::int NOT IN (<no rows>)` and `> ALL` show the row on which the cast fails, as they would for any value |
| Pruning | 58 queries at four thresholds around a hidden maximum, with a filter, a filter and `limits.scan_size`, and a mask. Only the errors of joins differed |
| Statistics | `EXPLAIN`, profiles, all `system` tables, `/v1/overview` and `/v1/costs`, which the web UI reads, are denied. `/metrics`, `pg_class` and Trino's `stats` count no work. A user without a policy saw no SQL or table of another in the costs |
| Flight sessions | Another user's token, with four state counts and at a second node, reads and changes nothing. A temporary table is denied after a policy change |
| Shared state | 5,760 dashboard queries of three tenants and a user without a policy, under 24 policies, on two nodes between commits, with incremental runs forced. Each answer equalled its reference, apart from the refusal above. `now()` advances inside a caught expression |
| Users without a policy | 14 queries with `TRY`, failing casts and subqueries have the answers and errors of `38c4e9f2` |

Not tested: a browser, Hive tables, OIDC, LDAP, and whether a split's Bloom filter reveals that a hidden value exists, as no split was skipped in that attempt.

## Plans that ignore pruning

The planner reads a scan's splits in about 30 expressions, for sizes, bounds and counts. Any of them can change an error or the order of rows.

| Option | Result |
|---|---|
| Fix the choice of the build side | Leaves broadcasts, samples, join indexes and each later rule |
| Estimate from the files that the policy alone leaves | Lists all of a tenant's files for each query. An estimate still compares the user's constant with hidden bounds |
| Do not prune by the user's conditions | A portal's date range would scan the whole table |
| Split the plan with placeholders, and restore the pruned splits afterwards | Chosen. No rule can see the pruning, and the tasks are as few as before |

The placeholders and the statistics have only the table's row and file counts, rounded up to powers of two. A scan keeps one split if all are pruned,
since a stage without tasks evaluates no other input. A sample reads all splits, as a subset would be chosen among the survivors.
With a subquery in the filter, a count at run time could include hidden rows, so such plans follow their estimates.

Skipping that no filter repeats can spare a visible row its error. So such a scan has no top-N bound, no pruning for `min` and `max`, and no pruning by a join above an expression that can fail.
That is a precaution: the four queries that tried it by a join had equal outcomes before too.

`test_hidden_statistics.py` compares two tables that differ only in hidden values. On `b30e00e9`, 10 of its 48 cases differ, two of them by the order of rows; now none does.
Which tasks exist still depends on pruning, and with that their timing.

In a debug build on a busy machine, the portal's CPU with filters was 1.03 (cold), 1.03 and 1.17 times that with conditions, in rounds of about 125 queries. A timeout ended the fourth round.

**Approvals.** Reading the ledger for each query would cost a request for each policy and table. An approval now ends at the table's next commit, when the node itself records a table,
or after 5 s. What remains is a version that the node had shown before.

**Time travel.** Mapping the policy's names to the earlier columns by ID would fail for a column that did not exist. The version is denied instead, if the policy's text mentions
a column whose ID, or that of a nested field, differs from the current one.

**Casts around a subquery's column.** A projection passes NULL on if each expression folds to NULL when any one of its columns is NULL. That needs no list of casts and kernels.

## The fourth review

A model that had not written `5bc398cd` read it and ran statements on its debug build. It found no wrong answer, and one more leak.

| Subject | Tried | Differences |
|---|---|---|
| Answers from rounded statistics | `test_policy_plans.py`: counts, bounds, limits, self-joins with different pruning, scans with all files pruned and recursion, on Iceberg with equality deletes and a commit between runs. Four users, two nodes, three sets of test switches | 0 of 720 |
| Other tables and shared state | The same queries on Delta, a partitioned Parquet directory and a file of three splits for one placeholder, alternating with a mask and a user without a policy. They had 500 hits of plan templates and 229 incremental answers | 0 of 828 |
| Takeovers | Those queries after their driver was killed | 0 of 46 |
| Time travel | Six spellings of a filter on a replaced column, by ID, tag, time and view, also after a rollback. Each is denied. A branch has the current schema, and shows the right rows | 0 of 108 |

**The leak.** `SELECT count(*) FROM sites WHERE 1 / divisor > 0 AND id < (SELECT count(*) + 1 FROM staff WHERE salary > x)` fails only if hidden salaries exceed `x`.
Twenty queries gave the hidden maximum. Placeholders hide pruning from the planner, but the executor makes one more choice: it filters a scan by an embedded build side
only if that side's splits have at most 1/32 of the scan's rows. The guard in `ScanFilter::restrict_scan` covered a probe side with hidden rows, and not a build side.
So the user needs a table without a policy whose size lies between 32 times the rows of the pruned and of the unpruned scan. Five other joins, and three queries aimed at pruning during planning or at a `LIMIT`, had equal outcomes. The same function's limit on a broadcast input's bytes was not tried.

`24bc7181` extends the guard to the build side. On its optimised build the reviewer's six joins and 13 more variants had equal outcomes for both hidden maximums.
The portal's CPU ratio was 1.04 (cold), 1.02, 1.05 and 1.09, against 1.06 in each round before the placeholders. Its lake has only 14 days, so the cost of coarse plans on a long history is unmeasured.

**The two known leaks.** Duration does reveal values. With cold files and a slow store, `statement_timeout` makes it a yes or no for each threshold, with no need to average.
That gives a file's bounds, and so the value itself if one hidden row sets a bound. The 5 s approval reveals nothing new: it covers only a version that the node had shown under the same policy tables.

## What the bug round's fixes cost

`portal_cost.py` ran 1,222 panels on a mixed lake of 3 million shipments in 120 days, with optimised builds on a busy machine: `1ef05d79` and `0c65275e` alternately, three times each.
The second has the fixes of H1 to H5, and much else. The ranges are over the nine warm rounds.

| | `1ef05d79` | `0c65275e` |
|---|---|---|
| CPU ms a panel, with filters | 16.5 to 26.5 | 15.6 to 18.4 |
| Ratio to the same conditions in the SQL | 1.09 to 1.16 | 1.10 to 1.15 |
| Rows scanned with filters | 186,438,725 to 186,438,728 | 186,436,773 |
| Bytes fetched with filters, in millions | 1,094 to 1,096 | 1,095 |

So the narrower barrier costs the portal nothing measurable, as its pruning conditions are plain comparisons. The checks of [H6](bugs/h6-revoked-rights.md) came later, and were not measured.

## Not pruning by hidden rows' bounds

The same lake, to decide whether to close the leak by duration and by `statement_timeout`. The first two rows are a temporary patch of `Table::scan` that dropped the other conditions, in a debug build,
over 155 panels and one run each. Joins still pruned there, so a real fix would cost more.

| The query's conditions prune | Rows scanned, against today | Other effects |
|---|---|---|
| Only on times and partition columns | 1.46 (119 and 82 million) | `test_timeout_is_independent_of_hidden_values` passes. A lookup by key reads the tenant's whole history, and the bounds of times still leak |
| Never; the policy's filter still does | 2.64 (216 million) | Every panel reads the tenant's whole history. Fetched bytes rose by 17% |
| Nor does the filter (`--test-switch=no-pruning`, optimised, three runs of 1,222 panels) | 54 | 2.0 to 3.0 times the CPU of plain conditions, in place of 1.1 |

This lake fits in memory: in the first two variants the second round even took less CPU than today's, probably since the first had loaded everything. The brief's lake has years of history and does not fit, and
there the cost grows with the history, for every tenant and query. Neither was kept.

| Other option | Why not |
|---|---|
| Ignore or round such a user's `statement_timeout` | The client's own clock gives the same yes or no |
| Prune a file only if all its rows are visible, or all hidden | It is exact. Each of the portal's files has many tenants, so it equals the second row |

The leak stays listed, with the two that share its cause or its trade-off: the table's size and `limits.scan_size`, and the approval of 5 s.
