# Tuning the whole system

## Problem

A preloaded run of the main job reached about 650,000 events per CPU-second against a goal of 1,000,000, and 16 threads were
far from eight times as fast as two. I suspected the JIT compiler, the coordinator, the step limits and lz4. **No option
below was kept.** The variants were JVM options or temporary edits of constants.

## JIT options and step size

Single runs of 40 million events on four pinned cores of the 32-vCPU VM (c5be3a4). Thread times cover the worker's whole life.

| variant | efficiency, thousands | second half | C2, s | tasks, s |
| --- | --- | --- | --- | --- |
| default | 654 | 845 | 14.6 | 40.1 |
| no on-stack replacement, minimum invocation thresholds 2 and 16 | 538 | 674 | 12.9 | 55.7 |
| `InlineSmallCode=1000`, trap limits 0 | 590 | 703 | 11.6 | 48.6 |
| `InlineSmallCode=1000`, 6 compiler threads | 655 | 829 | 12.7 | 41.4 |
| twice the rows and bytes per step | 607 | 697 | 15.5 | 43.2 |

What C2 saved, the tasks lost. The second run also limited the coordinator to C1, which took it from 0.25 to 0.18 cores. That
is 2% of a short run, and the coordinator needs only 0.09 cores in a long one.

## Sixteen threads

Tasks spent 72% of their time in stages. A step took 671 ms from its first stage to its last, and one began every 238 ms, so
I guessed that the three step credits were the limit. That was wrong (160 million events, one run each):

| variant | million events/s | worker cores | efficiency, thousands |
| --- | --- | --- | --- |
| default | 6.53 | 13.3 | 482 |
| five credits | 6.41 | 13.6 | 463 |
| twice the rows and bytes per step | 6.29 | 13.1 | 469 |

The loss is mostly CPU time per event: the tasks took 1,690 ns against 1,000 with four threads. I did not separate key
splitting from the vCPUs' shared caches. The first 8 s are also slow, and C2 takes 36 CPU-seconds.

## lz4

Compression took 15.5% of the worker. These are the best of 12 passes over synthetic moving-average records of 36 bytes, on
a loaded 8-core VM.

| block, acceleration | ns per row | bytes per row |
| --- | --- | --- |
| 64 KB, default | 51 | 18.6 |
| 64 KB, 8 | 43 | 20.7 |
| 256 KB, 4 | 38 | 21.4 |
| 256 KB, 16 | 31 | 24.6 |

The third row would save about 3% of the worker, and add 15% to every replica's disk and network traffic.

## A mistake in measuring

To save time I ran four cases at once, on eight cores each. The same case then gave 425,000 and 542,000 events per CPU-second,
where a slightly earlier build alone had given 654,000, and several cases ran into the time limit. Such runs compare only with
simultaneous ones.
