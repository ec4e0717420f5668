# K100: identical queries got an outage's error one after another

**Found** by running the Python tests in the default configuration. With hung ledger writes, some of 100 `SELECT 1` had no reply after 60 s.

**Cause.** A leader holds its key until it is accepted. Only a busy error was passed to the waiting queries. After any other, each led in turn and waited for its own timeout.

**Fix.** A query that has waited for over 4 s without a leader being accepted runs by itself. It cannot take the leader's error, which may name that query's ID or be its cancellation.

**Cost.** If a leader is cancelled after over 4 s of planning, the queries that have waited as long are all planned, and each passes admission.

**Test.** The case `identical` of `test_hung_local_writes_block_a_bounded_number_of_threads`.
