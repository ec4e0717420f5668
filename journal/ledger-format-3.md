# Ledger format 3

**Problem.** Collection listed each of 16 directories whole within 300 s, so it stopped for good at about 58 million results, and it read every expired manifest.
A download of a 140 MB table stored 780 MB. A 403 of the ledger reached clients as `42501`, and could run a statement under two IDs.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the expiry? | In the ID, so one read finds a manifest. The listing's modification time keeps "counted from the commit" | An index by expiry costs a third write. Deleting after two retentions doubles the storage |
| Random bits | 63: a collision in about 10,000 years at 60,000 a minute | 48, with a checksum, would collide three times a year. So one ID of format 1 in 16 looks like format 3, and an unknown query costs one more read |
| Sharing collection | Each node has its own order of periods; deleted pages are the progress | Leases and cursors need writes, which a full store refuses |
| Expiry of bindings | Sampling from a random key | A pointer in the period costs a fourth write |
| Compression | One zstd frame for each file, at level 1, on the thread that encodes it | Arrow's own compresses each buffer alone. It was not measured |
| Budget of files | Each node lists them, then writes up to a quarter of the limit divided by the nodes | A shared counter needs compare-and-swap, and a write for each file |
| Later features | `requires` in the envelope | Ignoring all unknown fields would let an earlier build serve rows without their policy |
| A refused accept | A peer writes the same record and takes the query over | Planning again under the same ID would mix the outputs of two plans, since the first starts before its accept |
| Stalled lookups | Eight more permits for manifests whose `HEAD` was answered | Reading the header by range costs every larger result a second request |

Pins, fences and the reserved space were to be deleted, about 400 lines. They stay: no default of the budget fits an unknown quota, and without them one large download
would again stop a ledger on a small disk. Two protocols that delete files before the manifest exists, by a token or by a seal, each left a window
in which a delayed commit confirms deleted files.

A keyed or forwarded query now keeps its ID after any step of the store's clock, and a keyed one is dated by its binding. A plain query whose accept turns out to be dated
over half a retention early is still cancelled and replaced, before any client knows it: after a suspend, peers regard it as expired. Writes must therefore be keyed submissions.

## Measurements

**Collection,** with computed keys and simulated time (`SHOAL_COLLECTION_MINUTES=1440 cargo test -p shoal-simulator --test collection`): 60,000 queries a minute, seven days' retention,
three nodes, 10% of requests answered 503, and every second collection killed. In a day it deleted 86.3 million keys, at most 5 minutes late, and read no object.
The comparison with the query log is not part of that run.

**A download** of ten million rows of eight columns, which take 128 MB as Parquet, stores 157 MB instead of 562. Times are for HTTP Arrow with warm caches,
on one node of two threads and three cores, in three alternating runs. They are debug builds with optimised dependencies, on a busy machine.

| Ledger | Uncompressed | Compressed |
|---|---|---|
| The stand-in's `s3` profile | 3.20, 3.15, 3.15 s | 2.79, 2.74, 2.85 s |
| The same, while uploads in flight were counted uncompressed | 3.11, 3.00, 3.10, 3.35, 3.42, 3.26 s | 3.33, 3.34, 3.32, 2.97, 2.88, 3.08 s |
| A local directory | 1.27, 1.28, 0.86 s | 2.14, 1.81, 1.84 s |

So a fast local disk is slower by the CPU time of compression. Extrapolated from one file, level 1 takes 2.1 s of CPU for 151 MB, level -3 takes 1.4 s for 192 MB,
and LZ4 0.9 s for 256 MB, which is already twice the table.

## What failed

- With the minute in the highest bits, the web UI's short IDs were all equal, and zeros in the lowest would have skewed the scheduler's offers. Both ends are random now.
- Deleting `retentions/` also removed the first conditional write, and with it the refusal of a store that ignores `If-None-Match` at start-up. Registration verifies it now.
- A full store changed the simulator's scenarios, and the new seeds found two older bugs. A dead driver's checkpoint that landed 7 s late delayed the deadline of a
  deferred takeover, so a checkpoint now has the time at which it was sent. A node with a full disk failed a query before gossip had shown it a peer.
