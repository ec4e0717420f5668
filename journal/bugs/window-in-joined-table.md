# A recurring join with a window over a small table was wrong

Found by a tester, which is a model, before any release had the bug.

A panel joined its facts with the top three rows of a small table, by `row_number()`. Once it was evaluated incrementally, one appended row gave four.

A build side is followed by key if its key column can be traced to a scan. When [that trace learned to pass windows](../incremental-shapes.md), for the probe side, it passed them on the build side too.
So only the probe rows with a changed row's own key were computed again, though a window changes the rows of other keys.

Now each operator of a followed build side must map its rows independently, which excludes windows and limits. Any other build side is part of the state's key, as before: a commit to its table costs a full run.

The test is `test_changed_row_of_a_joined_window_affects_other_keys` in `test_incremental_queries.py`.

The other callers of the trace were read, and need no such check:

| Caller | Why a window is harmless |
|---|---|
| The probe key of a joined table or subquery | A window there is above an inlined shuffle, so a changed row's whole partition, or its neighbours, are computed again |
| The key of an inlined shuffle, and of recomputed groups | They follow the probe side of a scan's stage, whose tasks may get any subset of its rows |
| Moving bounds | They are followed only into the tasks' scan, a followed build side, or a shuffled input, all of whose changed keys are computed again |
