# The cost of the bug fixes

## At `edb9646`

The method below was repeated without `taskset`, at load averages of 15 to 78, so the latencies are again only a record.
Each run went through one SIGKILL without a refusal or an error, and **all 2,286 answers matched** DuckDB's. Later commits were not measured.

| Figure | `e546c42`: runs 1, 2, 3 | `edb9646`: runs 1, 2, 3 | Ratio of medians |
|---|---|---|---|
| Nodes' CPU per query, ms | 84.9, 87.1, 83.2 | 84.2, 80.9, 86.3 | 0.99 |
| Dashboard p50, ms | 168.5, 168.0, 165.3 | 178.0, 168.0, 174.5 | 1.04 |
| Dashboard p99, ms | 400.6, 386.5, 433.1 | 433.8, 343.3, 369.6 | 0.92 |
| Scan planning per query, elapsed ms | 1.42, 1.37, 1.81 | 1.83, 2.30, 1.48 | 1.29 |
| Store requests per query | 32.8, 32.8, 33.4 | 27.5, 27.0, 27.7 | 0.84 |

Some queries outside this benchmark are several times slower: see "Costs" in the changelog.

## At `7467f94`

The rest of this page compares the released `e546c42` with `7467f94`.
The median CPU time per query was 4% higher, which is less than the variation between runs. Scan planning took
0.6 ms longer per query. The store got 19% fewer requests, but 6 more listings per query.

## Method

The release builds ran [the mixed benchmark](../docs/contributing/mixed-benchmark.md) in turn, three times, starting
with `e546c42`. Both had the driver, stand-in and checker of the newer code, the same lake (280 MB) and the same seed.

```sh
shoal-bench generate --mixed --shipments 2000000 --lake LAKE
taskset -c 0-3 shoal-bench run --shoal SHOAL --mixed --shipments 2000000 --lake LAKE \
  --nodes 3 --threads 1 --memory-limit 3GiB --rate 240 --warm-up 30s --ramp-up --duration 80s --kill-at 40s
```

The hardware was 4 cores of a virtual machine with 32 AMD EPYC cores and 125 GiB. **The machine was busy with builds and
tests**, at load averages of 20 to 53, because an attempt to run on an idle one failed before it started. So only CPU time
and request counts are comparable, and CPU time only roughly. The latencies are a record, not evidence.

## Results

Each run measured 293 dashboard and 13 analysts' queries, through one SIGKILL. No run had a refusal or an error.
Each checked 381 answers against DuckDB, the warm-up's included: **all 2,286 matched**.

| Figure | `e546c42`: runs 1, 2, 3 | Median (range) | `7467f94`: runs 1, 2, 3 | Median (range) | Ratio |
|---|---|---|---|---|---|
| Nodes' CPU per query, ms | 105, 108, 104 | 105 (104–108) | 115, 110, 83 | 110 (83–115) | 1.04 |
| Dashboard p50, ms | 180, 182, 173 | 180 (173–182) | 181, 179, 167 | 179 (167–181) | 0.99 |
| Dashboard p99, ms | 404, 398, 380 | 398 (380–404) | 402, 435, 410 | 410 (402–435) | 1.03 |
| Scan planning per query, elapsed ms | 1.32, 1.07, 1.25 | 1.25 (1.07–1.32) | 1.83, 2.12, 1.77 | 1.83 (1.77–2.12) | **1.47** |

The store's requests per answered query include background work, such as polls of the catalog:

| Request | `e546c42`: runs 1, 2, 3 | Median | `7467f94`: runs 1, 2, 3 | Median |
|---|---|---|---|---|
| Lake GET | 24.9, 24.6, 25.2 | 24.9 | 14.8, 14.3, 14.9 | 14.8 |
| Lake HEAD | 3.2, 3.2, 3.3 | 3.2 | 0, 0, 0 | 0 |
| Lake LIST | 0, 0, 0 | 0 | 6.0, 6.0, 6.0 | **6.0** |
| Ledger PUT | 2.05, 2.03, 2.04 | 2.04 | 2.05, 2.04, 2.03 | 2.04 |
| Ledger GET | 1.74, 1.72, 1.73 | 1.73 | 1.71, 1.73, 1.73 | 1.73 |
| Ledger HEAD | 0, 0, 0 | 0 | 1.10, 1.09, 1.08 | **1.09** |
| Ledger LIST | 0.44, 0.40, 0.42 | 0.42 | 0.39, 0.44, 0.40 | 0.40 |
| Ledger DELETE | 1.01, 1.01, 1.01 | 1.01 | 1.00, 1.01, 1.01 | 1.01 |
| All | 33.4, 33.0, 33.7 | 33.4 | 27.0, 26.5, 27.1 | 27.0 |

S3 prices a LIST above a GET or a HEAD, so fewer requests need not cost less.

No cause was isolated. The suspect for the lake's requests is [the two listings](bugs/wrong-20-hadoop-versions.md) of each
lookup in the Hadoop layout, and for the ledger's HEAD the read after each accept. Scan planning is
`shoal_catalog_scan_planning_microseconds_total`, an elapsed time that the machine's load also affects. Its suspect is
that dashboards are now planned on the compute threads, of which these nodes had one each.

## Not measured

- Latency on an idle machine, or a reliable p99, which needs 1,000 samples.
- Capacity and overload: the nodes used about a tenth of the four cores.
- Larger lakes and clusters, the repeating workload, cold starts, memory use, other catalogs and real S3.
- Single fixes. Declaring all columns nullable and turning off DataFusion's physical filter pushdown may cost more
  in queries other than these.
