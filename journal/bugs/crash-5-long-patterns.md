# CRASH-5: a `LIKE` pattern of megabytes took a node past its memory limit

**Found by** a tester (a model). Of 108 statements with one huge value each, run under a watchdog at 512 MiB, only `LIKE` and `LIKE ANY` with a computed pattern
passed the limit. A regular expression with 10,000 groups blocked its thread for good, waiting for a block of 6 GiB.

**Cause.** Arrow compiles such a pattern to a regular expression, whose syntax tree takes hundreds of bytes in small blocks for each wildcard. The existing check of regular
expressions compared with the free memory, which several threads could each count on, and it ignored the search's table of groups.

**Fix.** An analyzer rule leaves only short constant patterns to DataFusion. `LIKE` otherwise uses a matcher that allocates nothing. A regular expression is charged to its query while it is
compiled, and is refused if its groups do not fit. The computed patterns of `~` are compiled one at a time. A format of `to_char` and the like must fit in the free memory 64 times.

**Test.** `python/tests/memory/test_long_patterns.py`. A unit test compares the matcher with Arrow's on all patterns of up to five symbols.

**What failed.** The first version of the rule gave a whole grouping set one name, which a comparison with the previous build showed.

**Cost.** A constant pattern of over 256 bytes with inner wildcards prunes no files. A regular expression whose trees exceed the query's operator memory fails with `53200`.
