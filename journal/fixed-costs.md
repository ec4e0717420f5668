# The fixed cost of a query

## The problem

At `7cfc61c`, the 21 easy panels of the mixed benchmark took 70 to 76 ms of CPU each on six nodes of four
threads, and under 55% of it was on the compute threads. All figures here are from a busy machine unless stated.

| Where | Share of all CPU |
|---|---|
| Compute threads | 55%, of which filters 13 and scattering into groups 8 |
| Parsing, planning and splitting, on the driver | About 8% |
| Decoding fragments, on six nodes | 5%, and 1% to drop them |
| Finding cached columns and results, copying plans, encoding and loading outputs | 5% |
| Requests to the ledger and the catalog | 5% |
| Control threads | 14%, of which system calls 5 and the scheduler itself 2 |

No function outside the kernels has over 5%, and the first is `malloc`, which waits for cache misses. So the
options that were tried apply to the whole program.

## The allocator

Three clusters ran side by side, and each query went to all three in rotating order. The figures are geometric
means over the templates, against the first cluster.

| Setting | Easy panels | Hard panels | Resident, six nodes |
|---|---|---|---|
| Free pages are purged after 1 s | 1 | 1 | 14.1 GiB |
| After 30 s | 0.89 | 0.85 | 16.7 GiB |
| After 30 s, with huge pages | 0.89 | 0.88 | 19.2 GiB |

The delay is now 30 s, and 1 s in compact mode. Two earlier trials had found no gain, because they compared runs
in sequence, whose noise is larger than the gain. Huge pages stay off: what they used to gain was these page faults.

## Link-time optimisation

A flat profile in a program of 200 MB suggested instruction cache misses. Thin LTO, with one code generation
unit for each dependency, gave 0.98 on easy panels and 1.01 on hard ones in the same paired test. Its last step
took 19 minutes at low priority. The release profile stays at Cargo's defaults.

## What else the comparison counts

After the two warm-up rounds of `shoal_panels`, an easy panel still missed 7.5 columns in the cache, and took
121 ms. After four it took 70 to 76. The misses are probably the first uses of secondary replicas. Health probes
and table polling add about 70 ms a second over six nodes, whatever the rate of queries.
