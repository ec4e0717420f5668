# The choice of libraries

| Need | Chosen | Rejected, and why |
|---|---|---|
| SQL planning and operators | DataFusion 56.1 | 54 and 55: `datafusion-proto` silently drops window `FILTER` and `IGNORE NULLS` |
| Stage splitting | Our own (`stage-splitting.md`) | Ballista and datafusion-distributed need DataFusion 55, and their passes are private or tied to their own shuffles |
| PostgreSQL protocol | pgwire, with our own result encoder | arrow-pg and datafusion-pg-catalog are published for DataFusion 55 only |
| Iceberg metadata | serde and arrow-avro (`iceberg-metadata.md`) | The `iceberg` crate brings a second Arrow, and its reader has known wrong results |
| Parquet | The `parquet` crate directly | `ParquetSource` interleaves I/O with decoding, and we need a load phase that holds no compute thread |
| Object stores | object_store, with its retries off | Its retries make a conditional write's outcome ambiguous, and its 30 s timeout is ten times our whole budget |
| Membership | foca | chitchat's digest of all nodes must fit one datagram |
| Simulation | Our own event loop over the sans-I/O scheduler | turmoil visits every link on every tick |
| The stand-in | s3s | MinIO has no latency or fault model; it is the reference in the conformance suite |

The facts about rejected libraries come from the trials made before the project began, except
those in the two entries named above, which have their own measurements.

## What it costs

DataFusion dominates the build. A cold release build through sccache took 10 min 50 s on 32 shared
cores. Only `sql`, `pgcatalog`, `catalog`, `scan`, `fusion`, `planner`, `executor`, `server`, `node` and
`shoal` depend on it, so the scheduler and the simulator rebuild in seconds.

The first profile of dashboard load (four nodes, byte cache warm) had 30% of all CPU in zstd, a
fifth of that in creating decompression contexts: the `parquet` crate makes one per column chunk.
