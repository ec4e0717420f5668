# PROM-48: a node of `e546c42` reported a new SQLSTATE as `XX000`

**Found by** a tester (a model): a failed query was `22007` (HTTP 400) at a new node, and `XX000` (HTTP 500) at an old one.

**Cause.** `e546c42` reads any `kind` that it does not know as an internal error.

**Fix.** A manifest's `kind` is a code of the same class that `e546c42` knows, and `exact_kind` has the new one.

**Test.** `failure_is_stored_with_a_sqlstate_that_format_1_knows`.

**Limit.** The two versions agree in the class, the message and the HTTP status. An old node cannot report a code that it lacks.

**Cost.** One more field in such a manifest.
