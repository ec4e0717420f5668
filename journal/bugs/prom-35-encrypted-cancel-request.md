# PROM-35: libpq reports an encrypted cancel request as failed

**Found by** a tester (a model). With TLS, psycopg's `cancel_safe()` cancelled the query but raised "unexpected eof while reading".

**Cause.** The node dropped the connection of a cancel request without TLS's `close_notify`.

**Fix.** It shuts the stream down first, as it already does after an error at start-up.

**Test.** `test_encrypted_cancel_request_stops_the_query_without_an_error` failed before.

**Cost.** None.
