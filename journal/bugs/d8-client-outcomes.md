# D8: a client got a definite error for a write that committed

**Found** by four testers (models), and in the project's records (K86).

| Trigger | Error |
|---|---|
| A forwarded `CREATE TABLE AS` whose reply took over 2 s, or two requests with one `idempotency_key` | `42P07`, about the statement's own table |
| A reload that changed the user's grants or policies during the write | `42501` |
| A poll of Trino's protocol at a node with a new `peer_secret` | `42704` |
| A failed accept record, a drain or an isolated node | `58030`, although the manual says that only `40003` leaves the outcome open |

**Cause.** A write's outcome took the path of a read, on which any step may fail and the client simply asks again. Only Trino's protocol looked the ID up
after a failed submission.

**Fix.** `NodeService::submit_write` serves all protocols. A statement counts its attempts to write an accept record, here or at a peer. If an error follows one
that was not refused, the node looks the ID up, aborts the write in the ledger and looks again, through a peer if it must. It returns the write, or the error
once that is final, or else `40003`. Trino's requests share an ID and retry it, so they call the same resolution when they give up. A keyed write is looked
up again but never aborted, since the abort would become the key's outcome. After the accept, an error of the delivery or of a cancel becomes `40003`.

A write's own user gets its row count whatever their grants are by then, and its error without the message. PostgreSQL's `Sync` no longer ends a removed
user's session before the statement's reply is complete. An upload stays after `40003`.

A `nextUri` has a second token without the statement, under a key from the ledger alone. It is in the segment that nodes of `1ef05d79` ignore, so both versions
read each other's URIs. Deriving the only key from the ledger was rejected: whoever reads the ledger could then start a statement as any user.

**Still so.** A statement whose `POST` and first `GET` reach nodes with different secrets fails, with a definite error. A dashboard's repeated `POST` runs its
read twice, since the protocol has no idempotency key. An HTTP or Flight SQL request for the result at another node than the one that accepted the write can fail
with `58030` if that node cannot read the ledger, and so cannot know that the ID is a write's.

**Test.** `python/tests/writes/test_write_outcomes.py`.

**Cost.** A failed submission can take two lookups, one ledger write and up to 8 s more. A `nextUri` is about 70 characters longer. Whoever can read the ledger
can forge one that reads or cancels a query.
