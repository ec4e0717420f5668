# WRONG-35: a later cast decided the type of a parameter that was first compared with a string

**Found** by a tester (a model) in the fix of WRONG-5, before its release: `$1 = '' OR day >= $1::date` was `22P02`, and `$1 < '10'` beside `$1::int` compared numbers.

**Cause.** Operands that are all untyped left the parameter's type open. PostgreSQL makes it `text`.

**Fix.** A parameter that is unified only with string literals and NULL is text.

With the empty value itself, `$1::date` still failed, because the binder parses a constant as it meets its cast. PostgreSQL never evaluates it. Such a cast now becomes
an expression that fails (`binder/deferred_errors.rs`), and the error is raised if the optimiser does not remove it. That query is optimised twice, and
`false AND id = $1::int` no longer fails for an invalid value.

**Test.** `python/tests/clients/test_text_parameters.py`.
