# E3: real REST servers refused ordinary requests

**Found by** a tester (a model), with mocks of the servers' documented rules.

**A view's replacement with unchanged columns** got `22023`. Java's server ignores a repeated `add-schema`, and then refuses the ID -1 for "the last added one".
The request now names the existing schema. Test: `test_view_with_unchanged_columns_names_its_schema`.

**Open: S3 Tables** refuses `stage-create`, and a drop without `purgeRequested`. No fix was tried. Without staging the server chooses the UUID, by which a creation is recognised, and
`CREATE TABLE … AS` cannot be atomic. A purge would delete files, which `DROP` promises not to ask for. `test_table_is_created_in_a_catalog_without_staging` is expected to fail.

**A table that was created during a write's lookup** was refused as not being Iceberg (a lead, found by reading). In the Hadoop layout the lookup now reads it again. No test has that race.
