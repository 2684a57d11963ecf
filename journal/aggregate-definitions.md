# One definition per aggregate

## Problem

An aggregate was a type rule in the binder, cases in three switches, a class for frames and a class for windows. Two of the window
classes differed only in the type of their object. Nine new functions would have needed eighteen classes, and frames could not read
a second argument at all.

## Options

Only the chosen ones were built, and none was timed, because the machine was busy. `scripts/sql-costs` has a construct for each new state.

| question | option | consequence |
| --- | --- | --- |
| the shared form | word updates in generated loops, as for a window's `SUM` | no variable-size state, and no removal |
| | a state that reads vectors | a frame's history is rings of words, so each value would be copied to a vector first |
| | **a state that reads two 128-bit values** | a virtual call per row; strings are codes, so a window needs a dictionary of its own and must compact it |
| two arguments in a frame | pack them into one string | a hash lookup and a dictionary entry per row |
| | rewrite `CORR` to five `SUM`s | products of doubles are rounded, and those of decimals overflow |
| | **a history per argument** | the stored form for one argument is unchanged; a pair does not share its rings with calls of one argument |
| percentiles | all values, sorted for each result | 8 bytes per row, so 1.4 TB for a day at 2M rows/s; no sliding frame |
| | two heaps | one fraction per state, and no merge or subtraction |
| | **a treap of distinct values with counts** | 48 bytes per distinct value, logarithmic operations, and in a window one state for all fractions |
| ties of `ARG_MAX` | event order | partial aggregates need positions, and the planner an order |
| | **the least value** | commutative, and `ARG_MAX(trade_time, price)` is still the first time of the high |

The word forms of `COUNT`, `SUM`, `AVG`, `MIN`, `MAX`, `FIRST_VALUE` and `LAST_VALUE`, and the bitmaps of a window's `COUNT(DISTINCT)`, are
unchanged. So are all stored forms and plan node IDs, which the checkpoints of 0.1.0 in `UpgradeTest` confirm.

The two-stack algorithm of `HOP` would copy a set of values into each suffix. Percentiles therefore take the path of `COUNT(DISTINCT)`,
which subtracts an expired pane. In an unbounded frame, each checkpoint writes all values of each changed key; deltas are not built.

## Ranks, patterns and constants

- `RANK` and `DENSE_RANK` are further columns of the operator that numbers rows, so all three share one sort, and the row number still
  orders ties for later operators. `RankFilter` keeps ties, so it serves `RANK`. It would remove rows that `DENSE_RANK` keeps.
- `DENSE_RANK` by event time equals `COUNT(DISTINCT time)`, whose state grows forever. It has a state of five words instead.
- RE2/J matches in linear time, but that does not cover compiling `((a{1000}){1000}){1000}`, nor replacing all matches, where each
  search may read the rest of the text. Both have a limit. The reference uses the same library, because `java.util.regex` has other rules;
  DuckDB's RE2 is the independent check.
- The binder cannot call the runtime to evaluate a constant: the modules' tests would form a cycle. It runs library kernels, and computes
  arithmetic exactly. It folds only where a value is required, so no existing plan changes.

## What went wrong

- The merged code for moments took the high word of a `DOUBLE` for the sign of its significand. The operator tests feed -0.0, for
  which they differ, and got a variance of 4e37.
- The first limit allowed a pattern of 5,000 characters. That overflowed the stack in RE2/J's compiler and in its matcher, so it is 1,000.
- DuckDB gave the ascending result for a descending `quantile_disc` in a frame, and could not bind a lambda in `HAVING`. The comparison
  uses the descending form only in windows, and states `ARG_MAX` as a minimum of sort keys.
