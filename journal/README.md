# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed.
An entry describes the code of its time. [The manual](../README.md#documentation) describes the current one.

## Scheduling and admission

- [The claim protocol](claim-protocol.md)
- [One estimate for admission, order and relocation](scheduling-policy.md)
- [Tail latency: placement and slow nodes](tail-latency.md)
- [Second homes](second-homes.md)
- [Choosing among warm replicas](choosing-replicas.md)
- [Backlogs and hot data](backlogs-and-hot-data.md)
- [Refusals with half of the CPU idle](uneven-load.md)
- [Refusals with idle cores, and stuck nodes](stuck-nodes.md)
- [Zones and pools](zones.md)
- [Admission](admission.md)
- [Admission that knows the cost](admission-by-cost.md)
- [Waiting for admission, and the order of work](admission-waits.md)
- [Teams](teams.md)
- [Drains, and one user's share of a node](drains.md)

## The ledger and recovery

- [The ledger](ledger.md)
- [Ledger format 3](ledger-format-3.md)
- [The short path](short-path.md)
- [Finishing long queries while nodes keep dying](recovery.md)
- [One retry budget for each service](retry-budget.md)

## SQL

- [One binder instead of markers around `SqlToRel`](binder.md)
- [SQL types and the function table](function-table.md)
- [Functions are an allow-list](function-allow-list.md)
- [Giving DataFusion's SQL PostgreSQL's meaning](postgresql-semantics.md)
- [A `numeric` with a scale for each value](numeric.md)
- [Float aggregates that do not depend on the order of rows](float-aggregates.md)
- [Unnesting subqueries](subqueries.md)
- [Views](views.md)
- [Trino's dialect](trino-dialect.md)

## Planning and joins

- [Splitting a plan into stages](stage-splitting.md)
- [Which claims about rows a plan may rely on](plan-properties.md)
- [Join planning, windows and sorts](join-planning.md)
- [Joins chosen at run time, and joins without a shuffle](join-execution.md)
- [Join indexes, and scans restricted by joins](join-indexes.md)
- [Trying `ORDER BY … LIMIT` on a prefix](first-rows.md)
- [Latest rows, and keys that pass through windows](latest-rows.md)

## Execution and memory

- [Compact vectors and fused stages](fused-scans.md)
- [Fusing the shapes that dashboard tools write](fused-shapes.md)
- [Many groups, distinct values and window frames](aggregation.md)
- [Large groups, outliers and shapes that no panel has](large-groups.md)
- [Codes from the scan to the result](coded-operators.md)
- [Expressions of BI tools on codes](coded-expressions.md)
- [Moving rows between stages](shuffle.md)
- [Hot keys](skew.md)
- [Staying within the memory limit](memory.md)
- [The allocator](allocator.md)
- [Containing a careless query](isolation.md)

## Scans and the table cache

- [Pruning through expressions](pruning-through-expressions.md)
- [Value indexes](value-indexes.md)
- [The table cache when data exceeds memory](cache-tiers.md)
- [Second copies in a full cache](cache-capacity.md)
- [Reading data that is not cached](cold-reads.md)
- [Reading a compaction's files](compactions.md)
- [Extending cached equality deletes](equality-deletes.md)

## Recurring queries

- [The fixed cost of a query](fixed-costs.md)
- [Making a refresh cost only its new data](refreshes.md)
- [Running identical queries once](identical-queries.md)
- [Plan templates](plan-templates.md)
- [Evaluating recurring queries from their changed rows](incremental-queries.md)
- [Keeping incremental states](incremental-states.md)
- [More shapes of incremental queries](incremental-shapes.md)
- [Waiting for an evaluator, and leaving it](catch-ups.md)

## Catalogs and tables

- [Catalogs and vended credentials](catalogs.md)
- [Named catalogs](named-catalogs.md)
- [Hive metastores and Delta Lake](hive-and-delta.md)
- [Reading Iceberg metadata](iceberg-metadata.md)
- [A REST table's history](rest-history.md)
- [Shortening the catalog check](catalog-check.md)
- [Sharing the lookups of a table](table-lookups.md)
- [The waits of a light query](request-waits.md)
- [Right answers on other engines' tables](table-correctness.md)
- [Tables whose files do not settle their meaning](ambiguous-tables.md)
- [Table shapes that exceeded a node's memory](table-shapes.md)

## Writes

- [Committing writes exactly once](writes.md)
- [Temporary tables](temporary-tables.md)

## Clients

- [Conformance of the client protocols](protocol-conformance.md)
- [System catalogs](system-catalogs.md)
- [Encoding large results](result-encoding.md)
- [Trino's protocol without a coordinator](trino-protocol.md)

## Security

- [Changing users without a restart](users.md)
- [Grants that survive the deletion of the last `tables` key](unsafe-defaults.md)
- [Row filters, masks and single sign-on](policies.md)

## Operations

- [Monitoring without a coordinator](monitoring.md)
- [Abandoned statements, costs and the bottleneck](costs-and-bottlenecks.md)
- [The query log: each row once](query-log.md)
- [The Helm chart](helm-chart.md)

## Testing and tools

- [The choice of libraries](libraries.md)
- [The S3 stand-in's storage and fault model](store-stand-in.md)
- [Differential testing](differential-testing.md)
- [Fuzzing](fuzzing.md)
- [Checking P1 to P3 from outside](fault-check.md)
- [Review of the doubtful tests](doubtful-tests.md)
- [The long checks of `edb9646`](final-checks.md)

## Benchmarks

- [The mixed benchmark](mixed-benchmark.md)
- [The target benchmark](target-benchmark.md)
- [A fair comparison with Trino and DuckDB](peer-comparison.md)
- [Measuring 400 nodes and 1.5 million files](runs-across-machines.md)
- [The target run before and after the redesign](target-run.md)
- [The target on 96 cores](target-on-96-cores.md)
- [The cost of the bug fixes](cost-of-fixes.md)
- [Where the time goes](where-the-time-goes.md)
- [The target run after admission by measured cost, and where the time goes now](target-run-2.md)

## Figures of earlier commits

- [Benchmarks of earlier commits](earlier-benchmarks.md)
- [Memory limits and skew at earlier commits](earlier-memory-and-skew.md)
- [Client protocols and TLS at earlier commits](earlier-protocols.md)
- [The target run at `b30e00e9`](earlier-target.md)
- [Scale at earlier commits](earlier-scale.md)
- [Slow nodes, faults and overload at earlier commits](earlier-scheduling.md)

## Bugs

[`bugs/`](bugs/) has a file for each kind of bug, with its cause, its fix and its test. [Known issues](../docs/known-issues.md) lists the open ones.

| File name | Kind |
|---|---|
| `loss-*`, `d1-*` and so on | Lost data |
| `wrong-*`, `a1-*` | Wrong answers |
| `sec-*`, `h1-*` | Security |
| `crash-*`, `m1-*` | Crashes, hangs and exhausted memory |
| `l1-*` | Latency and refusals under load |
| `prom-*`, `e2-*` | Other broken promises |
| Any other | Differences from PostgreSQL, without an ID |
