# E3: real REST servers refused ordinary requests

**Found by** a tester (a model), with mocks of the servers' documented rules.

**A view's replacement with unchanged columns** got `22023`. Java's server ignores a repeated `add-schema`, and then refuses the ID -1 for "the last added one".
The request now names the existing schema. Test: `test_view_with_unchanged_columns_names_its_schema`.

**S3 Tables** refuses `stage-create`, and a drop without `purgeRequested`. An empty table is now created without staging. The server then chooses the UUID, so the property `shoal.write-id` shows that a request has applied.
A drop is repeated with a purge if the refusal says "with purge", and only under the private name, where the UUID is known. That deletes the table's files, as each drop in that service does.
`CREATE TABLE … AS` cannot be atomic there, and keeps the server's error. Tests: `test_table_is_created_in_a_catalog_without_staging` and `test_drop_purges_only_if_the_catalog_requires_it`. Neither ran against AWS.

**A table that was created during a write's lookup** was refused as not being Iceberg (a lead, found by reading). In the Hadoop layout the lookup now reads it again. No test has that race.
