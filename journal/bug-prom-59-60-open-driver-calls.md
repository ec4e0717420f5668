# PROM-59 and PROM-60: calls of asyncpg and ADBC (open)

**Found by** a tester (a model). No fix was tried.

| Case | Cause, from reading |
|---|---|
| `coalesce(token, $1::uuid)` fails in asyncpg | It is described as `uuid`, and the executed plan has `bytea`. |
| asyncpg's float for a `numeric` parameter is refused | It has about 50 digits, and the limit is 38. |
| `adbc_cancel()` leaves the query running | The driver aborts `DoGet`, which the server cannot tell from a disconnect. |

**Test.** For the first and the last, tests in `python/tests/clients/test_parameters.py` and `test_flight_cancellation.py` are expected to fail.
