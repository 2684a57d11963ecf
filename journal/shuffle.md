# Two hops over a grid, in place of a link per pair

## Problem

On 200 one-core workers, every task had a link to every other, and a stage sent a message on most of them. A tree then
summed the message counts, so that receivers knew when to start. That put four more hops, two of them through task 0,
on each of the five rounds of a step. Even on four threads, no stage could start while task 0 was inside a long stage.

## Options

| design | commit | links per task at 200, 1,000 | messages per task and round | hops per round |
| --- | --- | --- | --- | --- |
| a message per channel, even an empty one | 38f932b | 199, 999 | 199, 999 | 1 |
| only messages with rows, and counts along a tree | 4548b35 | up to 199, 999 | 2 to 201, 2 to 1,001 | 4 |
| along the row, then along the column of a grid | 5bc73d2 | 27, 62 | 27, 62 | 2 |
| three dimensions | not built | 15, 27 | 15, 27 | 3 |

The grid sends every byte twice, which is about 1 MB/s more per worker at 200. It sends more messages than the tree when
the feed is nearly idle: 576 per second and worker in `GrowthBenchmark`, against 77. That test's bound on links rose
from 5 to 30 per worker for the same reason. Its feed has one key, so the old bound had never covered the links for rows;
the new one holds for any feed. Up to 32 tasks form one row, which is the first design.

## Measurement

200 tasks ran as 8 workers of 25 threads on one 32-vCPU machine, with `standard.sql` at 1M events/s. The runs alternated,
and each was verified on a sample. The measured interval was from 26 s to 42 s after a cold start.

| | tree (f599511) | grid (5bc73d2) |
| --- | --- | --- |
| first 2 s interval with a p99 under 2 s | 38, 41, 32 s | 30, 34 s, never |
| worst query's p99 | 5,819, 6,651, 3,575 ms | 1,453, 3,495, 10,567 ms |
| events per CPU-second | 53,800, 52,931, 52,709 | 59,836, 54,930, 65,753 |

Warm-up and the host's other tenants dominate the latencies, so these runs show only that the grid takes about a tenth
less CPU. Threads of one process share their links, which hides most of what the grid saves. On 200 machines, where it
was not timed alone, `scale.md` has the results. The grid also needs no counts, so it is less code. It stayed.

## What the comparison exposed instead

Both designs used 16 to 20 cores for that feed. A profile of 100 tasks put 26% of the time in the status report, which
added up the memory of every pane for every query, five times per second. It now runs at most once per 250 times its
own duration, and at least every 5 s (648f4e1).
