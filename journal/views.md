# Views

## Problem

A dashboard on an Iceberg view got "table does not exist". Real views are in the dialect of Trino or Spark, and
much of that text also parses as PostgreSQL with another meaning: `ORDER BY x DESC LIMIT 5` returns NULLs, Spark's
`1 / 2` is 0.5, and its `"a"` is a string.

## Options

| Option | Outcome |
|---|---|
| Run only PostgreSQL's dialect | Safe, but Trino and Spark do not write it |
| Run any text, and refuse known differences | Each unknown difference is a wrong answer |
| **Translate through an allow-list** | Chosen. An omission costs a refusal that names the construct |

Syntax alone cannot decide: `avg(x)` is rounded in Trino only if `x` is a decimal. The first translator wrapped such
operands in a private operator. Now the binder takes the dialect as an input: `bind/dialect` sees each expression first, and either
binds it itself or attaches rules to its operands and passes it on. Nothing there depends on the text being a view, except the
wording of a refusal.

## Against the engines

The first list was written from knowledge of the dialects, and passed its own tests. About 200 expressions over
five rows were then run once in Trino 434 and Spark 4.0.1, and as views in Shoal. The list was wrong for Trino's
`upper('ß')`, `replace` with an empty pattern, `cardinality` of nested arrays, the scale that `round` keeps, the
rounding in `date_format`, the type of Spark's `sign`, and the texts that `TRY_CAST` accepts. After the fixes:

| | Equal | Refused | Other error | Different |
|---|---|---|---|---|
| Trino | 171 | 24 | 2 | 1: `approx_percentile` |
| Spark | 164 | 33 | 1 | 1: `NOT IN` in a select list, where Spark turns NULL into false |

The errors are `%` of floats, and one wrong type name in the comparison's script. The refusal that users will
meet most is a quotient of decimals, as in `100.0 * a / b`. Its scale follows from precisions that Shoal does not
derive as those engines do.

## Schema changes

An Iceberg view stores text and an output schema, but not what its names meant.

| Option | Outcome |
|---|---|
| Plan against up to 64 combinations of candidate schemas, and compare hashes of the plans' lineage | Used until `7cca302`. It fell back to the current schema after a table was recreated or beside a whole-row reference, which swapped columns. It searched the text for dropped names, and a working view failed once snapshots expired |
| Store the bound plan | It would tie the ledger to one release's plans |
| Refuse every view whose original schema is unknown | Most production tables expire their history, and most views use only names |
| **Store the candidate schemas at first use, bind once, and refuse each use on which they disagree** | Chosen |

The ledger holds the evidence and not the verdict, so it is written before binding, and a later release may decide better from it.
Evidence only decays, so the first record is the best. A node pays one read for each version of a view, and the cluster one write.

Trino and Spark resolve a view's names again at each query. Following field IDs there would contradict them after the common migration
that renames `amount` to `amount_old` and adds a new `amount`, so their views see the current columns.

Three answers of `7cca302` were guesses and are now refusals: two tables with equal unknown histories were taken to have changed
together, and a recreated table was taken to have kept its order of columns and its names.

Two histories still have identical bytes: a table that always had the columns `(b, a)`, and one that had `(a, b)` and was recreated,
once the first metadata file and snapshots have expired and before any query stored a binding. Refusing both would refuse every
positional view on a table with expired history.

## Other choices

- **Invoker's rights.** PostgreSQL and Trino default to the owner's. But a view's owner is a property that its
  writer chooses, so anyone who can write to the catalog could read any table.
- **One lookup for each table and query,** not for each version. Otherwise `t`, its branch `main` and `t$refs`
  could come from three commits.
- **Metadata tables are constants of the plan,** like system tables, so takeovers need nothing new. The price is a
  size limit. `$partitions` is aggregated before that, so its cost in the plan does not grow with the file count.
- **They are not listed,** which would show six entries for each table in every BI tool. A catalog query sees one
  if a literal or a parameter holds its name or OID, which is how SQLAlchemy reflects a table.
