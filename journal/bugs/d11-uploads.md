# D11, K5: uploads dropped or changed values

**Found by** three testers (models), and in the manual.

| Input | Was | Cause | Now |
|---|---|---|---|
| UTF-16 through psql | `COPY 0` | psql cuts lines at NUL, and the header's bytes were not checked | `22021`, as in PostgreSQL, also for a NUL byte in a value. No encoding is detected |
| A blank first line with `HEADER` | The first row was lost | The blank line was skipped, and the next became the header | The next line is a row, unless it has only column names |
| `""` for a number or a date | NULL | A deliberate leniency | PostgreSQL's error, which names `FORCE_NULL` |
| A header with the columns in another order | Reordered | The same | An error that gives the column list |
| Binary `jsonb` | The version byte was stored | The column is text | The table records the declared type, and the byte is dropped. In any other text column, a document with that byte is an error |
| Nanoseconds in an ingest | Truncated | Arrow's cast | Rounded, ties to even, also in nested values. A time is not rounded up to 24:00, a regression that a tester (a model) found |
| A column of Arrow's null type | "its value is of type text" | It is saved as text | It is selected as `NULL` |
| A table is created or dropped during a `create_append` | An error after the whole upload | The statement was chosen before it | It is chosen after it, and again after such a conflict |
| ADBC's `INT8 ARRAY` | `0A000` | Only `[]` was known | Accepted |
| A `uuid` in a Parquet download | No logical type | Arrow's writer adds none | It has one |

**The header's order.** The tester's script expects PostgreSQL's values, by position, and so still fails. The released manual promised the header's order. Following either reading would silently swap
the columns for the users of the other, so this is the one case that is refused although both accept it.

**Odd files.** One CSV file was rewritten in 68 ways and loaded through psql. 28 gave the expected rows, and 28 an error with the line and the cause. The others were loaded as written, including a row of totals.
psql itself drops the rest of a line after a NUL byte, which no server can see.

**Not done.** pandas' `if_exists="delete_rows"` sends `DELETE` inside a transaction, which is refused with `25001`. Deferring a `DELETE` would be a new feature. The manual no longer claims that mode without autocommit.

**Ruled out.** `adbc_ingest` of a table without a batch sends no message at all, so the node cannot know the table. The error now says so. A row of only delimiters is NULLs in PostgreSQL too.

**Tests.** `python/tests/writes/test_uploaded_values.py`. It replaces `test_header_orders_the_columns_and_blank_values_are_null`.

**Cost.** Files with quoted empty numbers or another column order need an option. An ingest looks its table up twice.
