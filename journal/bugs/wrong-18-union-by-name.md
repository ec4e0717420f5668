# WRONG-18: `UNION BY NAME` ignored `TimeZone`

**Found by** a tester, which is a model. In Tokyo, a `timestamp` beside a `timestamptz` was 9 hours off.

**Cause.** DataFusion gives each operand the schema of the union, so the binder saw nothing to convert. Computed columns of the outermost query also had numbered names, and did not match.

**Fix.** The binder restores each operand's types first, and the operands keep their names.

**Test.** The last records of `tests/sql/extensions/operator_keys.slt`.
