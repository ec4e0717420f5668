# M7: a metastore that never answered failed queries only after 22 to 60 s

**Found** by a tester (a model), as a lead, at `1ef05d79`. With a healthy second replica, queries took up to 20 s.

**Cause.** Each operation had three attempts of 10 s, and a query first waited for the lookup in flight. The socket timed out just after its request, so the retry
still went to the hung replica.

**Fix.** An operation of any catalog service ends after 17 s. A query that has waited 7 s for a lookup shares its failure. The socket times out first.

**Cost.** A service that needs three attempts of over 6 s now fails the query.

**Test.** `hung_service_fails_each_lookup_within_the_documented_time`. None covers the replica, which would take 10 s.
