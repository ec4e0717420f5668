# Shortening the catalog check

## Problem

Once scans were cheap, a dashboard query on the `s3` profile spent 60 of its 150 ms in the catalog
check. The check is one round trip, but of four concurrent requests, so it waits for the slowest of
four lognormal latencies. A query that is the first at its node to see a commit pays two more round
trips, for the manifest list and the new manifest. With a commit every 3 s and a poll every 500 ms
that was about one query in eight, and those queries are the p99.

## Options

A Monte Carlo model of the path (check, 25 ms of planning and execution, the manifest's PUT; 12% of
queries find a new version) ranked the options before any was built. Simulated, in ms:

| Change | p50 | p99 |
|---|---|---|
| None | 149 | 319 |
| Plan and execute on the last known snapshot during the check | 124 | 318 |
| Load a new version's manifests before the other three replies | 149 | 308 |
| Send each request of the check again after 8 ms | 132 | 291 |
| No change but 5% of queries finding a new version | 146 | 291 |

Overlapping execution with the check was the first idea and is the best for the median. It does
nothing for the p99, because the slow queries are exactly those whose speculation is wrong, and it
wastes their work. It also needs the scheduler to hold back the accept record and the manifest, and
to withdraw a query. It was not built. Replacing the four requests by one listing was rejected
without a trial: it would be faster on the stand-in, whose listings are as quick as a GET, which is
not a property to rely on in S3.

The last two rows were built. The poller now reads the successor with its probe and makes it the
starting point of lookups at once, and polls every 200 ms within a second of a query.

## Result

Measured on one 8-core virtual machine: 6 nodes, 1,200 queries a minute, 400,000 shipments in 2,000
files, 55 s a run, the two builds alternating and otherwise equal. The two changes were not measured
apart. The third run of the new build was not read before the machine was released.

| Milliseconds | Before | After |
|---|---|---|
| Catalog check, p50 | 59.8, 60.7, 60.8 | 41.3, 41.4 |
| Catalog check, p99 | 170, 160, 167 | 129, 126 |
| Query, p50 | 157, 153, 150 | 135, 133 |
| Query, p99 | 293, 280, 279 | 263, 249 |
| Store requests a query, ledger aside | 7.6, 8.3, 7.8 | 13.7, 14.2 |

The six more requests cost $7 a day at 2,000 queries a minute. The losing duplicate is left to
finish: cancelling an HTTP/1 request closes its connection.
