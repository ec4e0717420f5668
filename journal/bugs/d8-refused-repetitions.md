# A write committed after its client had got a definite error

**Found** by a tester (a model), first in a recorded history: one of three requests with one key got `42501`, and another committed 0.3 s later.

| Bug | Cause | Fix | Test in `writes/test_keyed_writes.py` |
|---|---|---|---|
| A repetition was refused, and the first request's accept record then arrived | A key with a binding and no query counted as unused | It gives `40003`. After 60 s the refusal replaces the binding, and at once if that is its own, which at first turned `53000` into `40003` | `test_repetition_fails_only_if_a_stalled_request_cannot_commit` |
| The same, while the first request was planned | A refusal left no record | It takes the key's next generation, so the first request's binding fails | The same |
| `shoal sql` printed the refusal of its second attempt | It forgot the first | A write ends with `40003` after an attempt without a reply. It also repeats a request after `40003` | `test_shell_reports_an_attempt_that_may_commit` |
| A client that reattached got `58030` | A node knew only the writes that it had accepted | A write's ID says that it is one | `test_reattach_to_a_write_without_the_ledger_has_an_unknown_outcome` |

**Open.** A request that reads its key only after the refusal looks like a client's next try. Making the refusal the key's outcome would stop both, but clients repeat a request with its key after `53000` and `58030`.
The manual says which outcome is final.

**Cost.** A listing and a write for each refused keyed write, which is `40003` while the ledger is unavailable. A refusal fails the concurrent requests with its key.
