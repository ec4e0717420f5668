# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed.
[`bugs/`](bugs/) has a file for each kind of bug, named by its ID.

- [Admission that knows the cost](admission-by-cost.md)
- [Admission](admission.md)
- [The allocator](allocator.md)
- [Hive metastores and Delta Lake](hive-and-delta.md)
- [Named catalogs](named-catalogs.md)
- [The target on 96 cores](target-on-96-cores.md)
- [Trino's dialect](trino-dialect.md)
- [Many groups, distinct values and window frames](aggregation.md)
- [Tables whose files do not settle their meaning](ambiguous-tables.md)
- [Backlogs and hot data](backlogs-and-hot-data.md)
- [One binder instead of markers around `SqlToRel`](binder.md)
- [Second copies in a full cache](cache-capacity.md)
- [Shortening the catalog check](catalog-check.md)
- [The table cache when data exceeds memory](cache-tiers.md)
- [Catalogs and vended credentials](catalogs.md)
- [The claim protocol](claim-protocol.md)
- [Reading data that is not cached](cold-reads.md)
- [Reading a compaction's files](compactions.md)
- [The cost of the bug fixes](cost-of-fixes.md)
- [Differential testing](differential-testing.md)
- [Review of the doubtful tests](doubtful-tests.md)
- [Drains, and one user's share of a node](drains.md)
- [Extending cached equality deletes](equality-deletes.md)
- [Checking P1 to P3 from outside](fault-check.md)
- [The long checks of `edb9646`](final-checks.md)
- [Trying `ORDER BY … LIMIT` on a prefix](first-rows.md)
- [The fixed cost of a query](fixed-costs.md)
- [Float aggregates that do not depend on the order of rows](float-aggregates.md)
- [Functions are an allow-list](function-allow-list.md)
- [SQL types and the function table](function-table.md)
- [Compact vectors and fused stages](fused-scans.md)
- [Fusing the shapes that dashboard tools write](fused-shapes.md)
- [Fuzzing](fuzzing.md)
- [Reading Iceberg metadata](iceberg-metadata.md)
- [Running identical queries once](identical-queries.md)
- [Containing a careless query](isolation.md)
- [Joins chosen at run time, and joins without a shuffle](join-execution.md)
- [Join indexes, and scans restricted by joins](join-indexes.md)
- [Join planning, windows and sorts](join-planning.md)
- [Ledger format 3](ledger-format-3.md)
- [The ledger](ledger.md)
- [The choice of libraries](libraries.md)
- [Staying within the memory limit](memory.md)
- [Benchmarks of earlier commits](earlier-benchmarks.md)
- [Memory limits and skew at earlier commits](earlier-memory-and-skew.md)
- [The mixed benchmark](mixed-benchmark.md)
- [Monitoring without a coordinator](monitoring.md)
- [Abandoned statements, costs and the bottleneck](costs-and-bottlenecks.md)
- [A `numeric` with a scale for each value](numeric.md)
- [A fair comparison with Trino and DuckDB](peer-comparison.md)
- [Which claims about rows a plan may rely on](plan-properties.md)
- [Plan templates](plan-templates.md)
- [Row filters, masks and single sign-on](policies.md)
- [Teams](teams.md)
- [Giving DataFusion's SQL PostgreSQL's meaning](postgresql-semantics.md)
- [Conformance of the client protocols](protocol-conformance.md)
- [Pruning through expressions](pruning-through-expressions.md)
- [The query log: each row once](query-log.md)
- [Finishing long queries while nodes keep dying](recovery.md)
- [Making a refresh cost only its new data](refreshes.md)
- [Evaluating recurring queries from their changed rows](incremental-queries.md)
- [Keeping incremental states](incremental-states.md)
- [Encoding large results](result-encoding.md)
- [One retry budget for each service](retry-budget.md)
- [A REST table's history](rest-history.md)
- [Measuring 400 nodes and 1.5 million files](runs-across-machines.md)
- [One estimate for admission, order and relocation](scheduling-policy.md)
- [Second homes](second-homes.md)
- [The short path](short-path.md)
- [Moving rows between stages](shuffle.md)
- [Codes from the scan to the result](coded-operators.md)
- [Large groups, outliers and shapes that no panel has](large-groups.md)
- [Hot keys](skew.md)
- [Splitting a plan into stages](stage-splitting.md)
- [The S3 stand-in's storage and fault model](store-stand-in.md)
- [Unnesting subqueries](subqueries.md)
- [System catalogs](system-catalogs.md)
- [Right answers on other engines' tables](table-correctness.md)
- [Sharing the lookups of a table](table-lookups.md)
- [Table shapes that exceeded a node's memory](table-shapes.md)
- [Tail latency: placement and slow nodes](tail-latency.md)
- [The target benchmark](target-benchmark.md)
- [The target run before and after the redesign](target-run.md)
- [Trino's protocol without a coordinator](trino-protocol.md)
- [Refusals with half of the CPU idle](uneven-load.md)
- [Grants that survive the deletion of the last `tables` key](unsafe-defaults.md)
- [Changing users without a restart](users.md)
- [Value indexes](value-indexes.md)
- [Views](views.md)
- [Committing writes exactly once](writes.md)
- [Waiting for admission, and the order of work](admission-waits.md)
- [Temporary tables](temporary-tables.md)
- [The Helm chart](helm-chart.md)
- [Refusals with idle cores, and stuck nodes](stuck-nodes.md)
- [Zones and pools](zones.md)
