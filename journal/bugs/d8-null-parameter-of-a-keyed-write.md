# Ruled out: a keyed write takes the parameter NULL for the string `NULL`

**Suspected** by a model, from the code. A snapshot records a hash of its write's key, SQL and parameters as text, and DataFusion prints both values alike.

**Evidence.** Only `POST /v1/queries` accepts an `idempotency_key`, and it refuses parameters. Every other write is hashed with its query's ID, which two different requests never share.
A fix that quoted strings was written and dropped, because no request could show the difference. It is needed if that endpoint ever accepts parameters.
