# PROM-40: each time travel query loaded its own copy of an earlier metadata file

**Found** by a tester (a model) in the fix of WRONG-19, before its release: 40 queries took a node to four times its memory limit.

**Cause.** The load was neither shared nor cached, and the file was read before its memory was reserved.

**Fix.** The three fields that are needed are cached, and concurrent queries share a load. The memory is reserved first.

**Test.** `test_earlier_metadata_files_are_loaded_once_and_one_at_a_time` in `python/tests/tables/test_table_resources.py`.

**Cost.** One more request, for the size, and a cache of 1 MiB.
