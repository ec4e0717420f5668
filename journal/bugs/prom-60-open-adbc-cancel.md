# PROM-60: `adbc_cancel()` leaves the query running (open)

**Found by** a tester (a model). The client gets `CANCELLED`, and `system.queries` still shows `running`.

**Cause.** The driver sends no `CancelFlightInfo`. It aborts `DoGet`, which counts as a disconnect.

**Attempt.** A proxy recorded the HTTP/2 frames of the driver. `adbc_cancel()` and a fetch timeout each send one `RST_STREAM` with the code `CANCEL`, and nothing else.
Cancelling on that frame would also end the queries of clients that abort a wait in order to reattach, which the manual promises to keep running. No code was changed.

**Test.** `python/tests/clients/test_flight_cancellation.py` is expected to fail.
