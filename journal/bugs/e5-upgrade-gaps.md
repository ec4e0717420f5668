# E5: gaps in the upgrade from `7cca302`

**Found** by a tester (a model). Two of its scripts seemed to pass for a while because they were given `1ef05d79` as the earlier build.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under a bucket policy with the changelog's prefixes, a node did not start, or Trino's protocol gave 503 | The step omitted four keys, and the step from `1ef05d79` one more | The steps and the format's page name them all | `test_manual_names_each_prefix_that_a_bucket_policy_must_allow` |
| A result's files were never deleted if an old node had bound its `idempotency_key` | The query kept the old ID, and today's file names under such an ID matched no known key | They do | `only_keys_in_the_ledgers_formats_are_its_objects` |
| The query log's new columns were `42703` | See [the log's rows](d12-query-log-rows.md) | | |

**Cost.** None. Files that were left behind expire now.
