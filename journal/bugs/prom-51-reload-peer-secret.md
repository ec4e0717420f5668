# PROM-51: a reload accepted a file with which the node cannot start

**Found by** a tester (a model), in the fix of PROM-13.

**How it showed.** A node whose `--peer-listen` is not a loopback address reported success for a file without `peer_secret`, and failed at its next start.
SIGHUP ended a node without `--config`, with no drain.

**Cause.** Only `Node::start` had that check. Only the reloader installed the handler of SIGHUP.

**Fix.** Both call `check_peer_secret`. The other check of a listener, for `users`, is covered by the rule that a reload cannot remove the last user.
Every node installs the handler.

**Tests.** `test_reload_refuses_a_file_without_the_required_peer_secret` and `test_node_without_a_config_file_ignores_sighup`
in `python/tests/security/test_access_changes.py`. Both failed without the fix.

**What failed.** Nothing.

**Cost.** Closing its terminal no longer ends a node without `--config`.
