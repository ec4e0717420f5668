# Open finds without a fix or a test

Testers (models) found these on real nodes at `5b435c6`. Their reports follow.

## Find 1

PROM: after a writer of the SQLite catalog is killed in a transaction, table queries fail with 22023 and no node starts, until another writer opens the file.

- Promise: O4 (a node starts while the catalog is down; queries then give 58030).
- Trigger: SIGKILL of a writer leaves a hot rollback journal (`catalog.db-journal`). The script uses a 4.5 MB transaction to make that deterministic; for an ordinary pyiceberg commit the window is only the commit itself.
- Result: `22023 catalog request failed: attempt to write a readonly database`; a new node exits with 1 and the same message. No wrong rows.
- Cause (from reading): `crates/catalog/src/metastore/sql/sqlite.rs` opens read-only, so SQLite cannot roll back. `convert_error` maps all but BUSY and LOCKED to `InvalidParameter`, which `check_access` treats as a configuration error. `ErrorCode::ReadOnly` should be `Unavailable`.
- e546c42 has it too. Repeated 2 of 2; the control passes.

## Find 2

PROM: with vended credentials, a query sent after a finished table swap fails with a false 58P01 ("snap-….avro does not exist") for about a second.

- Promises: T4 (a query sees every commit finished before it was sent), T3 (58P01 means a missing file). Unlike in the README's known issue, no node is lost and the query starts after the swap.
- Trigger: a node's first lookup of `t` succeeds, and its request for credentials arrives between `RENAME t TO old` and `RENAME next TO t`. The mock forces that order; the window is narrow, and a random run of 121 operations on warm nodes did not hit it. A background renewal in the gap is harmless (tested).
- Cause (from reading): `vend_credentials` (`catalog/src/metastore/rest/mod.rs`) returns an empty grant for 404, which lives for `MIN_RENEWAL_INTERVAL` (1 s). `authorize_table` (`storage/src/vending.rs`) sets `has_external_files` on it, so the next query requests no new grant, and `read_as` renews none younger than 1 s. The read uses the node's own credentials and endpoint (a different store in the script; expect 42501 if it is the same).
- e546c42 has it too, and still fails 1.5 s later. Repeated 2 of 2; the control passes.

## Find 3

PROM (regression): `WHERE id BETWEEN $1 AND $1 + $2` fails with 42883, but PostgreSQL 18 and e546c42 answer it.
- Promises: Q1, C2, C10 (a parameter "gets the type of its first use").
- Trigger (plain use): asyncpg, untyped text parameters, or ADBC, with (3, 2). Expected ids 3, 4, 5. Got "operator + does not decide the type of parameter $1; add a cast". The changelog's `$1 + $2` "as in PostgreSQL" does not cover it: the first use has already typed `$1`.
- Also over Flight, where Prepare precedes the typed values: `LIMIT $1 OFFSET $1 * $2` and `amount > $1 * $2`. e546c42 answered both. PostgreSQL refuses these two if untyped, so the changelog arguably covers them.
- Cause (inferred, not confirmed): `$1 + $2` is bound, and fails, before the enclosing BETWEEN records the type of `$1` (crates/sql/src/binder/parameters.rs, `record_parameter_type`).
- e546c42: does not have it.

## Find 4

PROM: `percentile_cont($1::float8[])` and `percentile_disc($1::float8[])` always fail in asyncpg, and under `unnest` also over Flight.
- Promises: Q1, C2, C10.
- Trigger (plain use): `SELECT percentile_cont($1::float8[]) WITHIN GROUP (ORDER BY f) FROM t` with [0.5, 0.95]. Got "cached statement plan is invalid"; under `unnest`, "unnest() can only be applied to array, struct and null". psycopg, which does not describe the statement, gets PostgreSQL's rows.
- Cause (inferred, not confirmed): Describe plans with a NULL for the fractions and gives a scalar column; execution gives an array, which `check_columns` (crates/server/src/postgres/portals.rs) refuses.
- e546c42: has it too.

## Find 5

WRONG: a query that succeeded and expired gets a second outcome (`failed`, 57014) at a node with a slow wall clock, after its paused first driver resumes.

- Promises: G2 (one outcome), G4 (clocks may be 15 min off), G12 (42704 after expiry).
- Trigger: `--result-retention 60s`; node 2's wall clock is 10 min slow. The driver (node 0) gets SIGSTOP; a peer finishes the query and the client reads its rows at node 2. After collection (42704), node 0 gets SIGCONT. Node 2 then reports `failed` with 57014, while nodes 0 and 1 give 42704. It needs a pause longer than the retention.
- Cause (from reading): the resumed driver creates a late manifest. `Ledger::commit` rejects it (`is_commit_valid`) but leaves it in the store. `classify_manifest` does not repeat that check, and `has_outlived` (ledger/src/retention.rs) also requires the reader's wall clock to have passed the period, even for a late manifest.
- Repeat: exit 1; control: exit 0; e546c42: exit 0.

## Find 6

PROM: a query fails with 57P02 after only a 2 s pause and a graceful stop of all nodes, or after two graceful stops, although every driver released it.

- Promise: G7 (a drain or a pause under 5 s does not start the takeover timeout).
- Trigger: default settings. Pause a long query's driver for 2 s, later SIGTERM all nodes, and start them after 60 s. The query fails at its takeover. Also seen once without a pause: `--variant drain_all:62,wait:25,drain_all:62,wait:25`.
- Cause (from reading): `Driver::resume` checks the deadline on the lookup from before its own epoch, in which `read_running_query` ignores `released-<n>` because epoch n+1 does not exist yet. `check_takeover_deadline` grants the release period only if `loss_count == 0`, and `loss_count` also counts drivers that released. The epoch records also show `crash_count` rising at each graceful stop, which counts toward quarantine (G10).
- Repeat: exit 1; control: exit 0; e546c42: exit 1.

## Find 7

WRONG: after the manual's backup and restore, `system.query_log` has every query twice, the second time with an `elapsed_ms` of hours.

- Promise: O17; operations.md: "Each row is logged once", "Modification times need not be preserved".
- Trigger: back up a running cluster, and copy it back (or copy the backup to test it) without modification times, as `aws s3 sync` does. No fault. By the code, it hits every query of the then running nodes that has a manifest and was logged over 35 minutes before the copy, so also a restore right after the backup.
- Got, for a restore after 2 h: 40 rows for 20 queries; max(elapsed_ms) 7,230,419 instead of 15.
- Cause: the copied `_nodes/` markers look like crashed nodes. `monitor/src/log_recovery.rs` `recover_manifests` takes `since` from the marker's modification time (the restore), so `list_commits` returns all copied manifests. `log_files.rs` `remove_logged_ids` lists only files whose *name* is after `since - 30 min`, and misses their rows. The lookup needs a bound from the manifests' `accepted_at`. `elapsed_ms` also comes from the manifest's new modification time.
- e546c42: no (it has no recovery).

## Find 8

LOSS: a new node with a short `--result-retention` still deletes results that e546c42 confirmed under a long one (the rest of LOSS-2).

- Promise: G12; CHANGELOG: "A result is kept for its retention from its commit, despite another node's flag". The "Format 1" table of guarantees.md states the rule; the known issues do not list the loss.
- Trigger: the e546c42 cluster's retention is raised (1m to 30d; the upgrade steps ask for a raise), it confirms a result, and it is upgraded. Then one ad hoc new node starts with 1m. No old node runs. Within 2 minutes the result is deleted, and is `42704` at the new 30d node.
- Cause: `ledger/src/collection.rs` `collect_garbage` takes format 1's retention from the watermarks, which still show the earlier value: e546c42 first writes one after a 24th of its retention or more (30 h for 30d). By the code (not run), a 30d cluster without any watermark likewise loses its results after 24 h to a node on the defaults. The long-retention new nodes record their value nowhere that the collector reads.
- e546c42: has the wider LOSS-2.

## Find 9

PROM: during an upgrade and after a rollback, a failed query has two outcomes: `22007` (HTTP 400) at a new node, `XX000` (HTTP 500) at a node of e546c42.

- Promise: G2, O9; CHANGELOG: "nodes of both formats share it and read each other's results, and a rollback is possible".
- Trigger: a new node commits a failure with a new SQLSTATE (seen: 22007, 22011, 2201B, 2201E, 2201F; by the code also 22008, 2201G, 22025), and the client reads it at an old node, as behind a balancer.
- Cause: e546c42's `From<String> for ErrorKind` maps unknown codes to `Internal`, and the manifest stores the new code in the same field. A code that format 1 knows (22P02, 22023) there, with the exact one in a new field, would keep the class and the HTTP status.
- e546c42: needs both versions.

## Find 10

PROM: a reload accepts a file without `peer_secret` and reports success, although the node cannot start with it (the rest of PROM-13).

- Promise: O13.
- Trigger: a node with a non-loopback `--peer-listen`, as in `deploy/shoal-start-node`; the new file lacks `peer_secret`. `shoal_config_reload_failed` stays 0, and the next start exits with "requires peer_secret in --config".
- Cause: `shoal/src/node/reload.rs` `apply_config` checks `[catalog]` for the next start, but not `require_loopback` of `Node::start`.
- e546c42: by its code yes; not run.
- Also seen: SIGHUP ends a node that has no `--config`, without a drain.

## Find 11

WRONG: a column named `interval` is parsed as the INTERVAL keyword, so `interval - lag(interval) OVER (…)` silently returns `-lag(interval)`; `GROUP BY interval ORDER BY …` is a syntax error.

- Promise: B1, Q1. `interval` is not reserved in PostgreSQL, and is a common alias (`ts - lag(ts) OVER w AS interval`, `date_trunc(…) AS interval`).
- Trigger, wrong rows: unquoted, unqualified `interval` followed by `+` or `-` and an interval, or by a bare alias: `interval - gap` is `-gap`, `interval - avg(interval) OVER ()`, `created + interval - interval '1 hour'`.
- Trigger, errors: `GROUP BY interval ORDER BY 1` (42601), `ORDER BY interval DESC` (column "desc" does not exist), `SELECT interval FROM x` (column "from" does not exist), `interval BETWEEN`, `interval LIMIT`.
- Cause (inferred): sqlparser's parse_interval accepts any prefix expression after INTERVAL. PostgreSQL accepts only a string literal or `(p) 'literal'`. `parse_prefix` in crates/sql/src/syntax/dialect.rs could return an identifier in all other cases.
- Same family, errors only: `SELECT top.cust FROM top`, `SELECT top FROM`, `SELECT trim FROM`, the bare column aliases `view` and `top`, the bare table aliases `open` and `pivot`.
- `e546c42` has it too.

## Find 12

WRONG: a `numeric` quotient whose operand is itself a quotient, an `avg`, or a float cast to `numeric` is rounded at another digit than in PostgreSQL, so `round(price/12*qty/100*50, 2)` is a cent off (54 of 3,000 rows) and `floor(weight::numeric/7*56)` is off by one (2,411 of 3,000 rows).

- Promise: B1, Q7; sql.md: a quotient is "rounded as PostgreSQL rounds it, to about 16 significant digits". The listed "Scale" difference says that a value ends at its column's scale. Here PostgreSQL's value has only 16 fractional digits and would fit. It is a borderline case of that difference: only results on an exact rounding boundary change, which is common with money.
- Trigger: two divisions in one expression (`price/30*qty/2`, `avg(price)*count(price)/2`), or `float::numeric / n`, then `round`, `floor` or a comparison. With one division of a table's decimal, all 3,000 rows agree.
- Cause: `select_quotient_scale` (crates/sql/src/kernels/decimal/arithmetic.rs) takes `.max(dividend.scale).max(divisor.scale)` with the operand's padded column scale (19 or 20). PostgreSQL uses the value's own scale (16, or the float's digits). Trimming the trailing zeros of an operand with a synthetic scale would be close to PostgreSQL, but not always equal.
- `e546c42` has it too.

## Find 13

PROM: `SELECT DISTINCT(lower(x)) … ORDER BY lower(x)` and other valid queries fail with 42000 when one expression has two spellings (parentheses, letter case, qualifier, CAST and ::).

- Promise: Q1, Q3. The manual does not list these refusals.
- Trigger 1: `SELECT DISTINCT` with an `ORDER BY` expression that is not textually the select item: `DISTINCT(lower(status))` / `lower(status)`; `count(*)` / `COUNT(*)`; `extract(year from s.created)` / `… created`; `cast(created as date)` / `created::date`. The message also shows an internal name: `count(Int64(1))`.
- Trigger 2: after an inner or left `JOIN … USING (k)`, `SELECT f(k) … GROUP BY f(s.k)` or the reverse. The message shows `$using1:s.k`.
- Cause (inferred): the keys are matched by syntax before binding; the merged USING column is not identified with its left column inside an expression.
- `e546c42` has it too.

## Find 14

WRONG: when a constant such as `current_date` is a key of ROLLUP, the same constant inside another select item becomes NULL in the total row: `SELECT current_date AS as_of, status, current_date - max(d) … GROUP BY ROLLUP (1, 2)`.

- Promise: B1, Q1, Q3. PostgreSQL 18 returns the number of days in the total row, and Shoal NULL. Minor: PostgreSQL does not replace a constant inside an expression by the group key.
- Trigger: a key that is a typed literal, a cast of a literal or `current_date`, repeated inside another expression. Bare literals (`'All'`, `1`) are right.
- Cause (inferred): subexpressions of the select list are replaced by equal group keys, constant ones included.
- `e546c42` has it too.

## Reverted fixes

`70808d6` to `0791118` are reverted because a test of `shoal-server` failed with them. The cause is not confirmed.

```
thread 'messages::corrupt_parameter_is_decoded_or_refused' (27130) panicked at crates/server/tests/server/messages.rs:300:13:
ParseComplete; Error 22009; Ready Idle
stack backtrace:
   0: __rustc::rust_begin_unwind
             at /rustc/59807616e1fa2540724bfbac14d7976d7e4a3860/library/std/src/panicking.rs:689:5
   1: core::panicking::panic_fmt
```
