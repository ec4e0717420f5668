# CRASH-12: searches in long values and the sort of strings ignored a cancel

**Found by** a tester (a model), with `LIKE`. A survey added regular expressions, `strpos` and the functions that trim.

**Cause.** Each takes time in the product of its arguments' lengths, in one call of a library. A sort ranked all its strings in one call.

**Fix.** `LIKE` has its own matcher with preemption points. A regular expression has them between matches, and a search that may be long first runs a lazy automaton byte by byte.
`strpos` and trimming take linear time if both arguments are long. A sort ranks strings in parts, and `mode`, `histogram` and `map_agg`
sort a group in parts: `python -m shoal_careless` showed a core in use for seconds after a cancelled `mode` of 3 million values.

**Test.** `test_cancel_stops_a_function_of_long_values` and `test_searches_with_two_long_arguments_take_linear_time` in `python/tests/memory/test_long_patterns.py`. The sorts have no test of their
cancellation, because a test cannot tell when they have begun.

**Cost.** A long search that finds a match reads its text twice, and does not skip to a literal.

**Still open.** These run to their end, which takes seconds: a linear function of one value of tens of megabytes, such as `initcap`, `string_to_array` or `to_json`; compiling a
huge regular expression; and the library's own search, once the automaton has found that there is a match, or if the pattern has a word boundary and the text is not ASCII. The last case of the first test is an expected failure.
