# WRONG-43: `SELECT address.city` gave a column called `customers.address[city]`

**Found** by a tester (a model). A later `city` was refused, or silently meant a column of an outer query.

**Cause.** Every dotted name was taken for a table's column, which needs no alias, so DataFusion's name for the field access stayed. An outer column
in a derived table likewise kept the name `outer_ref(…)`.

**Fix.** A dotted name gets an alias unless it is a column of a table of its own `SELECT`. Beside a wildcard that has the same name, both keep it.

**Test.** `test_struct_field_names_its_column` in `python/tests/sql/test_valid_queries.py`, and `tests/sql/scopes.slt`.

**Cost.** The header of such a result column changes to the field's name.
