# One random test for the engine, the reference and DuckDB

## Problem

One test compared the engine with the reference, and another the reference with DuckDB. They drew different queries, and
DuckDB never saw a start time, an end time or a second version of a reference table. The first took 4.7 s per seed, so it
had run only a few hundred seeds, and none in bulk since the operators were tuned.

## Why it was slow

The guess was one quadratic spot, such as the reference's frames. The profile had none: no method took more than 3%.
A seed was seven tests, one of them with 300 queries. The JIT compilers took 61% of the CPU time in a run of 8 seeds and
still 35% after seven CPU-minutes, because each seed generates new classes.

| Change | Effect |
| --- | --- |
| `-XX:TieredStopAtLevel=1` for bulk runs | 101 to 53 CPU-seconds for 8 seeds |
| Random queries in a test of their own, with DuckDB | 2.7 CPU-seconds per seed of 48 queries, instead of 6.6 |
| DuckDB's appender instead of `INSERT` text, one view for all lifetimes, fewer `IN` lists of 2,500 values and a larger young generation | 1.9 CPU-seconds; not timed apart |

The remainder is spread over DuckDB (25%), building graphs (18%), running them (16%) and translation (7%).

## Design

DuckDB receives a query's lifetime as two variables, and the reference table with a validity interval per row. Independent
random queries almost never share an operator, so half of the queries come in families: they replay one sequence of random
numbers, each of which is changed with a probability of 2%.

Two deliberate faults show what the 12 default seeds detect. Inverting `NULLS FIRST` in the binder, which the engine and
the reference share, failed 5 seeds with DuckDB and none without. Sharing an `OVER` call between queries with different
start times failed 6 seeds of the portable queries and 3 of the others.

## Findings

More than 3,000 seeds ran on successive commits while the `OVER` and window operators were being rewritten. The engine
differed from the reference once, on seed 3011, where a `HOP` result was missing. The first suspect, the new `FIRST_VALUE`
state, was wrong. In a fused loop, a cast that keeps the scale is no instruction, only a bound on its input, and a
comparison discarded the bound of every operand that looked like a plain input. So `x >= CAST(c AS DECIMAL(5, 2))` kept a
row whose cast overflows. The comparison now discards the bound only if the operand is that input.

| Seed | Difference from DuckDB | Outcome |
| --- | --- | --- |
| 1224 | DuckDB's optimizer failed on an `IN` list | That rewrite is turned off |
| 2234, 2732 | `CASE` rounded 3.49 to 3 beside the `CEIL` of a quotient, and lost one digit beside a `ROUND` | It is Flink's rule for the common type. The manual now warns of it, and the grammar casts. |
| 2334 | DuckDB's `TRUNC(NULL, -1)` is 0 for a `DECIMAL(2, 1)` | DuckDB gets a wider type |

A few hundred rows cannot reach the compaction of a key table, which starts at 65,536 keys, and a wrong `HOP` sum there
was found by other means. `ReferenceEquivalenceTest` therefore has a case with 150,000 rows, which runs with `-DfirstSeed`.

## Seed 71011

DuckDB refused one query of this seed with "BindBuiltinScalarFunction did not return a BoundFunctionExpression". The
first guesses, `LEAST(COALESCE(...))` and a chain of decimal casts, ran without an error. Replacing six expressions one at a
time isolated `CASE POSITION(LOWER(a0) IN k1) WHEN 0 ...` in a filter above a left join, where `a0` is a column of the
right side. The same call outside that filter works, and so does a plain `POSITION(a0 IN k1) = 0` in it. Of all of DuckDB's
optimizers, only disabling `filter_pushdown` avoids the error, so the oracle disables it.
