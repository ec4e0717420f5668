# WRONG-24: damage that the metadata reveals gave wrong rows

**Found** in the project's own manual, and reproduced by a tester (a model).

**Cause.** The checks were narrower than the evidence.

**Fix.** A manifest list without totals is compared with its parent's after any commit that counts its removals, and
with the added files alone. Inline manifests are counted. A data file whose size and row count both differ from its
entry is refused. Position deletes match a URL whatever its scheme and slashes, and one that names a UUID file under
another root is refused. Applying it could delete rows of a namesake. A file whose footer exceeds its manifest's bounds is refused too: a split
carries those of the first four integer, date or time columns that the query reads. Files without field IDs are exempt: checking them refused a table
whose columns had swapped names, because its name mapping then selects other columns than those that were measured.

**What remains.** A file that is overwritten with the same row count or size, and within those bounds. Manifests have no checksum or entity tag, and their sizes, counts and bounds
may all be those of the new file. A different size or count alone is what real writers record for intact files. A cut list whose summary has no counts is byte for byte a
valid smaller table, even without any entry, since an append may be empty. Equality keys
other than integers are compared by a 128-bit hash; a billion keys and a billion rows collide by chance with a
probability near 10^-21.

**Test.** `python/tests/tables/test_table_consistency.py`, with an expected failure for the same row count.

**Cost.** A split has up to about 20 more bytes for each checked column. Real writers record wrong bounds for intact files, so the check needs
further evidence (WRONG-55).

The cut list without counts is an expected failure in `python/tests/tables/test_known_table_bugs.py`.

**What failed.** Refusing a file whose size and sum of `column_sizes` both differ was tried, for all files and then only for those without field IDs (PROM-69). It refused files that were encoded again with the same rows, which `e546c42` reads rightly, and `split_offsets` would do the same.
ClickHouse records wrong values for the size, the row count and the column sizes of intact files, so its entries are exempt (WRONG-64).
