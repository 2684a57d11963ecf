# Serving PostgreSQL clients

## Problem

SQLAlchemy, pandas, asyncpg, pg8000 and JDBC's metadata calls failed. The server matched the text of psql's catalog queries,
and described each untyped parameter as `text` with the sample `'1'`. That sample is no timestamp, so `ts > $1` did not bind,
and the statement was described without columns.

## System tables

We read the queries of SQLAlchemy 2.1 and pgJDBC 42.7, and ran those of psql 15. They use arbitrary joins, unions, correlated
subqueries, window functions, arrays and functions that return sets. Only the last option was built; none was timed.

| Option | Assessment |
| --- | --- |
| Match more texts | Breaks with each client release. pgJDBC now spells `LIKE` as `OPERATOR(pg_catalog.~~)`. |
| Extend our binder | A second, batch SQL engine that no standing query would use. |
| Calcite's executor | Compiles Java source generated from a user's text, and needs the same dialect work. |
| DuckDB | The closest dialect, with a memory limit. But it is native code, and a crash would end the leader. |
| H2 | Pure Java, without dependencies. It lacks lateral joins, functions that return sets and a memory limit. |

Each statement gets its own database with only the tables that it names, so there is no cache to invalidate. The rewriter
emits only listed keywords and functions, and the H2 user can only select; H2 reserves files and Java code for administrators.

- psql asks for policies and publications with lateral calls. Those tables are always empty, so a SELECT that has one in an
  inner join is replaced by an empty one with the same column names. The cost: a misspelled column there is no error.
- `unnest` in a select list, with which clients read primary keys, becomes a join with a table of subscripts.
- The query first ran on its own thread, and was canceled when that thread had allocated 128 MiB. But H2 checks for cancellation only
  between rows, so planning or one huge value could exhaust the coordinator's heap. Limiting each operator would leave the planner. It
  now runs in a child process with its own heap, which also replaced the polling, the limits of two functions and an interruptible matcher.

## Parameter types

| Option | Assessment |
| --- | --- |
| Try samples of each type until the statement binds | Quadratic in the parameters, and cannot tell `int8` from `numeric`. |
| A parameter node in `Expression` | Plans are stored, and every switch over expressions would gain an impossible case. |
| Bind unique strings, and record the type to which each is coerced | Chosen: string literals already take the type of their context. |

A text value stays a string literal, so `quantity > $1` still accepts 1.5. That value could also widen a result column, as in
`3 * $1`, which used to be sent under the described integer type. It is now an error if the client has that description.

## DISTINCT ON

A pass over the sorted result would be limited to 100,000 input rows and to the outermost query. As a top-N node with N = 1
it keeps one row per key, and works in subqueries.
