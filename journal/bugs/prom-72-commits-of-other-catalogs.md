# PROM-72: three tables beside another catalog's files were refused

**Found** by a tester (a model). `e546c42` read all three.

| Case | Cause | Fix |
|---|---|---|
| An earlier metadata file is published again to revert a load: `0A000` | The other catalog's last commit was compared only with the highest version | After the wait, it is looked for among the last 8 versions |
| The former catalog's last file is archived: `42501` | The file was read whatever its age | A forbidden file is skipped unless it is newer than the current version |
| `write.metadata.path` is set while a commit is unpublished: `0A000` | The upgrade step was incomplete | It now says to publish that commit. The engine is unchanged: it cannot tell that file from a commit that must be read |

**What failed.** The first fix also ignored every other file with the reverted commit's version number. A second tester (a model) showed that the next commit after the revert then went unnoticed. Now only the reverted file is ignored.

**Tests.** `test_republished_version_reverts_a_commit_of_another_catalog` in `python/tests/tables/test_table_consistency.py`, and `python/tests/tables/test_archived_metadata.py`. Both failed before.

**Cost.** After a revert, each node waits 5 s once. Each lookup beside an archived file sends one failed GET and two HEAD requests.
