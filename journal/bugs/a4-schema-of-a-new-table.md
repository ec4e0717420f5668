# A4: an unqualified `CREATE` went to a schema that does not exist

**Found** by two testers (models). With the default `search_path`, `CREATE TABLE IF NOT EXISTS invoices` failed with `3F000` in a SQL catalog. In a directory it created an empty `analyst.invoices`, which hid `public.invoices`.

**Cause.** `resolve_target` took the first entry of the path, which is `"$user"`.

**Fix.** It takes the first that exists and that the user may see. A directory cannot tell an empty schema from a missing one, so there only the user's own schema must have a table.
Skipping every empty one would make `CREATE SCHEMA marts; SET search_path = marts, public; CREATE OR REPLACE TABLE t …` replace `public.t`.

**Cost.** One more request to the catalog for each schema that is tried.

**Tests.** `test_table_is_created_in_the_first_schema_that_exists` and the one after it in `python/tests/writes/test_assignments.py`.
