# Regressions in Trino's frames and locales

**Found by** a tester, which is a model, in a comparison of [`99158927`](a7-trino-rules.md) with Trino 434 and the release.

| How it showed | Cause | Fix |
|---|---|---|
| `IGNORE NULLS` was refused in a `RANGE` frame of months or on a `real` | Those frames moved to the general kernel, which lacked it | The kernel's positional functions count only rows with a value |
| A frame of months on instants in two zones was quadratic | A limit that moved back rebuilt the aggregate, at every other row, and its search was linear | Such a limit takes another queue of a small pool, and is found by binary search |
| `en-us`, `en-PL`, `en_US` and `und` were refused, even for `format('%05d')` | The lookup used the exact tag | It folds the case and falls back through script and region to the language, or to the root for an ill-formed tag |
| `[a-zA-Z0-9-_]` matched a hyphen | Trino's engine reads the next character in place of a hyphen after a range | `pattern_syntax.rs` does the same. This looks like a bug of that engine, but its users' results depend on it |

Java 17 confirmed the fallback for 6,480 pairs of a listed language and an unlisted region. The one exception, `pt-FR`, is now listed. The classes were compared with Trino's own Joni library.
That library fails on `[0-2-\s]`, where the hyphen stays a member here. A language that the table lacks, such as Hebrew, is still refused.

**Memory.** A frame of months held its whole partition, so one of millions of rows failed with `53200`. DataFusion's streaming operator discards the rows before a frame's start, so it cannot move that start back.
A partition that is refused memory now goes to disk. One pass finds each chunk's extreme keys and bounds, and the kernel runs on a few chunks with those that their frames reach (`window/range_frames.rs`).
That needs no rule for how far a bound may move back, and also serves days in a time zone in PostgreSQL's dialect. It evaluates each row up to twice, and a partition that fits pays nothing.
A frame that is unbounded at one end still holds its partition.

**Tests.** `python/tests/sql/test_trino_frames.py`, `python/tests/memory/test_range_frames.py`, and the locales and hyphens of `test_trino_rules.py`.

**Cost.** `IGNORE NULLS` takes 8 bytes for each value. Each queue of the pool holds one frame's partial states. A limit that may move back takes a binary search for each row. None of these was timed.
