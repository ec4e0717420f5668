# D6: in Trino's dialect, comments ended elsewhere than in Trino

**Found** by a tester (a model). `DELETE FROM t /* archive/* */ WHERE id = 1`, followed by a line `-- */`, deleted every row. A `--` comment continued past a carriage return, and the text of `/*! … */` ran.

**Cause.** Statements, prepared statements and stored views of Trino and Spark were tokenized with the library's generic dialect.

**Fix.** `parse/lexers.rs` has the only `tokenize`, which matches on the dialect. Trino's comments do not nest, and Spark's do. Neither has hints that run, escape strings or dollar quotes.
A view of Spark is refused if a `--` comment ends with a backslash or a comment contains `/*+`, because the library cannot end those where Spark does. That rule is from memory of Spark's grammar; no Spark was run.

The same lexer read `0x1F` as bytes. It and `0o17` and `0b101` are now integers, as in Trino 434. A stored view in PostgreSQL's dialect now gets the escapes of `E'…'` that a statement gets.

**Cost.** A view that `1ef05d79` created in Trino's dialect with a nested comment, which Trino could not read, must be created again.

**Leads.** `shoal sql` uses PostgreSQL's tokenizer only to decide whether its input is complete, and sends the text whole.

**Test.** `test_trinos_dialect_has_trinos_tokens` and `test_sparks_view_has_sparks_comments` in `python/tests/writes/test_write_syntax.py`.
