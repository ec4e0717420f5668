# PROM-17: one user's HTTP connections make HAProxy close everyone's sessions

**Found by** a tester (a model). With a quarter more clients than `max_connections`, the probe got 503 at every node, and HAProxy
cut all PostgreSQL sessions.

**Cause.** A full listener answered every path with 503, and a refused connection kept its share of the reserve for 5 s.

**Fix.** A full listener still answers `/health/ready`, and a refusal closes its connection.

**Test.** `test_full_http_listener_answers_probes`.

**Cost.** None measured.
