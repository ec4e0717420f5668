# Catalogs and vended credentials

## Problem

Trino has no Hadoop catalog, so a Trino team's tables are in REST, Glue or a SQL database. A REST
catalog may be the only source of storage credentials. Any node may run any task, and a plan is
written to the ledger, so the usual place for credentials, the plan, was ruled out.

## Where workers get credentials

| Option | Verdict |
|---|---|
| In the plan | They reach the ledger, and expire before a late takeover |
| From the driver, in a peer message | A takeover needs a second path, and a slow driver delays every scan |
| **Each node asks the catalog, by the table name that its scan already has** | Chosen. One request per node, table and 10 minutes, and no new message |

Credentials are attached to directories inside `Storage`, so the readers of manifests, footers and
delete files did not change. The specification allows a prefix as short as `s3`. Registered as given,
one table's credentials would capture every other table's reads, so prefixes are narrowed to the
table's locations.

What failed: renewals were limited to one a second for each table, and a table that was dropped and
created elsewhere within that second was read with the node's own credentials. A renewal is now
immediate when the previous one did cover its file.

S3 error documents can repeat the session token after `</Message>`, and a failed query's error is
saved in the ledger, so the text is cut there. This rests on recalled AWS responses, not on a test.

## Lookups

The Hadoop tracker polls, and shares no lookup. Polling a REST server or Glue from 400 nodes would
cost far more requests than the queries do, so these catalogs are asked only by queries, and
concurrent queries share the next request. That adds up to one round trip. It was not measured.

SeaweedFS gives a recreated table's metadata files their former names. A cache keyed by
`metadata-location` would serve the dropped table, so a REST response is keyed by a hash of its
content.

## Libraries

`iceberg-catalog-*` would bring a second Arrow, and the Glue crate lags a version and needs the AWS
SDK. The read-only part of each protocol is three requests. Glue is signed by `object_store`.

No package of Polaris, Lakekeeper or Nessie's server was found. conda-forge's SeaweedFS has a REST
catalog without OAuth2 or vending, and accepts no write in its first 15 s, so the suite starts it
first and tests it last.

## One retry loop and one renewal

The ledger had a loop of its own, because the simulator needs one without a clock. Both now use `retry`, and keep
only their budgets. Three renewals (the node's provider, OAuth2, vended keys) became `RenewingSecret`.

A load test that stalled one lookup during throttling found a gap in the store's version of the loop: both hedges
got 429, none was retried while the first request was pending, and all queries of the table waited for its 10 s
timeout. A failed hedge is now retried like any request.

A vended prefix may be as short as `s3` although its keys read one table. Narrowing it to the table's directories
lost imported files, and applying it globally lets one table's keys replace another's. Reads name only a URL, so a
file outside every table's directories tries the tables in use, the latest first, and its directory remembers the
one that worked. Passing the table with each read would be exact, but touches every reader.
