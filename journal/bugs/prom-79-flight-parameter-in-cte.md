# PROM-79: Flight SQL refused a parameter that only its value types

**Found** by a tester (a model). Over ADBC, `WITH p AS (SELECT $1 AS n) … WHERE id < n` was `42883` with an integer. `e546c42` ran it.

**Cause.** `CreatePreparedStatement` plans without values, where `$1` is text.

**Fix.** After an error of types or values, a statement with parameters is prepared with text parameters and no result schema. Execution plans with the bound values.

**Test.** `test_bound_value_decides_parameter_type` in `python/tests/clients/test_flight.py`.

**Cost.** Such errors arrive at execution. A client that converts its values to the described types still needs a cast.
