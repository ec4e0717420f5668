# CRASH-18: simultaneous lookups of saved results exceeded the memory limit

**Found** by a developer (a model) who tested the fix for clients that wait for the transfer quota. 600 clients that reattached at once to results of 0.9 MB took a node past its limit of 512 MiB. 900 simultaneous status requests took it to 1,289 MiB.

**Cause.** Each lookup reads the query's manifest, with up to 1 MiB of inline rows, before any quota applies. Nothing limited the number of these reads, and their delay caused hedges, which read the manifests again.

**Fix.** A node reads 64 manifests at a time. The others wait, without a timeout or hedges, so none is refused. After 1 s a queued read checks that its manifest exists, so that neither an outage nor a running query waits in the queue. For their first 4 s, the reads share 64 hedges. The 900 requests now take 344 MiB (debug builds).

**Test.** `python/tests/memory/test_result_bursts.py`.

**Cost.** With a store latency of 30 ms, a node can read about 2,000 manifests a second (calculated).

**What failed.** At first a read returned its permit after 1 s. With reads of 2.3 s, the node reached 523 MiB (release build). With the permits held but the hedges unlimited, it reached 533 MiB (debug build).
