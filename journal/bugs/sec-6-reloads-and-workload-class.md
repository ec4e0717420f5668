# SEC-6: a draining node ignores reloads, and `workload_class` is not always enforced

**Found by** a tester (a model). A removed user logged in during a drain. An admin with `workload_class = "analyst"` could select
`dashboard`, and an open session kept `dashboard` after the key was removed.

**Causes.** The reload loop ended at SIGTERM. An admin's grants were the absence of restrictions. A session was updated only when
the new class was present.

**Fix.** Reloads run beside both serving and draining. An admin's grants carry a class. A changed key gives an open session the
class that a new session would get.

**Tests.** `test_draining_node_reloads_its_users` and `test_workload_class_binds_admins_and_open_sessions`.

**Cost.** An admin who is configured as an analyst can no longer select `dashboard`.
