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

Syntax alone cannot decide: `avg(x)` is rounded in Trino only if `x` is a decimal. The translator wraps such
operands in a private operator, and a planner ahead of the binder converts or refuses them once types are known.
Neither engine was available, so the expected values in the tests follow their documented behaviour.

## Other choices

- **Invoker's rights.** PostgreSQL and Trino default to the owner's. But a view's owner is a property that its
  writer chooses, so anyone who can write to the catalog could read any table.
- **One lookup for each table and query,** not for each version. Otherwise `t`, its branch `main` and `t$refs`
  could come from three commits.
- **Metadata tables are constants of the plan,** like system tables, so takeovers need nothing new. The price is a
  size limit. `$partitions` is aggregated before that, so its cost in the plan does not grow with the file count.
- **They are not listed,** which would show six entries for each table in every BI tool. A catalog query sees one
  if a literal or a parameter holds its name or OID, which is how SQLAlchemy reflects a table.
