# H1: a schema change or a lambda changed what a policy's names meant

**Found** by a tester (a model). With `tenant IN (SELECT tenant FROM members …)`, renaming `members.tenant` showed every tenant's rows. So did adding a column that captured an outer name, and a lambda parameter named like a column of the entitlements view.

**Cause.** Policies had SQL's ordinary scoping, in which an unqualified name moves between tables without an error. `run_isolated` reset three named fields and kept the lambdas' environment.

| Option | Result |
|---|---|
| Record each name's table in the ledger at the first use | Keeps all policies working, but not if the change precedes that use |
| Require a qualifier for outer columns only | Misses the capture: once the inner table has the column, the policy looks right |
| Also require one for a column that both tables have | Chosen, in `bind/policy_names.rs`. A select item or key that reads one column is exempt, since its outer meaning would not use the subquery's table |

`NATURAL` joins are refused in a policy for the same reason. `run_isolated` now lists every field of the binder, so a new one does not compile until it is classified.

**Test.** `security/test_policy_scopes.py`, which also renames, adds and drops columns at random under filters and masks.

**Cost.** Some policies need qualifiers, which the changelog says and the error spells out. `test_policy_errors.py` had such policies; they were qualified, and their expected rows are unchanged.
