# Sharing the lookups of a table

**Problem.** At `7cca302` every query listed its Hadoop-layout table with 4 to 8 requests, and read a new metadata file under one
mutex for the table. With five commits a second on a slow lake, queries read outdated versions in turn, and p99 was 16 s. Sharing within a
node saves little in a large cluster, where a node gets a few queries a second. Histories of over 1,000 versions were listed in part, so a gap hid a commit.

**Decisions.**

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Finding the newest version | List all versions, in concurrent ranges taken from the previous listing: 13 requests for 10,500 versions, and 1 for a small directory | A partial listing is never exact, because a longer number sorts between any two keys. Serial pages had taken 10 s for 105,000 versions |
| Loading a version | One shared load for each file, concurrent with those of other files | Loading inside the shared listing makes each query wait for two loads |
| Sharing across nodes | Each query asks the table's lookup node, which answers from a lookup that began after the request arrived | Leases and cached answers depend on clocks. Batching requests at the asking node too would double the wait again |
| A slow lookup node | Race an own lookup after three times its last duration, then probe in the background | Always racing saves no request |
| The answer | The file's name in the Hadoop layout, and otherwise a digest | Sending metadata needs memory limits on the peer transport. So a REST, Glue or SQL catalog still gets one request from each node for each change that the node sees |

**Measured** once each, on a busy machine: two one-thread nodes, 400,000 rows, a lake with a median latency of 270 ms, 25 s and 100 to 244 queries a run.
The new binary was a debug build and the old one a release build, so only the request counts compare. The 40 answers checked in each of five runs were right.

| Catalog, queries a second | Commits a second | p50 / p99 in s, `7cca302` | p50 / p99 in s, new | Listings, old and new |
|---|---|---|---|---|
| Hadoop, 4 | 0 | 0.36 / 0.72 | 0.70 / 1.28 | 312, each sent twice; 57 |
| Hadoop, 4 | 5 | 2.38 / 4.07 | 2.80 / 4.07 | 350, each sent twice; 64 |
| Hadoop, 8 | 5 | 2.53 / 3.81 | 3.02 / 4.27, with no idle CPU and 16% refused | 624, each sent twice; 93 |
| REST, 4 | 0 | | 0.26 / 0.54 | |
| REST, 4 | 5 | | 2.16 / 3.19 | |

**What failed.** Rates that a debug build sustains do not reproduce the collapse, so only
`test_stalled_read_of_one_version_does_not_block_a_later_version` shows that the queue is gone. With commits, nearly every query still reads the
metadata file, the manifest list, the manifests and the new data files one after another. Three such reads have a p99 of 2.2 s in that latency model.

**Costs.** A query waits for the lookup in flight before its own begins, and a listing is no longer duplicated after 8 ms. Both probably
contribute to the higher median without commits. Planning on the last known snapshot during the lookup would hide that wait.
