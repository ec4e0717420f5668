# M3: encoding a result and decoding an upload exceed the memory limit (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

Trino pages of booleans, one large row, Parquet downloads of wide results and `COPY` of arrays each took a node to two or more times its limit.

**Cause.** Each is charged by its Arrow bytes or by a constant, and not by what the encoder allocates.

**Test.** `test_trino_page_of_booleans_has_about_five_megabytes` is expected to fail.
