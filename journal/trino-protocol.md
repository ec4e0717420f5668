# Trino's protocol without a coordinator

Trino's clients `POST` a statement and then poll `nextUri`. If any node can answer any poll, a dashboard no longer sees a node die.
[protocols.md](../docs/measurements/protocols.md#trinos-protocol) has the current figures.

## Where a statement starts

The protocol has no idempotency key, and clients repeat a `POST` whose reply is lost: Python always, OkHttp on a connection that it has used before.

| Option | For | Against |
|---|---|---|
| In the `POST` | Nobody knows the ID yet, so a short query needs one shared write | A repeated `POST` repeats a write. Planning cannot be cancelled |
| At the first `GET`, under the `POST`'s ID | Starts once, whichever requests are repeated | Another node's plan may win the ID, so the accept record precedes all work, and the manifest is not shared |
| At the first `GET`, under a new ID | The short path, and an immediate reply to the `POST` | Not built: Python keeps the `POST`'s ID, which would name no query, and one token would have two pages |

Dashboards' reads take the first and all else the second. Through HAProxy, with the stand-in's S3 latencies, the same panels had a median of
0.14 s by the first and 0.22 s by the second, before the short path existed. The fear was that a long `POST` would expose Java's client, which
repeats none itself. In 150 s with 15 faults, none of its 2,478 dashboard queries failed, and one of 333 analysts' did. So the length of the `POST`
does not matter. The likely cause is a new connection that HAProxy gave to a paused node, which no node can prevent.

The `POST`'s reply never has rows, even when they are ready. Go's client has no field for them there, and would return an empty result.

## Writes

A conditional create under one ID is not enough. A paused node may hold the first `GET` while the repeated one fails in planning at another.
The client then has an error, and the paused node would later commit. So before a write's error is reported, and when it is cancelled unstarted,
its first step is created as *aborted*. That is the object that already decides between a commit and a cancellation.

## The token

The statement and the session travel in `nextUri`, so an analyst's `POST` costs no write. Proxies log URLs and limit them to about 8 KiB, so the token is
encrypted, and a statement over 4 KiB goes to the ledger. The key could not derive from the cluster's ID, which is the first node's public ID, nor from
`peer_secret` alone, which a local cluster lacks. A public key would let a web page run a statement with one `GET`.

A page is a run of the manifest's files, so its bounds are the same everywhere. It is encoded whole before it is sent, since Python's client does not
repeat a truncated response. A fault of the node or the store gives an empty running page and `Connection: close`, since that client repeats a 503 only twice.

## Metadata

`information_schema` and `system.jdbc` are ordinary tables in this dialect, so clients' queries get Trino's functions and types. Running them in the interpreter
of `pg_catalog` would have given them PostgreSQL's. `SHOW` and `DESCRIBE` do run there, since their text is ours.

## `REPEATABLE READ`

Remembering snapshot IDs and reading them as time travel would use each snapshot's old schema, and has no ID for an empty table or a view.
So the transaction keeps the catalog's objects themselves. The cost is that its queries cannot be forwarded.
