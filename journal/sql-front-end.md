# SQL front end

## Problem

Queries in Flink's dialect must become logical plans with Flink's decimal types. No rewrite may change which rows fail,
every error needs a position and a correction, and 300 statements should take about a second.

## Options

**Calcite's validator and `SqlToRelConverter`.** Not built, so there are no numbers. It would need overrides for the
type system, `FIRST_VALUE` as an aggregate, `CUMULATE`, `window_time`, long `IN` lists and sub-millisecond intervals.
It would also need a second translation, from `RelNode`, that undoes the expansion of `AVG`. Errors found there, such as
an `OVER` that is not ordered by event time, no longer have a position.

**Calcite's parser with our own binder.** Two parsers were tried on the 300 queries of `standard.sql`. These are single
runs of thread CPU time on a shared 8-core machine.

| parser | first pass | second pass | gaps found |
| --- | --- | --- | --- |
| core | 425 ms | 122 ms | `open` is reserved; no `::`; no `MILLISECOND` or `'1 second'` interval |
| Babel | 751 ms | 277 ms | `AS time` is refused; `a + '1'::int * 2` parses as `(a + '1')::int * 2`; the same intervals |

Babel was the first guess, because it frees most reserved words. Its precedence for `::` would give wrong answers to
drivers that inline parameters, so it lost.

## Decision

The core parser runs behind a token pass, which closes its gaps without a fork of the grammar. The pass quotes every
word outside our keywords, and parses types and intervals with the code that `CREATE TABLE` uses. It writes one token
per line, so Calcite's line number leads back to the original token.

The binder inlines subquery columns instead of stacking projections. Whether a column is the event time, a window
bound or a rank is then a comparison of two expressions, and needs no lineage pass. The cost is that 60 nested
`SELECT i + i AS i` describe 2^60 terms, so every call is checked against a size limit as it is built.

Splitting, parsing and binding `standard.sql` took 1,039, 968 and 1,424 ms of thread CPU time in three new JVMs, and 252,
300 and 215 ms on their second pass, on the same machine under load. 40,000 random edits of the examples in
`docs/sql.md` each gave a plan or an error with a position (`-Dmutation.count=40000`).

## What went wrong

- `('-0.000012'::numeric)`, which is how the JDBC driver inlines a decimal, became 0: plain `DECIMAL` has scale 0 in
  Flink SQL. A literal before `::numeric` now keeps its digits, and any other operand must state a scale.
- Quoting all other words broke `FLOOR(t TO HOUR)`. Each keyword inside a function's parentheses needs its own rule.
