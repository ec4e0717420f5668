# PROM-25: two disk caches filled their disk

**Found** by a tester (a model), with two nodes on one small disk.

**Cause.** The capacity was fixed at start-up, when each saw the whole free space.

**Fix.** It is measured again for each new file, and the cache evicts down to it.

**Test.** `capacity_is_measured_again_for_each_file` in `disk_cache/log.rs`.

**Cost.** A cache that writes nothing does not shrink.
