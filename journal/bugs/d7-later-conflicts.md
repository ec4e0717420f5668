# Three statements discarded confirmed data

**Found** by a tester (a model).

| Bug | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A replacement that read its table as the branch `main`, or through another catalog, lost a concurrent `INSERT` | The read was recorded by name | It is also recorded by UUID. The check then starts at the target's snapshot, because the other name may be an old copy | | `test_replacement_conflicts_if_it_has_read_the_current_rows` |
| That fix missed a read as of `now()`, and another name under `REPEATABLE READ` | Its check began after the transaction's snapshot | A pinned name of the UUID must be unchanged | A lookup | The same, and `test_repeatable_read_of_another_name_conflicts_with_a_replacement` |
| A transaction's `DROP` discarded an `INSERT` that committed during `COMMIT` | The plan had only the UUID | It has the snapshot too, which is checked under the private name | Glue checks just before its request, so a commit during that is still discarded | `test_drop_in_a_transaction_spares_a_commit_during_its_own` |
| The cleanup of a creation of over 4,096 files deleted them if it did not find the table | A new table that was not found counted as never created | It does so only if no request was sent | The loser of two creations leaves its files | `test_files_of_a_creation_stay_if_its_table_is_not_found` |
