# CRASH-13 and WRONG-30: what was cached of a damaged file outlived its repair

**Found** by testers (models). After `XX001` and a restore, a node failed until it restarted (CRASH-13). With a disk
cache it then gave a wrong sum, from a column that had decoded to other values (WRONG-30).

**Cause.** A restored Iceberg file has the key of the damaged one. Chunks and manifest lists were cached before they
were checked.

**Fix.** A manifest list is cached after its check. A data or delete file that proves corrupt gets a new key on that
node, and the disk cache records that. The first attempt evicted the footer and the chunks, which left decoded columns
and partial results.

**Test.** `test_repaired_file_leaves_nothing_in_the_caches` and the `…_until_it_is_…` tests in
`python/tests/tables/test_table_consistency.py`.

**Cost.** Each failing query reads the file again. A node or a result index that cached wrong values and met no error is
not told: see WRONG-29.

**Later.** A tester found that a manifest with a flipped bit in a path decodes and is cached, so queries were `58P01` even after a restore. The scan that meets the error may run on
another node than the cache. So each node that learns a query's failure evicts the manifests that list the file that it names, and a list is evicted if one of its manifests fails to load
(`test_manifest_with_a_damaged_path_is_read_again_after_its_repair`). That costs one pass over the cached URLs for each such failure.
The first attempt acted only where a client fetched the error, which need not be where the query was planned
(`test_manifest_is_read_again_after_a_failure_whose_result_nobody_fetched`).
The error for a damaged scheme omits the URL, which could hold a password, so it evicts the manifests that have an invalid URL.
