# M4: a table never loaded if each query timed out first

**Found** by a tester (a model). With a `statement_timeout` below a Delta table's first replay, or a directory's first reads of its footers, every query failed.

**Cause.** The load belonged to the query's future. Dropping that discarded the result, and the next query began again, while the abandoned replay still ran.

**Fix.** A name's first lookup is a task of its own (`known_objects.rs`), of which there is one at a time. Later queries wait for it, and then need only an incremental lookup.

**Test.** `test_first_load_continues_after_its_query_has_timed_out`.

**Cost.** A cancelled query's first load uses CPU time and memory until it ends. [Later loads](m4-table-loads.md) now continue too.

**Open.** So a cancelled query's load keeps a thread. Stopping it would bring this bug back: a table whose load takes longer than its queries' timeout would never load.
