# WRONG-51: `o.customer.name` read a joined table called `customer`

**Found** by a tester (a model).

**Cause.** DataFusion first reads the name as `namespace.table.column`, and a table without a namespace matches any.

**Fix.** If the first part is a `FROM` item too, the binder prefers the field of its column (`syntax/field_names.rs`).

**Test.** `python/tests/sql/test_struct_fields.py`. **Cost.** None.
