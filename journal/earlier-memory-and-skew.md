# Memory limits and skew at earlier commits

[The manual](../docs/measurements/memory-and-skew.md) has the current figures, from smaller runs. These were measured on real processes at commit `861cac4`, on AMD EPYC virtual machines, against the stand-in's
`s3` profile. The machines are linked by software tunnels that share their cores. Every answer was
checked against DuckDB.

## Ten times the memory

```sh
shoal-bench generate --lake LAKE --shipments 125000000 --days 25
python -m shoal_heavy run memory --dsn DSN --url HTTP_URL > memory.jsonl
python -m shoal_heavy report --lake LAKE memory.jsonl
```

Four nodes with `--memory-limit 512MiB --threads 4`, on a machine each, read a table of 21 GiB in
Arrow's format. Each query ran once. The nodes' peak resident sizes over all three were 374, 379, 381
and 409 MiB. The sorted result takes 22 GiB in the ledger.

| Query | Seconds |
|---|---|
| The table joined with itself | 299 |
| `GROUP BY` 18 columns | 148 |
| `ORDER BY`, with all rows streamed to the client | 506 |

Commit `e08731e` and version 0.1.0 each ran half of that once: 62.5 million shipments on two such nodes, which
shared one machine and 15 GiB of free disk.

| Build | Join, s | `GROUP BY`, s | `ORDER BY`, s | Peak resident, MiB |
|---|---|---|---|---|
| `e08731e` | 180 | 103 | 183 | 369, 416 |
| 0.1.0 | Failed at its spill limit, half of that disk | 112 | 229 | 387, 407 |

## A hot key

Forty one-thread nodes, each pinned to a core of 20 two-core machines, read two sets of tables with 60
million shipments. In `skewed`, one shipper has 30% of them. Meanwhile the cluster serves analysts and
850 never-repeating dashboard queries a minute, which is 67% of its capacity of 1,278.

```sh
LAKE="--lake lake --shipments 1600000 --days 4 --files-per-day 4 --aliases 100 --history-days 20"
shoal-bench generate $LAKE
add_namespace() {
  shoal-bench generate --lake lake/$1 --location s3://lake/warehouse/$1 --shipments 60000000 --days 25 $2
  cp -rl lake/$1/freight/* lake/$1
}
add_namespace skewed; add_namespace uniform --uniform-keys

# With the options of shoal-bench.md for machines. Each has the Parquet files of lake in lake.data.
shoal-bench run $LAKE --machines 20 --nodes 40 --threads 1 --pin --memory-limit 3GiB --replicas \
  --rate 850 --ramp-up --warm-up 30s --duration 560s &
python -m shoal_heavy run skew --dsn DSN --url HTTP_URL --namespaces skewed uniform \
  --warm-up-runs 1 --runs 6 > skew.jsonl
python -m shoal_heavy report --lake lake skew.jsonl
```

The two namespaces alternate, each round has a new predicate, and the fragment cache is off. Times are
the median and the range of six runs, in seconds. The last column is for the skewed tables: the largest
input of a task over the median, in the stage that reads the shuffle.

| Query | Skewed | Uniform | Ratio | Largest task |
|---|---|---|---|---|
| `group_by` | 3.59 (2.67–4.15) | 3.79 (2.85–4.92) | 0.95 | 1.0 |
| `count_distinct` | 1.41 (1.06–2.59) | 2.80 (1.69–4.28) | 0.50 | 1.0 |
| `two_distinct` | 3.45 (3.10–4.77) | 5.41 (3.82–7.68) | 0.64 | 1.0 |
| `fact_join` | 2.54 (2.20–3.10) | 2.76 (2.20–3.50) | 0.92 | 1.0 |
| `hot_key_join` | 2.29 (2.03–4.77) | 2.02 (1.66–2.92) | 1.13 | 1.2 |
| `aggregate_join` | 0.50 (0.38–0.72) | 0.52 (0.34–0.60) | 0.96 | 1.0 |
| `window` | 4.04 (3.64–5.72) | 3.91 (3.12–5.44) | 1.03 | 1.4 |
| `percentile` | 2.29 (1.60–3.48) | 1.60 (0.92–2.23) | 1.43 | 1.2 |
| `top_per_key` | 1.53 (1.15–2.08) | 2.51 (1.96–3.97) | 0.61 | 1.2 |

Both joins are between fact tables, but only `hot_key_join` is on the hot key. Inputs and results are
equally large, while the skewed tables have fewer intermediate groups, so some ratios are below 1.
Bursts of dashboards cause the wide ranges.

Three runs with `--disable skew`, which leaves partial aggregation on:

| Query | Skewed | Uniform | Ratio | Largest task |
|---|---|---|---|---|
| `group_by` | 2.70 (2.62–4.34) | 3.13 (2.94–4.30) | 0.86 | 1.0 |
| `count_distinct` | 1.35 (1.23–2.40) | 3.01 (2.43–3.15) | 0.45 | 1.0 |
| `fact_join` | 2.14 (1.74–2.28) | 2.79 (1.78–2.89) | 0.77 | 1.0 |
| `hot_key_join` | 2.37 (2.24–3.45) | 1.57 (1.15–2.62) | 1.51 | 86 |
| `window` | 14.5 (12.4–15.8) | 3.16 (2.57–5.55) | 4.6 | 71 |
| `percentile` | 2.84 (1.99–3.01) | 1.15 (1.05–1.42) | 2.5 | 52 |
| `top_per_key` | 38.7 (23.8–39.9) | 4.67 (4.49–5.18) | 8.3 | 110 |

These queries slowed the dashboards, because shuffles then had no priority on the links. They ran back to back
for about 60% of the first run, whose dashboards had a p99 of 2.5 s. 14 of 7,928 were refused, which was
over 1% of the worst window.
