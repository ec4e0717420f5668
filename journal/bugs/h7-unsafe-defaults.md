# H7: unsafe defaults

**Found** by a model that read the manual at `1ef05d79`, which admitted each of them.

| Default | Fix |
|---|---|
| Passwords could be guessed at full speed, and each guess occupied a thread that serves other clients | Replies are delayed, and at most two key derivations run at once, on other threads |
| Connections that never logged in used up `max_connections` | They have a pool of their own. When it is full, the oldest of the busiest address is closed |
| Without any `tables` key, all users read everything | A node that other machines can reach does not start so. The ledger's record of the first key is awaited for 1 s |
| Without `workload_class`, a user could preempt dashboards | Such a user is an analyst |

## Throttling

| Option | Result |
|---|---|
| Refuse a user or an address after some failures | One client locks out that user, or all behind its proxy |
| Delay only failures, as PostgreSQL's `auth_delay` does | A client takes a late reply for a refusal, and tries the next password |
| One queue for each pair of an address and a user | A flood makes it arbitrarily long, which is a lockout |
| Delay all attempts of such a pair, by at most 5 s | Chosen. Simultaneous guesses still get through at a fifth of their number each second |

A client that shares both the address and the user with a guesser cannot be told from it before its password is checked. So a hard limit on the guesses would also be one on that client.

## The two keys

Making both strict everywhere would end all access in a trial setup that has only passwords. Users, TLS and the peer secret are already required only beyond loopback, so these follow
the same rule, and a declared proxy counts as beyond. A proxy that the file does not declare is covered only by the ledger's record.

**Cost.** Two upgrade steps. A port may hold more sockets than `max_connections`: up to 1,024 that are logging in.

**Test.** `security/test_login_floods.py`, `test_unsafe_defaults.py`, and the unit tests of `login_throttle.rs`, `pending_logins.rs` and `config.rs`.
