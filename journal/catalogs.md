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
