# CRASH-4: two statements of 550 bytes blocked a node for good

**Found** by a tester (a model), with 40 nested calls of `position(x, 'a')`.

**Cause.** sqlparser reads such an argument twice at each level, and statements under 32 KiB were parsed on the
runtime's threads, with no limit.

**Fix.** The dialect's hook for the start of an expression counts steps, and fails with `54000` after 10,000 and 16 for each
token. A count gives the same outcome on every machine, which a deadline would not. From 4 KiB a statement is parsed on a blocking thread under an
account, which a cancel request and the memory guard can stop.

**Test.** `test_parser_backtracking_is_limited` in `python/tests/memory/test_request_memory.py`.

**Cost.** A thread switch for statements from 4 KiB.
