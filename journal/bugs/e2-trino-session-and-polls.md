# Four small bugs of sessions and polls

**Found** by three testers (models).

| Bug | Cause | Fix | Test, in `python/tests` |
|---|---|---|---|
| One page of Trino's protocol was sent after its grant was revoked (H6) | The page had been read ahead | It is discarded if the users were reloaded since | `test_page_that_was_read_ahead_needs_the_grant` |
| `DELETE` on the first `nextUri` returned 204 although the node could not reach the ledger (E2) | The error was discarded | An error that another node might not get is returned | `test_write_whose_accept_is_unconfirmed_has_an_unknown_outcome` |
| `query_max_execution_time` lifted `query_max_run_time`, and a timeout was `USER_CANCELED` (E2) | Both were one setting | The session keeps both, and the shorter applies | `test_shorter_time_limit_applies` |
| A driver's cached statement kept its dialect after `SET shoal.dialect` (A7) | Its tree was reused | It is parsed again in another dialect | `test_cached_statement_follows_the_dialect` |

**Cost.** After a reload, one page of each transfer is read twice.
