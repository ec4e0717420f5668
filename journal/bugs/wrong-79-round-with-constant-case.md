# WRONG-79: `round` with a constant `CASE` as its digit count kept its operand's scale

**Found by** a tester (a model). Its text was `198.0000000000000000`. It was a regression of `4fd7344`.

**Cause.** The binder did not evaluate `CASE`, so it chose the kernel for a variable digit count.

**Fix.** `evaluate_conditional_constant` evaluates it.

**Test.** `python/tests/clients/test_numeric_scales.py`.
