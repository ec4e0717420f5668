# Client protocols and TLS at earlier commits

Each section names its commit. [Client protocols](../docs/measurements/protocols.md) has the current figures.

## Speed

```sh
cargo build --release && cargo xtask setup
SHOAL_BIN_DIR=target/release TMPDIR=/dev/shm target/venv/bin/python -m shoal_protocols /var/tmp/protocols
```

Milliseconds from opening a connection to the last row, at commit 861cac4: the median of three rounds,
each the median of at least five warm runs on a new node. One node (4 threads, 2 GiB) and the client
share an 8-core AMD EPYC virtual machine. Tables are local and the ledger is in memory, so an object
store adds its round trips and transfers. Each result is deleted once it is read. Clients count rows
without converting them. The fragment cache is off.

| Query | PostgreSQL text | PostgreSQL binary | Flight SQL | HTTP Arrow | HTTP CSV | HTTP JSON | Peak MiB |
|---|---:|---:|---:|---:|---:|---:|---:|
| `SELECT 1` | 4.8 | 4.8 | 18 | 4.3 | 4.0 | 3.4 | 90 |
| Point lookup in 1,000,000 rows | 6.4 | 6.5 | 18 | 5.9 | 5.8 | 5.3 | 123 |
| Point lookup in 10,000,000 rows | 6.2 | 6.6 | 19 | 6.3 | 5.9 | 5.7 | 179 |
| 1,000,000 rows of 5 columns | 250 | 230 | 226 | 105 | 150 | 154 | 329 |
| 10,000,000 rows of 5 columns | 2,144 | 2,227 | 1,290 | 700 | 1,375 | 1,557 | 731 |
| 2,000 rows of 500 columns | 94 | 98 | 126 | 57 | 57 | 56 | 219 |
| 20,000 rows of 500 columns | 336 | 415 | 242 | 138 | 162 | 139 | 352 |
| 20 strings of 1 MB | 44 | 42 | 117 | 35 | 50 | 64 | 182 |
| 200 strings of 1 MB | 326 | 342 | 450 | 188 | 282 | 390 | 452 |
| 1,000,000 rows, 10% deleted | 252 | 233 | 187 | 75 | 133 | 131 | 446 |
| 10,000,000 rows, 10% deleted | 2,118 | 1,866 | 1,145 | 634 | 1,233 | 1,192 | 877 |
| `IN` list of 10,000 | 24 | 23 | 47 | 20 | 23 | 24 | 282 |
| `IN` list of 100,000 | 150 | 156 | 231 | 134 | 150 | 158 | 839 |
| The columns of 100 tables | 48 | 46 | 64 | 51 | 53 | 55 | 167 |
| The columns of 1,000 tables | 331 | 317 | 343 | 339 | 340 | 360 | 181 |

The factor by which time grows at ten times the size, as the range over the three rounds, and the
highest factor for peak memory:

| Query | PostgreSQL text | PostgreSQL binary | Flight SQL | HTTP Arrow | HTTP CSV | HTTP JSON | Memory |
|---|---:|---:|---:|---:|---:|---:|---:|
| Point lookup | 0.9–1.1 | 1.0–1.1 | 1.0–1.1 | 1.0–1.1 | 0.9–1.1 | 1.0–1.1 | 1.5 |
| Rows of 5 columns | 8.2–9.8 | 8.3–9.7 | 5.7–6.5 | 6.0–6.9 | 8.8–9.2 | 9.4–10.7 | 2.7 |
| Rows of 500 columns | 3.4–3.9 | 3.7–4.6 | 1.8–2.1 | 2.2–2.5 | 2.6–3.0 | 2.4–2.6 | 1.8 |
| Strings of 1 MB | 7.1–7.7 | 7.5–8.6 | 3.7–4.2 | 5.1–5.5 | 5.4–5.9 | 5.6–6.4 | 2.5 |
| Rows with deletes | 8.4–8.9 | 7.9–8.7 | 5.7–6.9 | 7.8–8.9 | 9.3–9.5 | 8.2–9.5 | 2.4 |
| `IN` list | 5.5–6.4 | 6.2–7.3 | 4.7–5.1 | 6.6–7.7 | 6.0–6.7 | 5.0–7.1 | 3.3 |
| Columns of tables | 6.7–6.9 | 6.4–7.3 | 4.8–5.8 | 6.6–6.8 | 5.7–6.7 | 6.2–7.3 | 1.4 |

- One of the 126 factors is over 10: the JSON rounds for 5 columns gave 9.4, 9.4 and 10.7.
- In one round at `e08731e`, the highest factor was 9.7. Version 0.1.0, on the same machine, had 10.1.
  The times were 0.7 to 1.5 times those of 0.1.0, with a geometric mean of 1.01.
- With `--keep-results`, the factors for 5 columns are 8.5 to 12.1, and 10 million rows take 1,022 ms
  (HTTP Arrow) to 2,700 ms (PostgreSQL binary). The ledger then keeps taking memory that the virtual
  machine has not touched yet, which is slow without Shoal too ([fresh pages](result-encoding.md#fresh-pages)).
- A result is saved completely before its first row is sent, and is then streamed in bounded memory.
  The nodes that compute a large result write it to the ledger in parallel.
- About half of the time of a long result in PostgreSQL's formats or JSON is CPU time in the client.
  HTTP Arrow is the fastest way to export rows.
- A point lookup that misses the cache decodes a whole row group, here a tenth of the table.
- Most of Flight SQL's time for a small query is CPU time in the ADBC client, so reuse its connection.

## The cost of security

The main benchmark without any security, and with TLS, SCRAM and a peer secret, run alternately at
commit `03ba0ab`. Each run has one virtual machine with 8 AMD EPYC cores, because nodes without a secret
listen only on loopback, and uses about 40% of the nodes' CPU. Every answer matched DuckDB's.

```sh
OPTIONS="--shoal ./shoal --nodes 6 --threads 1 --pin --warm-up 30s --duration 90s --seed 1"  # 2, 3
shoal-bench run $OPTIONS
shoal-bench run $OPTIONS --secret "$SECRET" --node-config tls.toml --ca-certificate server.crt
```

| Median (range) | Off | On | Change |
|---|---|---|---|
| **Pooled connections**, six runs each | | | |
| Dashboard p99 in the worst window | 609 ms (552–903) | 612 ms (468–702) | +0.4% |
| Dashboard p50 | 206 ms (190–223) | 206 ms (190–233) | 0% |
| CPU per query | 71 ms (65–77) | 72 ms (65–82) | +1.5% |
| **`--connection-per-query`**, three runs each | | | |
| Dashboard p99 in the worst window | 621 ms (558–742) | 654 ms (553–675) | +5% |
| Dashboard p50 | 205 ms (204–222) | 223 ms (218–225) | +8% |
| CPU per query | 73 ms (72–78) | 75 ms (75–79) | +3% |

The p99 varies more between runs than between the two settings: in single pairs, on was 0.52 to 1.24
times off.
