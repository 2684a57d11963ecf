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

The planner's extrapolation of distinct keys gave 250 MB for frames of 20 rows of 40,000 symbols after an hour, about twenty times too much. The lower bound now
stops after one second, unless most keys are new.
