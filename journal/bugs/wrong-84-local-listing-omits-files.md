# WRONG-84: a local listing omitted the files that it could not examine

**Found** by a tester (a model). With mode 0644 on one partition's directory, or `EIO` from one `stat`, `count(*)` was 200 instead of 300.

**Cause.** The listing of `object_store`'s `LocalFileSystem` takes every error of `stat` for a deleted file, and skips a symbolic link without a target.

**Fix.** `LocalStore` has its own recursive listing, which omits only a file that no longer exists. Tables, the ledger and the query log all use it.
In a Parquet directory, a link without a target is `XX001` unless its name is hidden: it may be a partition on a missing mount.

**Tests.** `python/tests/tables/test_local_listings.py`.

**Cost.** The listing repeats the library's format of entity tags; every read of a local directory fails if the two differ.
The listing of one level, which finds the names of tables and other formats' markers, is still the library's.
