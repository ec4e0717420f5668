# PROM-18: HAProxy never closes a paused node's sessions that began in an outage

**Found by** a tester (a model).

**Cause.** Sessions that are opened while no node is ready stay in the backend `live`, whose TCP check a paused process passes.

**Fix.** That backend probes over HTTP, accepts either answer, and closes the sessions of a node that gives none.

**Test.** `test_every_haproxy_backend_closes_the_sessions_of_a_silent_node` checks the file. The tester's script ran it in HAProxy.

**Cost.** A second probe of each node every second.
