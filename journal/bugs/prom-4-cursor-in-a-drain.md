# PROM-4: a cursor that outlasted a drain got `57P01`

**Found** by a tester (a model) that read a psycopg cursor for over 20 s after SIGTERM.

**Cause.** Between two fetches the session ended like an idle one, with the error that means that nothing ran.

**Fix.** A cursor remembers its query. A session with unread rows ends with `58030` and the statement that reattaches.

**Test.** `drain_tells_an_unread_cursor_to_reattach` in `crates/server/tests/server/messages.rs`. **Cost.** None.
