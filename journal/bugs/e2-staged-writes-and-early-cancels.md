# Two needless errors of writes (open)

**Found** by a tester (a model) who checked recorded histories. Neither writes or loses a row. No fix was tried, and the causes are from reading.

| How it showed | Cause |
|---|---|
| At a node whose access to the lake is denied, a batch, `BEGIN; INSERT` and `COPY` fail, while single statements go through a peer | `stage_write` and `describe_upload` plan only at the client's node. `1ef05d79` served a batch, one commit at a time. Atomic batches stay, since a partly applied one was worse |
| 21 of 160 writes that Trino's `DELETE` cancelled ended with `40001` | A cancel before the accept record writes the step `Aborted`, which has no cause. `1ef05d79` has it too |

**Tests.** Two expected failures in `writes/test_write_outcomes.py`.
