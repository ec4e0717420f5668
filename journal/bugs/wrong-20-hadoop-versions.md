# WRONG-20: a stale snapshot was read in the Hadoop layout

**Found** in the project's own manual, and reproduced by a tester (a model): a deleted successor with a stale hint, and
a later `00002-<uuid>.metadata.json`.

**Cause.** A lookup only probed for the next version, and ignored other names.

**Fix.** Every lookup lists all names that start with `v`, and all that start with a digit, which finds the files of other catalogs. Following one of those
could read a commit that failed, so the query waits 5 s for it to be published and is then refused (PROM-29).

Two earlier fixes listed from the known version on, with special cases near each power of ten. Testers found a gap in each: `v1000` sorts before `v150`,
and another catalog's versions from 1,000 and then 10,000 on were not listed.

**Test.** The tests of versions and of another catalog in `python/tests/tables/test_table_consistency.py` and `test_long_histories.py`.

**Cost.** Two listings of up to 1,000 keys each replace three point requests, and are slower and dearer on S3. The five eighths of the manifests
whose names start with a digit are listed in the background (PROM-39). A query that is one commit behind takes one more round trip.

**Later.** Among over 2,000 manifests, a first lookup missed another catalog's commit if that retained only versions from 10,000 on. It now lists all 100 prefixes of two digits, 32 at a time, in a task
that lookups share and that outlives a cancelled query. That costs 100 requests on first use, for two fifths of the manifests
(`test_first_lookup_finds_a_commit_of_another_catalog_among_many_manifests`).

**Still open.** A longer number can sort between any two versions, so no listing that omits a page is complete, and complete ones took 10 s for each query on
105,000 versions (PROM-27). Beyond 1,000 keys a lookup therefore covers only the next 1,000 versions or more, and the complete listing runs in the background. It misses a
commit, until that listing, only if the hint is stale and 1,000 consecutive versions do not exist while an older one does. Writers number consecutively and delete
the oldest first. `test_version_after_a_gap_of_thousands_in_a_long_history_is_found_at_once` is expected to fail.
