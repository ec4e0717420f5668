# Needless errors with vended credentials

**Found** by testers (models), and the first by a test that failed now and then.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A query got `42501` just after the catalog had stopped refusing its table | It joined a request that had been sent before | A caller that joined a refused request waits for one more | `renewal.rs` |
| A query on a renamed or swapped table failed once the nodes with its credentials were lost (K75) | A catalog vends by name | A scan has its table's UUID and location. If the name now has others, the node searches the catalog for them | `catalogs/test_vended_credentials.py` |
| While a catalog was added node by node, all nodes without it withdrew | They compared their own credentials with their peers' vended ones | A failed read of a catalog that the node lacks is no evidence against it | The same |

Searching by the file's directory, or by the UUID alone, was rejected: a table could then name another's files or copy its UUID, and be read with the other's credentials.

**Cost.** About 60 bytes for each scan in a graph. If the table was dropped, each node that lacks its credentials loads up to 512 tables, for at most 10 s, before its task fails as it did.
A node that lacks a catalog still gets its tasks, which then move on.

## Imported files of a renamed table

**Found** by a tester (a model). The credentials that the search found were kept under the former name, whose new table must not use them outside their directories.

**Fix.** Each split has its table's identity. A read uses the credentials of the name that the search found for it, while those still have that identity. A manifest that is refused or missing starts the search too, and is read once more.

**Cost.** 16 bytes for each split in memory. A delete file outside the table's directories is still read under the former name.

**Test.** `test_imported_file_is_read_after_its_table_is_renamed`.
