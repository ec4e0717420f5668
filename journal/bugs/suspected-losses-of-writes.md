# Five suspected losses of writes

Testers (models) had no time for these leads.

| Lead | Result | Cost | Test |
|---|---|---|---|
| A keyed `DELETE` of no rows runs again after a restore | Reproduced: it deleted later rows. It added no snapshot, so nothing recorded its key. A keyed write now adds an empty one. As an `append` that failed concurrent row changes, as a tester (a model) found, so it is a `replace` | A commit, which still fails a transaction's drop or replacement with `40001`. `shoal sql` always sends a key | `test_keyed_delete_of_no_rows_is_not_repeated_by_a_ledger_that_lacks_its_key` |
| `DROP` when a REST catalog answers 409 or 500 | A drop that kept failing was repeated for 60 s, and left the table under its private name. The table now gets its name back then. Doing so after 4 s let a proxy's late copy of the first rename hide it again, as a still later copy can. Error replies to applied requests give success | | `test_drop_that_keeps_failing_leaves_the_table_under_its_name` and the next |
| A creation ends with `40003` | No loss: a request without a reply is never repeated. Repeating it for 5 s was tried and undone, because a tester (a model) then got one creation twice by a rename or a drop in between. If its node dies, the outcome came up to 60.3 s later, and now after 52 s. If the lake then hangs too, an `INSERT`'s still took 71 s | An inherited commit has 8 s less | `test_inherited_commit_ends_before_the_takeover_timeout` |
| `XX001` after a rollback across a replaced partition type | No loss, see below | | |
| A partitioned write's sort fails with a small `--spill-limit` | No loss. With 512 MiB of memory, 2 million rows in 100 partitions failed with `53200` at limits of 1, 16 and 64 MiB. The error named the limit, and no row or file stayed. At 1 GiB it wrote 100 files | | |

**The rollback.** A replacement keeps a column's ID, and a rollback keeps the current schema, so the old files have a type that it cannot be promoted from.
Eleven pairs of types were tried. Three promotions gave the right rows. The other eight gave `XX001`, and PyIceberg failed on seven of them. Time travel read the old rows in all.
A new ID for the column would instead read them as NULL.

**Open.** A statement without a snapshot, such as `DROP TABLE`, has no place for its key outside the ledger, so a ledger that lacks the key runs it again.
