# H6: revoked rights keep working (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

A session outlasts its password and its LDAP entry, a cursor its grant, and a `REPEATABLE READ` transaction its entitlements. A reload during an outage of the store is dropped.

**Cause.** `UserWatcher` compares only the account's ID, a cursor holds no required grants, a policy's tables are pinned with the transaction's, and `reload.rs` treats a transient error as an invalid file.

**Test.** `security/test_known_revocation_bugs.py` is expected to fail. The reload and LDAP have no test yet.
