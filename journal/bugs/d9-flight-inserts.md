# D9, D8: Flight SQL inserts into a temporary table were lost or applied twice

**Found by** a tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| 20 equal concurrent inserts were confirmed, and 5 rows kept | A conditional create takes equal stored bytes for its own write, and a state did not name its writer | Each state ends with a new ID |
| An insert got `53000` after it had applied, so retries added 4 rows for 1 | The row count was returned by a second query, which admission could refuse | The ticket holds the count |

**Tests.** `test_each_confirmed_insert_of_equal_concurrent_calls_adds_a_row` and `test_flight_insert_reports_its_row_while_queries_are_refused` in `python/tests/writes/test_session_lifetime.py`.

**Cost.** Such a `FlightInfo` has no query ID, and a node of `1ef05d79` cannot read its ticket.
