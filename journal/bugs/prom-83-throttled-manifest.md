# PROM-83: one throttled manifest delayed all saved results at a node

**Found by** a tester (a model). While the store answered `503 SlowDown` for one query that clients polled 20 times a second, other saved results took 9 to 14 s. The fix of CRASH-18 caused it.

**Cause.** A read held one of the node's 64 permits through 8 s of retries and backoff.

**Fix.** The first error releases the permit. Retries share 64 other permits, held only while a request is in flight, so their memory stays bounded. One key gets at most 48 of the first 64, so a key whose requests get no reply blocks no other.

**Test.** `test_unreadable_manifests_delay_no_other_result`.

**Cost.** A burst for a single manifest is read 48 at a time. The wait for a retry permit counts towards the read's timeout.

**Still open.** 64 reads of two or more manifests that get no reply hold all permits until their timeout. Releasing them earlier exceeded the memory limit (CRASH-18). The test's last case is an expected failure.
