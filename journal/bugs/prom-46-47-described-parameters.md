# PROM-46 and PROM-47: statements with parameters could not be described

**Found by** a tester (a model). `id BETWEEN $1 AND $1 + $2` failed with `42883`, as did `$1 * $2` over Flight SQL; `e546c42` answered both.
`percentile_cont($1::float8[])` failed in asyncpg.

| Cause | Fix |
|---|---|
| All operands of `BETWEEN` were bound before its first comparison typed `$1`. So `weight BETWEEN $1 AND $1 + 1` also made `$1` an integer, and `CASE x WHEN $1` did likewise. | The pass that infers types binds the comparison first (`reorder_comparisons`). |
| `$1 * $2` was refused for all clients, because asyncpg would cut 1.5 to an assumed `integer`. | The description assumes `integer` as a last resort and carries the error. Only Describe and a Bind of untyped bytes raise it. Flight SQL's values keep their types, and text that is no integer fails. |
| A NULL array of fractions, which stands for the parameter in a description, was bound as one fraction. | Any array gives an array, also a NULL or an empty one. |

**Test.** `python/tests/clients/test_parameters.py` and `test_flight_parameters.py`.

**Cost.** Each assumed type costs a description up to two more logical plans.
