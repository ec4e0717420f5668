# Fuzzing

## Problem

One process serves every user, so an input that aborts it or hangs a thread harms all of them.

## Method

`cargo fuzz` needs an instrumented build of DataFusion, and its targets would not run in the test
suite. Seeded mutation in ordinary tests has no coverage feedback, and runs on every change. One
mutation earned most of the findings: repeating a short span up to 200 times. It suggested a second,
systematic pass against a real node, with about 90 fragments of SQL each repeated 100, 500 and up to
60,000 times, and a third with huge size arguments.

## Findings

The default counts found nothing. Thirty to forty times as many inputs did.

| Input | Effect | Fix |
|---|---|---|
| `FROM t JOIN t JOIN t …`, without `ON` | Stack overflow: sqlparser recurses there without counting | Joins are counted before parsing, and size the stack |
| `EXPLAIN EXPLAIN …`, 100 times | Stack overflow. The existing test, with 100,000, passed because its token count bought a large stack | Statements other than queries get stack for the parser's recursion limit |
| 500 `INTERSECT`s | Stack overflow in an unoptimised build, at a site that was not identified | 16 MiB stacks for runtime threads |
| A chain of 81 `::varchar(1)` | Stack overflow in an unoptimised build: each cast becomes several levels | Four times the stack for each level |
| `coalesce` nested 60 deep in its first argument | Over 15 s of planning, since each level copies its operand | It counts as 8 levels |
| A select list of 60,000 items | Over 15 s of planning | PostgreSQL's limit of 1,664 |
| `repeat('x', 2000000000)`, `array_repeat`, `array_resize`, `lpad` | Abort on a failed allocation, or over 15 s | A limit on the result, estimated from the arguments |
| `replace(repeat('x', 100000), 'x', repeat('y', 100000))` | 3 GB before the test's address space limit stopped it | The same limit, from a count of the matches. An estimate from lengths alone would refuse ordinary calls |
| Subqueries nested in expressions, directly or through a chain of `WITH` queries; a chain in which each reads the previous one twice | Planning time roughly doubles at each level: 1.1 s and 1.5 s of CPU at 10 levels, unoptimised | A limit on the expanded size. One on syntactic depth would miss both chains |
| A damaged manifest | Endless loop in `arrow-avro` 60.2, when a block has bytes after its last record | We read the blocks, and it decodes records. Its asynchronous reader does not loop, but ignores those bytes |

## Left open

`||`, `concat`, `concat_ws`, `array_replace` and a long constant in every row can still build values that the
memory pool does not see. A general remedy is an allocator that charges each query, and a way to
unwind from it.

Planning has no timeout. The slowest statement found within the limits, a chain of 13 `WITH` queries
that each read the previous one twice, takes 17 s of CPU in an unoptimised build.
