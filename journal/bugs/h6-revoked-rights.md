# H6: revoked rights kept working

**Found** by testers (models), at `1ef05d79`. A session outlasted its password and its LDAP entry, a cursor its grant, a `nextUri` its token, and a `REPEATABLE READ`
transaction its entitlements. A reload during an outage of the store was dropped. Looking for the same mistake added transfers in progress, uploads,
requests whose body arrives late, and cursors on `pg_catalog`.

**Cause.** After the login, all code knew only the user's name. Grants were checked once, when a result was opened or a statement began.

**Fix.** A `Login` keeps what identifies its credential, and one function, `Users::check_revocation`, compares that with the current users. The service returns
a `GuardedResult`, whose rows only an `Authorizer` releases, so no protocol can send a batch unchecked. The row count of one's own write has no guard.

| Credential | What is kept | Why not otherwise |
|---|---|---|
| A configured password | 64 bits derived from its SCRAM key | The salt of a plaintext password depends on `peer_secret`, which may change under a `nextUri`, so it is derived once more with the name as salt. A fast hash could be cracked by whoever has the ledger and a logged URL |
| A configured token | 64 bits of its hash | |
| A provider's token | Its expiry | A `nextUri` accepts a renewed token in its request. A running request ignores the expiry, or no query longer than a token's life could return rows |
| An LDAP password, in a session | The password, for a bind every 60 s | A search alone misses a new password and a locked account. All sessions share one bind and its refusal, so that a pool does not lock the account |
| An LDAP password, in a `nextUri` | The entry's password version | No password may be in a URL, even a sealed one |

The credential follows the other fields in both tokens of a `nextUri`. In the recovery token alone, a client could have removed it.

A policy's tables are pinned for each statement. Failing with `40001` after their change was rejected, as a policy may read a table that changes every few seconds.
The first version still showed the old rows if the statement also read that table itself, since plans compare their scans by name. A policy's scan now has a name of its own.

A reload reads the ledger only when it adds the first user without `tables`, and is repeated if that fails.

A tester (a model) broke the first version twice. `Close` was checked, so a driver that closes its portal before `Sync` got an error after its write had committed.
`Sync` was not, so it committed a batch at any time after a revocation. Now `Close` passes, and the batch's commit is checked.

**Cost.** A plaintext password takes two key derivations at each load. An LDAP user's open sessions fail their statements during an outage of the directory, as HTTP did; a transfer continues.
A `REPEATABLE READ` transaction sees rows appear when it gains an entitlement. A batch costs a comparison of pointers and a clock read.

**Not changed.** Flight SQL's token still encodes the password. It ends with that password, and a sealed one would end each connection at a change of `peer_secret`.

**Test.** `security/test_revocation.py`, and those of sessions and `nextUri`s in `test_ldap.py` and `test_single_sign_on.py`.

**A node's start.** A tester's history (a model's) had a revoked user read rows at a node that had waited for the store, and so served its old configuration for 2 s.
A node now compares its files once more as soon as it has started (`test_starting_node_has_the_current_grants`).
That first fix left the servers running during the comparison. A second tester (a model) queued requests at the bound ports, and a revoked user's `CREATE TABLE … AS` committed in 2 of 3 runs.
The servers now accept connections only after it (`test_request_that_waited_for_the_start_has_the_current_grants`).
