# D9, K4: an expired Flight SQL session continued as an empty one

**Found by** a tester (a model). An ADBC session whose only call was a temporary ingest of `t` expired. Its `DROP TABLE t` then dropped the permanent `public.t`, in 24 of 28 sessions.

**Cause.** ADBC often keeps its first token, which is not stored. Once the states were deleted, that token looked like one that had never changed anything.

**Fix.** The first change writes the empty object `sessions/<id>`, which stays for a year. A token with a marker and no state gets `42704` for each statement that could name a temporary object, and runs all others.
After that year, any token without a state gets the error.

**Rejected.** Failing every old token without a state needs no marker, but would break read-only connection pools after a day.

**Tests.** `test_session_that_has_lost_its_objects_gets_an_error`, and `first_token_of_an_expired_session_is_not_an_empty_session` in `crates/ledger`.

**Cost.** One more round trip to the store in a session's first change, an empty object for a year, and two listings in each collection.
