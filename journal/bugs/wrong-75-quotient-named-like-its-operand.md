# WRONG-75: two references to a `WITH` query had different quotients

**Found by** a tester (a model). With `rate / 12 AS rate`, a self-join dropped rows. It was a regression of WRONG-62.

**Cause.** One map of inexact columns, keyed by unqualified name, served the whole plan.

**Fix.** Origins follow each node's inputs, subqueries and outer queries (`binder/decimal_origins.rs`).

**Test.** `python/tests/clients/test_numeric_scales.py`.
