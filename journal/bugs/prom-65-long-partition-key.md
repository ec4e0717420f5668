# PROM-65: a text partition column beside a number of 20 digits overflowed

**Found by** a tester (a model). `sim = 89490200001234567890` was `22003`. It was a regression of WRONG-69.

**Cause.** The common type was `numeric(38,19)`, which has 19 integer digits.

**Fix.** It has 76 digits if the number needs more (`widen_type`).

**Test.** `python/tests/sql/test_text_comparisons.py`.
