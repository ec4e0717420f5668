# A12: listings silently omitted tables, catalogs and columns

**Found** by a model's review of the manual (K26).

| How it showed | Cause | Fix |
|---|---|---|
| A new table was missing for 10 s from a list of 256 or more | The list was cached | The cache is deleted |
| `system.jdbc` and Flight SQL omitted a catalog that was down | Transient errors were dropped | They fail the listing, unless its filter excludes that catalog. The error is `58000`, because a poll of Trino's protocol retried `58030` for four minutes |
| An unreadable table had no columns | Its error was dropped, so that it did not hide other tables | A query for the columns of named tables gets the error |

**Tests.** `python/tests/catalogs/test_listings.py`, and `test_node_starts_beside_a_metastore_that_closes_connections`, which had asserted the omission.

**Cost.** Each catalog query lists the catalog again, which in a warehouse takes a request for each table. A tool that sends a query for each table of a large warehouse is much slower: reading the columns of 20 of 1,000 tables took 60,302 requests instead of 3,206.

**Still open.** A listing of many tables omits the columns of unreadable ones, and the tables of a forbidden namespace. Failing it instead would let one ORC table or one forbidden namespace stop every
tool from browsing a catalog, and the protocols have no row for an error. `test_columns_of_all_tables_omit_none_silently` is expected to fail.

**A regression, fixed.** A tester (a model) found that one ORC table failed SQLAlchemy's reflection of its schema, which names all tables in one query. Only a query for a single table now gets the
error (`test_unreadable_table_does_not_hide_another_named_one`).

**The cost, removed.** The requests were the checks that each directory is a table. A warehouse of 256 tables or more on an object store now remembers for 10 s which directories passed
(`listed_tables.rs`). It still lists the directories and checks the unknown ones, so a new table and a deleted directory show at once. It also lists each directory once instead of twice.
One case is stale for those 10 s: a table whose files are deleted while hidden ones remain. An exact alternative, one recursive listing, would take a request for each 1,000 data files.
`test_listing_of_many_tables_checks_only_new_directories` counts the requests.

**Narrowed.** A Hive metastore has the columns of an ORC, text or transactional table, and listings now show them, also for a query that names the table (`test_hive.py`). For each object that is still omitted, PostgreSQL's protocol sends a
`WARNING` with the cause (`test_warning_names_the_table_whose_columns_are_omitted`, `test_forbidden_namespace_has_no_tables`). That costs one more request for each such Hive table.

**Why the rest has no fix.** The columns of a table whose metadata is corrupt or forbidden are unknown, so a listing can only omit them, invent them or fail. Failing was tried for queries that name their tables, and caused the regression above.
Failing a query that has a forbidden namespace as a constant would also fail `nspname <> 'hidden'`. Flight SQL's listings have no field for a warning. Trino's protocol has one, which is not filled.
