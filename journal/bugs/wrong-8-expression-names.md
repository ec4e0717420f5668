# WRONG-8: expressions were taken for each other, and aliases hid columns

**Found by** a tester, which is a model. Two `unnest(ARRAY(SELECT …))` returned the first array twice, `ORDER BY a - b - c` sorted by the group key `a - (b - c)`,
and a subquery's alias hid an outer column from its `ORDER BY` and `HAVING`.

**Cause.** DataFusion finds the operands of `unnest`, group keys, sort keys and `DISTINCT ON` keys by names that omit parentheses and subqueries. It resolves an alias
before an outer column. The search for more of this kind found three: `SELECT a AS b, b AS a FROM (…) ORDER BY a` sorted by the other column if the derived table had no alias,
subqueries over different `generate_series` compared as equal, and an alias hid a column from a subscript or a subquery in `ORDER BY`.

**Fix.** Where a `SELECT` has computed keys or `unnest`, `complete_name` adds the missing parentheses and numbers the subqueries. Aliases that another clause could mistake are
renamed, and that clause tries the input, the outer query and the alias in turn. Every derived table and series has a name.

**Test.** `tests/sql/expression_names.slt`.

**What failed.** An alias on only the colliding key stops its repetitions from matching, and DataFusion's sort looks below it anyway. Numbering unnamed tables across the
statement made the repetitions of a subquery unequal.

**Cost.** Inside a subquery in `ORDER BY` or a subquery's `HAVING`, a name no longer means an alias of the enclosing select list. PostgreSQL refuses that too.
