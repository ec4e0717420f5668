# An integer parameter was a position in `ORDER BY` and `GROUP BY`

**Found** by a tester (a model). In Trino's dialect, `ORDER BY ?, x DESC` with the value 1 sorted by the first column. Trino treats a parameter as a constant.

**Cause.** `substitute_parameters` puts `(1)` in the text, which is a position.

**Fix.** A number that starts a key becomes `(+1)`, which is an expression. Other parameters, such as those of `LIMIT` and `OFFSET`, stay literals. Treating `(1)` as a constant was rejected, because Trino's parser drops the parentheses.

**Cost.** `SELECT x … GROUP BY ?` now fails, because `x` is no key.

**Test.** `test_integer_parameter_is_not_a_position` in `python/tests/clients/test_trino.py`.
