# PROM-11: expired results and leftover files were never deleted

**Found by** two testers (models).

| Case | Cause | Fix |
|---|---|---|
| Nodes that live briefly served expired results for ever | The first collection came after a 24th of the retention, and only a collection expired anything | Lookups expire by the record, and a node's first turn comes after 0.5 s |
| A `file://` ledger kept `<key>#1` after a crash | `object_store` hides its staging files from listings | Collection reads the directory itself |
| `--result-retention 0` listed in a loop | The interval came from the raw flag | The flag is raised to one minute in one place |
| A slow listing of `active/` stopped collection | It preceded other steps | It comes last |

A dead node's unused result files still stay until their query expires, as the manual says.

**Tests.** `test_new_node_deletes_expired_results_and_interrupted_writes` and `test_query_may_not_run_for_longer_than_its_retention` failed before.

**Cost.** A starting node lists the whole ledger with a probability of one in the number of members.
