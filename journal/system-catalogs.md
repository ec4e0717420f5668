# System catalogs

## Problem

psql, SQLAlchemy, pgjdbc, asyncpg and every BI tool query `pg_catalog` before anything else. Their
SQL reads few rows, but has correlated subqueries inside `CASE`, `ARRAY(SELECT …)`, lateral and
set-returning functions, recursive queries inside scalar subqueries, and `regclass`, which compares
as a number and prints as a name. A lake adds a cost that PostgreSQL lacks: each table's columns are
a request to the store, so `\d shipments` must not read them all.

## Options

Only the last was built. The others were judged from the clients' SQL and were not measured.

| Option | For | Against |
|---|---|---|
| Memory tables in DataFusion, with rewrites | One engine | It must decorrelate every subquery. `datafusion-pg-catalog` takes this way and stubs the queries that it cannot plan. A join cannot tell a scan which schemas to load |
| Recognise each client's text | Little code | Breaks with every client version |
| Translate to embedded SQLite | Has a join planner and correlated subqueries | Needs a typed binder anyway, to describe results. No `LATERAL` or arrays, and other scalar semantics |
| Interpret the relational part, and call the dialect for each scalar node | Any correlation works. Scalar semantics exist once | 2,600 lines |

Loading columns is a join step of its own. `pg_attribute` is two sources: one row for each table,
then that table's columns. Ordinary predicate placement then filters the tables before any is loaded.

`system.*` tables take the other way: their rows become constants of a normal plan, because operators
aggregate them with the whole dialect and join them with the lake.

## Checks

The tests compare with PostgreSQL 18 instead of with expected text. A one-off run mutated tokens of
the replayed queries for 70 s: about 30,000 statements, no internal error, and 5,936 that both
servers answered. 146 of those differed. In a sample of 31, the one defect was that
`generate_subscripts` ignored its dimension; the rest came from different catalog contents or an
unspecified order. About 650 statements that PostgreSQL refuses were accepted, most often because
the interpreter casts more freely.

## What failed

- Passing every constant to the dialect as a parameter broke `LIKE … ESCAPE`, which needs a literal.
- Loading a schema with `load_table` started a poller for each table, and 1,000 tables would have
  evicted the trackers of the tables that queries read. `load_schema` tracks nothing.
- Cancellation was local to a node, but Superset and psql cancel on a new connection.
- Superset 6.1.0 does not start from PyPI as published: two imports are undeclared, and the latest
  Flask-Caching is incompatible.
