# WRONG-5 and CRASH-7: Flight SQL parameters kept the client's Arrow type

**Found** by two testers (models). `digest = $1` matched nothing for Polars' `large_binary`, and `decimal32` 1.5
equalled 2. A NULL of a huge nested type, 728 bytes long, aborted the node.

**Cause.** Any Arrow type reached the binder, which uses `LargeBinary` for `jsonb` and knows one decimal type.
Building the NULL allocated by the sizes in the schema.

**Fix.** `flight/parameters.rs` maps each allowed type to one of the engine's and refuses the rest, before any value
is built. Strings pass through view types first, so that a dictionary or a view that repeats one string is measured
before it is copied. A message's buffers may not add up to more than its body.

**Test.** `python/tests/clients/test_flight_parameters.py`. It also showed wrong results for `date64`, a large `uint64` and nested strings.

**Cost.** Unions, list views, run-end encoding and dictionaries of nested values are refused. Times are cut to microseconds.
