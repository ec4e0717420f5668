# A new node repeats a refused task without a delay (open)

**Found** by a model, because a test of `writes/test_commit_races.py` depended on its position in the file. `96e266c6` has it too.

**Cause,** by reading. A task that the store refuses is left to another node. In its first 2 s a node does not know that it has no peer, so it takes the task again at once.

**No fix was tried,** and it has no expected failure. That file's fixture waits for those 2 s.
