# Differential testing

## Problem

The executor's tests compare a split plan with DataFusion's unsplit one, and the SQL tests hold
cases that someone thought of. Neither can find a query that the front end or DataFusion's optimiser
gets wrong unexpectedly, and neither ran on a real cluster.

## Design

| Question | Choice | Why |
|---|---|---|
| Reference for generated queries | DuckDB, with integer division and PostgreSQL's NULL order | It runs in the client process and shares no code with Shoal. |
| Rounding errors | Generate only exact values: floats are multiples of 0.25, and an inner `avg` is floored | A tolerance works only for the last operator. An inexact value that is then grouped, joined on or sorted changes which rows exist. |
| Ties | A `LIMIT` sorts by all columns, and a select has at most one window that counts rows | Each query has one answer, so the comparison needs no knowledge of the query. |
| Minimising | Record the random decisions as a tree, edit it and generate again | Every edit gives a valid, typed query. Most failures came down to one line without manual work. |
| Forcing rare paths | Process-wide switches, like fail points | An option passed through five crates for each switch would have been more code than the switches. |
| Killing the driver | A node that never saves a result accepts 32 queries and is killed | Queries take milliseconds, so a kill by the clock would almost always come too late. |
| Running sqllogictest files | A runner in Python, over the PostgreSQL protocol | The earlier one in Rust ran in one process and expected Arrow's text, so neither a cluster nor PostgreSQL could run its files. |

The first version had two false alarms of its own: DuckDB rounds when it unifies `DECIMAL(38, 1)` with
a larger scale, so all generated decimals now have scale 2. DuckDB was also simply wrong, in 3 of
about 85,000 queries: it returned no rows for `WHERE EXISTS (SELECT 1 FROM a RIGHT JOIN b ON a.k = b.k AND
a.flag)` with eight rows in `b`. Its statistics propagation is now off. A disagreement still has to be read.

## Wrong answers that generated queries found

All were in DataFusion, and all are independent of splitting.

| Query | Cause |
|---|---|
| `EXISTS (… a JOIN b … WHERE t.x = a.id AND t.x = b.id)` | Decorrelation finds inner columns by unqualified name, and compared `a.id` twice |
| `SELECT * FROM (SELECT 2 AS c, count(*) FROM t) s WHERE c = 1` returned a row | A condition without columns was pushed below the aggregate |
| `sum(float)` over a moving frame stayed NaN | Rows leave the frame by subtraction |
| `ORDER BY`, `PARTITION BY`, `nullif`, `CASE` and `count(DISTINCT)` separated `-0.0` from `0.0` | They compare bit patterns |
| `max(x) OVER (ORDER BY x DESC) … ORDER BY 1 LIMIT 5` returned NULLs | A running maximum is assumed to be sorted, although it may start with NULL |
| `SELECT rank() OVER (…), k … GROUP BY k ORDER BY 1, 2` left ties unsorted | A projection doesn't update the indexes of unique keys, so the rank was taken for one |
| A projection above a filtered self-join failed with a type error | It was moved below a filter that had a projection of its own, and read other columns. With equal names and types it would have been silent. |
| `count(*) OVER (PARTITION BY … ROWS 3 PRECEDING) … ORDER BY 1` was unsorted | The count of a moving frame is assumed to increase, even across partitions |
| `SELECT DISTINCT a, b, n FROM t JOIN (SELECT row_number() … AS n) … ORDER BY a, n, b` ignored `b` | A key that is unique below a join is taken to determine all group keys. The same fault dropped `DISTINCT`, group keys and outer joins, and changed a window's default frame. |

The last two each appeared once, in the 51,000 queries of seed 44, after about 100,000 of other seeds had
shown no wrong answer. More such faults probably remain.

The unsorted ties come from an ordinary dashboard query, and appeared once in 50,000. A barrier during optimisation
cannot fix it, because a running sort makes the same decision, and no operator that can be serialised
drops the keys. So the sort's first key is wrapped in a function that matches no existing order.

The first fix for decorrelation gave each occurrence of a column its own name. The optimiser could
then no longer factor the common term out of an `OR`, and TPC-DS query 41 was refused.

Refusals were far more common than wrong answers: 536 against 6 in the first 8,000 queries. Half came
from the Parquet field IDs in a table's Arrow schema, which made every recursive CTE over a table
fail. The SQL tests had missed it because they read `VALUES`. Most of the later ones were subqueries
over an uncorrelated aggregate, which the decorrelation rules now don't see.

A wrong step: materialising every shared CTE, as PostgreSQL does, gave right answers and put the joins
of 13 TPC-DS queries into a single task, because the planner gathered a materialised CTE. Only the
list of single-task operators showed it. Its rows now stay divided.

## The last failures of seed 3

A first run of seed 3 had 11 failures. The minimised planner errors are in `tests/sql/optimizer.slt`,
and each of its records failed before its fix. A rerun had no failure.

| Queries | Cause | Outcome |
|---|---|---|
| 520, 3975, 12549 | One rule omits a sort because of a constant or a cast, and a later one hides the order | A last rule adds the missing sorts. |
| 16646 | An aggregate keeps the order of a series, and a window's sort was omitted | Its keys are wrapped, as above. |
| 17325 | The statistics rule skipped an aggregate with `FILTER` and answered from the one below it | The rule is removed. Scans have only estimates, so no table query used it. |
| 22954 | `ORDER BY c0` was bound to the outer query, because both sides of a join had a `c0` | A name of an output column becomes its position. |
| 30300, 38310 | Arrow's `BatchCoalescer` gave each exchange batch of 13 rows a string buffer of 1 MiB | The unused capacity is released. |
| 42954 | DuckDB returned a row that `NOT EXISTS` excludes | It agrees with statistics propagation off. |
| 44550 | A timeout with `tiny-tasks` | **Not fixed.** Its result has 1.3 million rows, so the limit below now skips it. |
| 30260 | An uncorrelated `EXISTS` computed all rows of a nested-loop join of 3,514 by 12,249 rows | It now stops at the first: 4 s instead of 43 s on one node. |

That does not help 30260 with `tiny-tasks`, where it timed out in two runs of three. That mode forbids
broadcasts, so the join runs in one task and must write all 43 million rows, 1.4 GiB in batches of 13,
to a shuffle before the limit can act. That takes 26 s on an idle machine. A whole check of it took
112 s on a busy one, and the timeout is 120 s.

DuckDB itself ran for over ten minutes on one query of seed 42, so the reference now has a timeout too.

The generator's estimate of a result's size was once wrong by so much that the client took 77 GB. A
result is now counted before it is fetched.

## Defects put back

Each defect was put back behind an environment variable in one build, and the tests were run with it.
[table-correctness.md](table-correctness.md) has those of tables, and `cargo xtask plant-bugs` those
of the protocol: a lost output, mixed attempts, and a takeover that plans again.

| Defect | A test that failed |
|---|---|
| Integers wrap; a cast truncates | `numbers.slt` |
| Sums wrap; DataFusion's `percentile_cont` | `aggregates.slt` |
| The session's zone is ignored | `time_zones.slt` |
| DataFusion's `to_char` and `extract` | `timestamps.slt` |
| DataFusion's `= ANY`; `EXCEPT ALL` ignores counts | `predicates.slt` |
| The preserved side of a join is broadcast | `distribution.slt` |
| A task gets a part of a join's build side | `distribution.slt` |
| `NOT IN` ignores NULLs, also when it is correlated | `predicates.slt`, `distribution.slt` |
| `NOT IN` is shuffled; `-0.0` has its own hash | `distribution.slt`, only with `tiny-tasks` and `shuffle-joins` |
| Scalar subqueries use shared state; every stage counts as deterministic | `distribution.slt` |
| Serialisation drops a window's `FILTER` | `distribution.slt` |
| Serialisation drops `IGNORE NULLS` | `extensions/trino.slt` |
| Every task of a union runs its constant branch | The executor's `equivalence::set_operations_and_ctes` |
| `Utf8` and `Utf8View` have different hashes | The planner's `hash_of_text_is_independent_of_its_encoding` |
| A task reads a split that another also reads | `distribution.slt` |
| An aggregate's limit is applied to its partial phase | `distribution.slt` |
| Joins have dynamic filters | `distribution.slt` |
| Attempts share the dynamic filter of a top-N sort | `equivalence::ordered_results`; `distribution.slt` with `tiny-tasks` |
| Attempts share the hash table of a preserved side | The executor's `each_attempt_returns_the_rows_of_a_preserved_build_side` |
| A series loses its projection in serialisation | `distribution.slt` |
| `ORDER BY … LIMIT` is applied in each task only | The executor's `equivalence::ordered_results` |

Five safeguards could at first be removed without failing a test. Two of them only lacked one.

| Safeguard | Finding | Outcome |
|---|---|---|
| Work stealing between scan partitions is off | Shoal's scan is not DataFusion's. | Deleted |
| No limit is put inside an aggregate | Splitting an aggregate into phases drops its limit. | Deleted |
| A series always yields a column | The planner already moves the projection out of the series. | Deleted |
| Dynamic filters are off | No scan accepts one, so we deleted all four settings. Then 5 of 12,000 generated queries failed: a join above a sort did get a filter, and could not swap its inputs. | The one for joins is back, with a test. |
| Only inner and right joins share a hash table | A constant is a build side of the whole stage even if the join preserves it, so a second attempt would reuse its marks. | Kept, with a test |

## The last errors in 100,000

| Query | First guess | Cause | Fix |
|---|---|---|---|
| `XX000`: intervals of `Int32` and `Int64` | A fault in statistics | Merging nested unions dropped a qualifier, so a filter passed a cast unchanged. The estimate was only the first to notice. With a date and an instant, or two columns of one name, the rows were silently wrong. | The inputs are renamed first. |
| A window's input "does not satisfy order requirements" | A missing sort | After `k % 4 = k`, DataFusion rewrites `k` to `k % 4` once more at each look. Two earlier workarounds had fed its final check sorts that nothing needed. | The check never sees the plan, and a window gets a barrier. |
| Two timeouts | Deep correlation | Cross products below joins on keys. Unnesting also left `a.k = o.k AND b.k = o.k` as a product of `a` and `b`, grouped by both keys. | Products move up, and the second condition becomes `a.k = b.k`. |
| A timeout on 1,400 rows | A lost task | Concatenated slices of a string array list its buffers once for each slice, and every window and join of a chain multiplied the list. | Long lists are pruned between operators. |
| A timeout on an ordered `array_agg` of a product, with batches of 13 rows | | A sort visits each input batch for each output batch, and the aggregate measures all its batches after each one. | Their inputs grow to 1/128 of the rows so far. |
| A timeout on a grouped, ordered `array_agg` of text | | Each group had its own string buffer, and their list was copied again and again. | Many small buffers are merged. |
| A timeout on a correlated `> ALL` | The outer rows were materialised with all columns. That was true, and is fixed. | The anti join compares each pair of rows with equal keys. | **Not fixed.** Reducing the subquery to its distinct rows should do it. |
| A timeout with idle nodes, in about 1 of 60 runs with `duplicate-tasks` | A cancelled scan that still held a lock | Attempts share DataFusion's join builds as `futures::Shared`. One that is woken while another polls goes back to sleep, and the other was then cancelled. | An attempt that ends wakes the rest of its stage. None of 627 runs then hung. |

Ignoring errors in estimates, which was the plan for the first, would have hidden a wrong answer. The generator saw only
the error because the operands of its unions differ in nothing but the width of integers.

## The sixteen differences in PostgreSQL's regression queries

Eleven came from using the files of a later version than the server, which test fixes that it lacks. Four were ties. Reordered
tables had not shown them: PostgreSQL's sort or hash table happened to give the same order, or the rows were inline. Three
shuffles of a derived table were still too few for one query, so there are 16. The last was `3.0` for `3` inside a row, where the
tool compared text and not, as for columns, values.

A rerun after an unrelated change refused two more queries: equal subqueries were recognised by the address of their table
source, which had become a new object for each mention.

## Results of earlier commits

With `--count 20000 --divide`, seeds 7001 to 7005 at `e08731e` gave no wrong answer. Two of these 100,000 queries timed out, as does one of an older seed:

| `--seed`, `--first` | Mode | Cause |
|---|---|---|
| 6042, 14341 | `disk-cache` | A correlated `> ALL` compares each row of a large cross product with every duplicate of its subquery's values. |
| 7002, 11422 | `one-node` | A correlated subquery with a `FULL JOIN` and an inequality is evaluated for each row of a large table. |
| 7005, 12861 | `forced-skew` | An `ANY` subquery holds a cross product of many duplicates, of which one row would decide it. |

For PostgreSQL's regression scripts `join`, `subselect`, `aggregates`, `groupingsets`, `window`, `with` and `union` of PostgreSQL 18.6, on one node at `2b94551`:

| Agree | Equivalent | Refused | Answered only by Shoal | Wrong | Internal error |
|---|---|---|---|---|---|
| 1,103 | 43 | 74 | 11 | 0 | 1 |

The last was a timeout of a lateral left join under `LIMIT`, whose left input is now limited first.

With `--count 20000 --modes one-node`, seeds 8101 to 8103 at `4310d1c` gave no wrong answer: 59,987 queries agreed, 9 were skipped, and 4 were refused because a correlated `WITH` query read a volatile view.

With `--count 20000 --divide`, seed 9101 at `38c4e9f2` and seeds 9102 and 9103 at `107a2897` had no failure: 59,993 queries agreed, and 7 were skipped.
