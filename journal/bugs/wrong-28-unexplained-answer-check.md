# WRONG-28: a failed answer check left no evidence

**Found by** the project's own mixed benchmark, at `--rate 220` with one slow CPU. The check failed, and its output was not kept.
A tester (a model) then found no mismatch in 2,820 answers at a smaller scale.

**Cause.** That of the failure is unknown and cannot be recovered. "Failed" covers a wrong row, a stale snapshot, an error in DuckDB
(another run's check failed when DuckDB's disk was full) and a killed checker. The evidence was lost because the checker only printed, at most
20 mismatches without their rows, and the next run deleted the record, the lake and the nodes' logs.

**Fix.** `shoal_check` saves every mismatch with both answers. `shoal-bench` saves the checker's output and exit status, also on each machine
of a distributed check, and refuses to start a run in a directory whose check failed. `shoal_verify`, `shoal_conformance`, `shoal_panels`,
`shoal_peers` and `shoal_careless` save their failures through the same function. `shoal_faults` and `shoal_heavy` already check saved records.

**Tests.** `python/tests/tools/test_check_evidence.py`.

**Repeated** at `5042be5` with the original's data for each node, its seed and its total rate, on a loaded machine: `shoal-bench run --mixed --shipments 18000000 --nodes 6 --threads 4
--memory-limit 12GiB --seed 1 --rate 220 --warm-up 60s --duration 200s --slow-nodes 1 --slow-kind cpu --slow-from 80s --slow-move-every 30s`. All 949 answers matched DuckDB.
Another 25 queries of the warm-up were refused.

**What remains.** Nothing here shows that the answer was right. DataFusion's operators still make false claims of keys and orderings, which
Shoal hides from the optimiser (plan-properties.md); only more generated queries can find one that gets through.

**Cost.** `shoal-bench` prints the checker's output when it has ended.
