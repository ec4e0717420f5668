# A view was not what its statement defined

**Found by** six testers (models). A column list over `*` swapped columns, an unqualified name moved to another table, the creator's database name failed elsewhere,
`jsonb` became text, and a view over Delta changed its meaning with a new column. Trino's views lost nested time zones. K16 is the same for a recreated table.

**Cause.** Shoal stored only what Iceberg's format has, and later guessed the rest from timestamps, as for other engines' views. It then converted each column to the declared type.

**Fix.** Describing `CREATE VIEW` yields a binding: each name's schema, each source's columns and their IDs, the query's column names and the time zone.
It is in the version's summary, or in the metadata of a temporary view's schema, so no stored format changes. A hash of the SQL guards against a copied summary.
A column keeps its query's type if the declared type is the one that stands for it, and the reading query has the view's dialect. That needs no record, so it also
holds for the views of `1ef05d79` and for Trino's in a metastore.

Storing rewritten SQL would have served other engines too, but cannot express field IDs, and changes what `pg_views` shows. `default-namespace` is now the schema of the first unqualified name.

**Leads.** A `char(n)` column was refused at each read, a `numeric` from 1e18 overflowed, and `timestamptz` literals followed the reader's zone. All are fixed, except that a `char(n)` column has the limits of a cast to that type.

**Not changed.** Listings of columns show the declared types. A view of `1ef05d79` has no binding, and is resolved as before.

**Test.** `writes/test_created_views.py`.

**Cost.** A view's metadata lists the columns of its sources. It needs no ledger record and no search of old metadata files.
