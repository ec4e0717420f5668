# Conformance of the client protocols

## Problem

The tested drivers passed, but each uses one path through its protocol. Reading the server against
pgwire 0.45, arrow-flight 60.3 and the behaviour of PostgreSQL 18 showed the mismatches below.

## Decisions

**Compare with the real server.** `python/tests/clients/test_messages.py` sends the same bytes to
Shoal and to PostgreSQL. Written expectations would repeat the misreading that caused each bug.

**One table of portals.** `DECLARE` and Bind had a table each, and a suspended portal held encoded
messages, which no `FETCH` in another format could use. Both are now a position in Arrow batches.

**One parser of values.** Text parameters used Arrow's parsers and literals used our own. The first
set is gone.

**`FlightService` instead of `FlightSqlService`.** The latter answers `GetSchema` with `UNIMPLEMENTED`
and lists eight actions, and neither can be overridden.

## Fixed

| Protocol | Mismatch |
|---|---|
| PostgreSQL | After a failed or cancelled `FETCH`, a held cursor resumed past the lost rows without an error |
| | A Query was cut at a zero byte, and the first part ran |
| | Any error closed all portals, also those that `ROLLBACK TO` should keep |
| | `FETCH`, `MOVE` and `CLOSE` did not find portals, nor Execute and Close cursors |
| | Parse, Bind and Describe succeeded in an aborted transaction |
| | A `WITH HOLD` cursor outlived the rollback of its transaction |
| | A simple query kept the unnamed statement and portal; a completed portal vanished |
| | A stray `CopyData` made the server discard queries until a Sync |
| | `FunctionCall`, and a reported setting of over 30,000 bytes, closed the connection |
| | A cancel request during Describe was lost |
| | Text parameters had another syntax than literals; ISO 8601 durations were refused; binary `-infinity` became a finite date |
| | An empty database name did not default to the user's, and an empty user name was accepted |
| Flight SQL | A batch was split by its mean row size, so a few long rows exceeded a client's 4 MiB limit |
| | `GetSchema` and the four listings of keys were missing |
| | `ListActions` named five unimplemented actions, and not `CancelFlightInfo` |
| | A transaction ID was ignored |

## Left

- Parse does not resolve names. That would cost every query a second catalog lookup.
- A message with a malformed body closes the connection, where PostgreSQL reports an error and continues.
- `DECLARE` and `SAVEPOINT` outside a transaction succeed, savepoint names are not checked, and the
  tag of `START TRANSACTION` is `BEGIN`.
- `client_min_messages` does not suppress the notice with the query ID.
- A `FlightInfo` has no schema, which the protocol allows.
