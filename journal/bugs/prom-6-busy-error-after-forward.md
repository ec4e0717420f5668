# PROM-6: a busy error could hide an accepted query

**Found by** a model, by reading. `test_refusal_after_an_unanswered_forward_is_not_a_busy_error` reproduces it with a peer whose writes stall, and failed before.

**Cause.** A node that had forwarded a query, and got no answer, returned its own `53000`, or `57014` from its own planning. Both promise that nothing was written.

**Fix.** It returns the peer's answer if one comes within 2 s more, and otherwise `58030`, which means that the outcome is unknown, with the query's ID.

**Cost.** In an overload with a failing peer, some refusals become `58030`.
