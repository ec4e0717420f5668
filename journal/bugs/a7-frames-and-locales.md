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

**Open.** A frame of months holds its whole partition, so one of millions of rows can fail with `53200`, where the release streamed it with wrong frames at month ends.
The kernel now needs less memory for each row: its description is a dictionary, and its results become arrays in chunks. The 8 million rows of the report now fit a node of 2 GiB, but that moves the limit and does not remove it.
DataFusion's streaming operator discards the rows before a frame's start, so it cannot move that start back. Streaming needs a wider frame inside which the kernel searches; this was not attempted.

**Tests.** `python/tests/sql/test_trino_frames.py`, which has the expected failure, and the locales and hyphens of `test_trino_rules.py`.

**Cost.** `IGNORE NULLS` takes 8 bytes for each value. Each queue of the pool holds one frame's partial states. A limit that may move back takes a binary search for each row. None of these was timed.
