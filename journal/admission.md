# Estimating a query before it runs

**Problem.** A self-join of ten minutes by venue has little state and output at first, so no limit stopped it, and it stalled every other query. The cost model
only compares plans of one query: it assumes half a row per input of a join, and ignores state.

| Option | Outcome |
| --- | --- |
| Run the query on recent records, and extrapolate | Rejected by reasoning. A frame of an hour is not full after any affordable run, and the run itself can be the overload. |
| One estimate from the planner's typical selectivities | Rejected by reasoning. An alert passes one row in a million, and not one in three, so it would be refused for its output. |
| A lower and an upper bound from the sample, and refusal by the lower one | Chosen |

The pairs of a join are the two rates, times the span, times the probability that two rows have the same key. That probability counts only keys with 16 sampled
rows: an order ID repeats within a burst, which a sample of adjacent records would take for a frequent key.

## Calibration

Each query ran alone for 27 s on 200,000 trades/s of 40,000 symbols, with Zipf frequencies, on two threads of a busy machine. CPU is that of the worker's process in the last 5 s,
without the compilers. The estimates are those *before* the corrections below, which were fitted to this one run; nothing was measured at a higher rate.

| Query, with frames of 10 s | Cores: estimate, measured | State in MB | Thousand rows/s |
| --- | --- | --- | --- |
| `AVG` over a range | 0.044, 0.28 | 44, 34 | 200, 202 |
| `MEDIAN` over a range, with `QUALIFY` | 0.074, 0.54 | 44, 142 | 0 to 200, 20 |
| Self-join of 1 s by symbol, with an inequality | 3.3 to 23, 0.25 | 9, 19 | 0 to 460,000, 0 |
| `HOP` by 1 s with `MEDIAN` and `COUNT(DISTINCT)` | 0.099, 0.76 | 83, 48 | 26 to 97, 39 |
| `HOP` by 0.1 s with sums | 0.054 to 0.12, 0.28 | 36, 15 | 290 to 1,300, 407 |
| `AVG` over 20 rows | 0.044, 0.18 | 7 to 550, 12 | 200, 202 |

- The cost model omits steps, commits and checkpoints, so the upper CPU figure is now eight times the model's.
- The join skips blocks of rows that an inequality excludes, so the lower bound prices such a pair at 0.2 ns. The first estimate was ten times too high, which would have refused a good query.
- An ordered value takes 48 bytes more.
- The planner's extrapolation of distinct keys is up to 45 times too high after an hour. The lower bound stops at ten times the sample, unless most keys are new.

The self-join of the user trial was refused on that feed. A query is not compared with the time that the others leave, so ten that each need half of the cluster are all admitted.

## Rules in release 0.4.0

A range spans the cases that a condition on computed values or on joined rows passes no row and every row, that rare keys end or keep appearing, and that batches are large or small. State that no time bounds is counted after ten seconds and after one hour.
