# SEC-9: a removed user's idle session got the rights of the next user of that name

**Found** by a tester (a model) that removed a user and created it again as an admin, with another password.

**Cause.** A session checked only that its user's name existed when a message arrived.

**Fix.** An account has a random ID, which a reload keeps only if the name was there before. A session ends when its user's ID differs.

**Test.** `test_session_of_a_removed_user_ends_although_the_name_is_reused` in `python/tests/memory/test_request_memory.py`. **Cost.** None.
