# The S3 stand-in's storage and fault model

**Problem.** Benchmarks need S3's tail latency and the ledger needs its ambiguous write outcomes, on
one machine, over files that generators and DuckDB use directly.

**Plain files without an index.** An index or sidecar would go stale when another program writes a
file. An MD5 ETag would need a full read of each such file. The ETag is therefore a hash of inode,
size and modification time. Kernel timestamps are coarse and inodes are reused, so the server gives
each of its writes a unique modification time; otherwise two quick overwrites could restore an old
ETag and let a stale `If-Match` pass. This was reasoned, not observed.

**Any credentials.** The plan was to let `s3s` decode `aws-chunked`. Its source shows that it does so
only while verifying a signature, which needs the secret key. The server now removes the signature
and decodes the framing and checksum trailers itself.

**Late writes are conditional only.** A late unconditional PUT can undo a later write to the same
key, such as `version-hint.text`, and no retry policy repairs that. PyArrow and pyiceberg must work
with their defaults, so only conditional writes arrive late. That covers the hazard for the ledger:
a read-back finds nothing, and then the write lands. A stall delays only the reply, for the same
reason.

**What MinIO taught.** The first conformance run had 7 failures in 160, all on MinIO 2025-01-20:

- A PUT with `If-Match` on a deleted key creates the object, where S3 answers 404. Nothing in Shoal
  may rely on that 404.
- A listing with `max-keys=1` whose prefix is exactly a key returns that key and claims to be
  complete, although longer keys match (6 failures). The test now checks prefix and paging in
  separate listings.

**Fidelity.** `s3` quantiles over HTTP were within 7% of the profile up to p99.9 (docs/contributing/store.md).
`express` was measured twice, both times at a load average over 20 on 32 cores, and its tail matched
in neither: GET p99 was 15.4 ms and 7.5 ms against 5.6 ms. It has not been measured on idle cores.

## The latencies of the `s3` profile

The example `measure` sends 50,000 PUTs and 50,000 GETs of 1 KiB over 250 loopback connections. The figures, recorded at commit `4b28a07`, are from one run on a
32-core AMD EPYC virtual machine that other work kept busy (load average 24), so they include scheduling delay.

| Milliseconds | p50 | p95 | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|
| GET, profile | 27.0 | 74.9 | 114.2 | 183.4 | |
| GET, measured | 27.7 | 76.1 | 119.1 | 195.0 | 6,642 |
| PUT, profile | 65.0 | 106.5 | 130.6 | 164.3 | |
| PUT, measured | 66.1 | 108.0 | 133.6 | 168.8 | 9,732 |
