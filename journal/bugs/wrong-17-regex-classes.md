# WRONG-17: classes of regular expressions held only ASCII

**Found by** a tester, which is a model. `regexp_replace(x, '[^[:print:]]', '', 'g')` turned `Zürich` into `Zrich`.

**Cause.** `print`, `graph`, `punct` and `cntrl` passed through to the `regex` crates, where they are ASCII.

**Fix.** They have PostgreSQL's Unicode definitions. Counting the matches of every class among the first 130,000 code points, against PostgreSQL 18, also
showed that `\w` held combining marks, and that `upper` and `lower` mean `alpha` when case is ignored. `\x` now takes all following hexadecimal digits.

**Test.** The last records of `tests/sql/regular_expressions.slt`.

**Cost.** A Unicode class that is repeated 255 times exceeds DataFusion's limit on a compiled pattern. A kernel with a limit of 32 MiB runs such a pattern, and
compiles it for each batch.
