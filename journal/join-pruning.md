# Storing only the rows of a join that can pair

## Problem

The mix of `workloads/quotes/generate.py` had not been measured on the new engine, because `bench-graph` ran one stream. It now runs several. Seed 1 took 1,980 ns per event, of which 77% were in
joins and their consumers. About 20 interval joins and four `ASOF` joins each stored every quote of each step, read it again, and discarded it. Their intervals are 5 to 100 ms, and a step has 250 ms.

## Options

| option | outcome |
| --- | --- |
| One log for all joins of an input and key | Not built. A join's state has its own identity, start and summaries, and moves alone when its query is isolated. |
| One join with the widest interval, and a filter on the age | Not built. The state's identity would depend on the other queries. |
| **Omit the rows that expire with their step and pair with nothing** | **Chosen.** The state after a step is the same as before, so checkpoints, plan changes and replays are not affected. |

That needs all rows of one input before the other. [An earlier entry](stream-joins.md#one-operator) says that no such order exists, which holds only for a self-join: a stage empties one channel
after another. It now takes the channels that feed joins in ascending order of their bytes, and a join with two channels prunes the input that arrives second. A join that retains rows for more than 2 s does not prune.

## Each change

`bench-graph --tasks 8 --step-millis 250` at 2M events/s for 10 to 15 s, on one core of an AMD EPYC VM with a load average of 30 to 70. The checksums of all builds were equal.

| change | ns per event | MB of state |
| --- | --- | --- |
| b9b0de23: each run searches the rows of its key in the other input | 1,977 → 1,539, side by side | 727 → 662 |
| 2a94896f: interval joins test one bitmap by key, fingerprint and bucket of time; joins share their runs and a key table | 1,544, in a run of its own. The sort's share rose from 7.6% to 8.6%, which suggests a gain of a tenth. | 520 |
| 7fd29f7d: batch buffers come from the pool | 1,495 → 1,660 with a profiler on the second alone; the profiles are equal, so no gain | 510 → 378, which includes those buffers |

I expected a half, and got a quarter. A join still costs about 5 ns per event for the trades, 18 for the quotes and 10 at the end of the step. A backward interval of 100 ms must store 40% of a step's quotes, and
the first write to each new page misses the cache. I also expected the pooled buffers to save such misses, but those were sequential and cheap.

## What remains

1. The bitmap's loop takes 5 ns per row and join, and 6% of the mix. Its hash could be a vector loop.
2. The input that arrives first is stored whole, even the rows that no consumer demands.
3. Each join still has its own copy of the trades, and of the quotes at the end of a step.

## End to end

The method is in [the page of figures](../docs/performance.md#many-keys-joins-and-options), with `--rate 500000`. The ratio includes all changes since 0.3.0.

| commit | events | load average | seconds | events/s, second half | events per CPU-second: second half; whole run |
| --- | ---: | ---: | ---: | ---: | --- |
| 2c594c4d | 12M | 99 | 90 | 156,626 | 84,932; 70,204 |
| 79a8f208 | 18M | 23 | 35 | 920,609 | 412,868; 226,586 |

The old version ran on a busier machine, and with fewer events, because the verification of two longer runs timed out. Those took about 130 s for 18M and 20M events. The paced run on five cores was at 2a94896f, and its verification did not finish either.
