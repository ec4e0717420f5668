# Drains, and one user's share of a node

A rolling restart broke 7% of the queries on pooled connections: a node exited when its scheduler was idle,
whatever its clients were doing.

## When to end a PostgreSQL session

| Option | Verdict |
|---|---|
| At once, if no statement is running, as PostgreSQL does | It can fall between a pool's validation and the query, which then fails |
| Only at the end of the grace period | Every drain takes 20 s, and ends with the same race |
| At a validation query, or after 1 s of silence | Chosen. Pools that validate saw no error |

## What failed

- **Listening until the node was idle.** Clients without a load balancer reconnected to the draining node, and
  their `SELECT 1` kept it busy for the whole 20 s. The listeners now close 1 s after the older connections.
- **Closing a Flight connection after its last frame.** The client's window updates were unread, so the kernel
  reset the connection and the client lost rows that it had not read. Sockets are now read to their end first.
  The error for an oversized message was lost in the same way.

## Quotas

A limit for each user would break the promise that all 4,096 connections may share one user. So a quota has a
reserve above its limit, of which a user may take about half of what is left. Connections and unread results use
the same type. With 100 clients that stopped reading, a 1 GiB node used to pass its limit, and now stays under it.
