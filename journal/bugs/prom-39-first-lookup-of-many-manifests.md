# PROM-39: a first query listed most manifests of a table in the Hadoop layout

**Found** by a tester (a model) in the fix of WRONG-20, before its release. With 80,000 manifests, every query with a timeout of 3 s failed.

**Cause.** The search for another catalog's commits listed all names that start with a digit, within the query, and a cancelled query kept nothing.

**Fix.** After 2,000 such names, a lookup lists only those that start with two digits, concurrently, and the successors of the highest version among them. The first poll starts the complete listing.

**Test.** `test_first_query_does_not_wait_for_a_listing_of_all_manifests` in `python/tests/tables/test_table_resources.py`.

**Cost.** A first query still lists two fifths of the manifests, in 100 requests. Listing only the prefix `0` missed versions from 10,000 on (WRONG-20).
With 80,000 manifests on the store stand-in and three cores, one such query took 6.3 s in an unoptimised node. An optimised one that listed only that prefix took 2.2 s. The listing outlives a cancelled query.
