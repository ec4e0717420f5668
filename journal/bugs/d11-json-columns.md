# D11: a column declared as `jsonb` had the operators of text

**Found** by a tester (a model). `UPDATE t SET j = j || '{"held": true}'::jsonb` stored two concatenated documents, `j = '{"weight":3}'` missed its row, `jsonb_agg(j)` made strings, and invalid JSON was inserted.

**Cause.** Iceberg has no JSON. The column's rule recorded `jsonb`, but only uploads read it.

**Fix.** `types/json_columns.rs`. In PostgreSQL's dialect a reference to the column parses it, and an assignment validates and normalises the value. `json`, arrays of both, and the columns that
`CREATE TABLE … AS` computes have a rule too. The conversion is in each reference and not in the scan, so an `UPDATE` copies the other columns' text, and a query that does not read the column cannot fail on it.

**Cost.** A `jsonb` value is parsed for each read, also by `SELECT *`, and a condition on it prunes no file. Neither was timed. Listings report `text`, so the functions of text still accept the column, but a comparison with a `text` column needs a cast.

**Open.** `1ef05d79` recorded no rule, so nothing tells its tables' JSON from text. The same holds inside a struct and in a saved result.

**Tests.** `python/tests/writes/test_json_columns.py`.
