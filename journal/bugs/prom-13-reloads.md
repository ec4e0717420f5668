# PROM-13: a reload accepts a file with which no node starts, or gives up on one that it could not read

**Found by** three testers (models).

**Causes.** Only the start-up checked the keys of `[catalog]`. A file's version was recorded even if reading it failed, as without a
free descriptor, so a removed user could log in until the next change.

**Fix.** A reload builds the catalog's client as the start-up does, without sending a request. A file that could not be read has no
version, and is tried again.

**Tests.** `test_reload_refuses_a_catalog_key_with_which_no_node_starts` and `test_reload_that_could_not_read_its_file_is_repeated`.

**Cost.** An unreadable file logs an error every 2 s.
