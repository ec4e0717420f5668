# CRASH-7: one Flight SQL parameter aborted the node

**Found by** a tester (a model), with a NULL of a huge nested type in a message of 728 bytes.

**Cause.** Building the NULL allocated by the sizes in the client's schema.

**Fix.** A parameter's type is checked before any value is built. [WRONG-5](wrong-5-flight-parameter-types.md) has the same fix, and its cost.

**Test.** `python/tests/clients/test_flight_parameters.py`.
