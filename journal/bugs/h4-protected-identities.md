# H4: a protected table or column was unprotected under another name, for writes, or in the past

**Found** by testers (models).

| Bug | Cause | Fix |
|---|---|---|
| A key `sales/eu.orders` was accepted and ignored | Only the dotted spelling was looked up | Keys and names have one normal form |
| A filtered user truncated the policy's former table | Writes did not ask the ledger | Each target passes the check of a read |
| A user replaced their entitlements view through a second catalog | Only tables were compared | Views are compared by their definition, since Hive's have no UUID |
| A table that was swapped before any filtered user's read was open (K32) | Only such a read recorded its UUID | Any user's read or write records it, and so does loading a configuration |
| A replaced Delta column was unmasked (K31) | The log was not searched | It is bisected for schema changes, once for each schema and node |
| No policy allowed the present and hid the past after a masked column was dropped | A mask of a missing column denied the table | It is skipped if every unmasked column has existed beside that column |
| An admin with a policy lost the named catalogs | Their pattern covered the default catalog | It covers all |
| The status named the entitlements table | All pinned snapshots were listed | Only granted tables are |

Skipping every mask of a dropped column was rejected: a rebuild that renames `salary` to `pay` drops one column and adds another.

**A regression, found by another tester (a model).** The search failed, and so denied the table, if an old version had expired commits or a dropped feature. It now skips such versions.

**Ruled out.** A policy's subquery reads its tables without their policies, so another name of such a table lifts nothing. Saved results and temporary tables end with a change of their user's policies by design.

**Still open.** The bisection misses a name that a column had only between two equal schemas, which has an expected failure. Reading every commit would cost each node a read of the whole log. K30, the 5 s in which a node shows a version that it has shown before, has its expected failure. A copy or a clone is another table, which no metadata links to its source.

**Test.** The last six tests of `security/test_policy_identities.py`, and `test_policy_barrier.py`.

**Cost.** One ledger read for each policy's table at each node, also if only admins read it. A write by a user with a policy looks its target up once more.
