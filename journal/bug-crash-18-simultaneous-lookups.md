# CRASH-18: simultaneous lookups of saved results exceeded the memory limit

**Found** by a developer (a model) who tested the fix for clients that wait for the transfer quota. 600 clients that reattached at once to results of 0.9 MB took a node past its limit of 512 MiB. 900 simultaneous status requests took it to 1,289 MiB.

**Cause.** Each lookup reads the query's manifest, with up to 1 MiB of inline rows, before any quota applies. Nothing limited the number of these reads, and their delay caused hedges, which read the manifests again.

**Fix.** A node reads 64 manifests at a time. The others wait, without a timeout or hedges, so none is refused. A read that takes over 1 s returns its permit, so that an outage does not block the queue. The 900 requests now take 344 MiB (debug builds).

**Test.** `python/tests/test_result_bursts.py`.

**Cost.** With a store latency of 30 ms, a node can read about 2,000 manifests a second (calculated). In an outage, each 64 queued lookups delay the next one's error by 1 s. A store that needs over 1 s for a manifest gets 64 more reads each second, so there the memory is not strictly bounded.
