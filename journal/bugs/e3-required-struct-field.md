# E3: a struct with a required field could not be assigned

**Found** by a tester (a model). In PostgreSQL's dialect, even `INSERT INTO t SELECT * FROM t` gave `0A000` for such a table. `1ef05d79` has it too.

**Cause.** Queries treat each nested field as nullable, and DataFusion refuses a cast from a nullable field to a required one.

**Fix.** The assignment's cast keeps the source's nullability, and the writer checks the values.

**Cost.** None. **Test.** `test_required_fields_of_nested_values_can_be_assigned`.
