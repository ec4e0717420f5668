# M5: a query panicked in planning, or ended a node

**Found** by testers (models), at `1ef05d79`.

| How it showed | Cause | Fix |
|---|---|---|
| A constant `time` column plus an interval closed the connection | DataFusion's range analysis reaches `unreachable!` for its own operator | The sum is the kernel `pg.add_to_time` |
| Any other panic in planning would do the same | The compute pool passed the panic on to the connection's task | `Executor::run_planning`, through which every protocol plans and describes, returns `XX000`. So does the parser. Catalog queries already did |
| A huge `array_join` made a node exit | It did not check its allocation | Fixed with [Trino's rules](a7-trino-rules.md) |

**Tests.** `panic_in_planning_is_an_error`, and the first `time` record of `tests/sql/rare_forms.slt`. No statement is known that panics in the parser, so that guard has no test.

**Cost.** None.

## Arrays of many parts

About 35 calls that build huge values were tried on a node of 512 MiB. Trino's `regexp_extract_all` of 40 million matches ended it. The kernels that split a text or list its matches grew their results without a check.
They now count them in a `GrowingResult`, which also lets a cancel stop them. A limit on `string_to_array` was tried and removed: it refused arrays that fit. The test is `test_array_of_more_parts_than_fit_in_memory_is_refused`.

That test expected the function's own message, and failed once in CI: the memory guard stops a query at half of the limit, which is about where the function refuses, so the two race. The function's check is now tested with a
fixed amount of free memory (`function_result_that_exceeds_the_free_memory_is_refused`). The node's test accepts either `53200`, and also asserts the peak memory, that the threads stop and that the node answers.
