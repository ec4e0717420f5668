# SEC-5: Flight connections that never logged in stayed open

**Found** by a tester (a model): silent connections were open after 420 s, and enough of them locked every user out.

**Cause.** Only the TLS handshake had a deadline, and HTTP/2 pings start after the preface.

**Fix.** A connection is closed 60 s after its accept, or 2 s after a drain asks it to end, unless a call has authenticated.

**Test.** `connection_without_a_login_is_closed` in `crates/server/tests/server/flight.rs`.

**Cost.** A channel that stays unused for a minute after it connects must reconnect, which gRPC does by itself.
