# D11: a row filter or a mask saw a `jsonb` column as text

**Found** by a tester (a model). The mask `b || '{"ssn":"***"}'::jsonb` concatenated two texts, and so showed the real value. The filter `b -> 'level' < '5'` showed a row that the same `WHERE` hides.

**Cause.** [JSON columns](d11-json-columns.md) were not parsed inside a policy, so that its `*` passed on the stored text.

**Fix.** Only the `*` of the generated wrapper passes on the text. Filters, masks and their subqueries read the declared type. An invalid document hides its row or makes the mask NULL, like any other failure.
`EXISTS` drops its select list, so that `NOT EXISTS (SELECT * …)` stays infallible.

**Cost.** A policy parses each `jsonb` value that it reads, which was not timed. Parsing can fail, so a policy is refused where NULL could show more rows: if a negated subquery reads a `jsonb` column,
or if a subquery filters a derived table whose `*` includes one. List the needed columns there.

**Tests.** `python/tests/security/test_policy_json_columns.py`.

**Open,** as another tester (a model) found. The check for expressions that can fail also counts the conversion of a `jsonb` column that the policy never reads, so it refuses such a policy. That has an expected failure.
A policy that matches a `jsonb` column's text sees the normalised text, not what another engine stored, so a pattern for that can show its rows. That has an expected failure too.
The fix stays, because filters with JSON's operators leaked before it. A `CASE` mask whose other branch is not JSON gives NULL, and passing a `jsonb` column through one took 0.82 s for 200,000 rows, against 0.04 s (one run).
