# Workloads with other schemas

## Problem

All tuning had used one schema: string keys, no nullable numbers, and products that fit 64 bits. `workloads/sensors`
and `workloads/payments` were written without looking at the operators, and their queries were not changed afterwards.

A separate generator would have repeated the schedule, disorder and pacing. Instead, the trade generator supplies each
event's ID, time and partition, and only the encoder differs. Both workloads equalled the reference in their first
run, of 180,000 events.

## Profile

```sh
./bullpen bench-graph --workload workloads/sensors --rate 200000 --warm-up-seconds 5 --seconds 12 --tasks 2
```

The machine had 8 cores and a load average above 30. The same build took from 2.9 to 4.3 µs per event across the two
workloads and different times, so each pair below ran simultaneously. Two copies of one build differed by about 1% in
total, and by up to 20% in the samples of one method.

No single cause dominates. Per-key frame accumulators take about a quarter of the graph's time for sensors and 18% for
payments. Looking up integer and composite keys takes 14% and 16%. The samples fall on first loads of per-key state,
which suggests cache misses, rather than on 128-bit or exact floating-point arithmetic.

## Changes

Kept: `KeyTable` tests the first slot of a whole batch in loops without branches, and probes only the remaining rows.

| workload | samples in `internRows`, before and after | ns per event, before and after |
| --- | --- | --- |
| sensors | 512, 336 | 4,080, 3,943 |
| sensors | 504, 318 | 4,304, 3,926 |
| payments | 522, 338 | 3,527, 3,384 |
| payments | 498, 363 | 3,729, 3,404 |

Not kept, because one pair of runs showed no gain beyond the noise:

| change | samples for sensors, before and after | for payments |
| --- | --- | --- |
| loading a block's frame accumulators in a loop of their own | 708, 621 | 457, 445 |
| a maximum without `Math.max` in `mergeMarks` | 136, 110 | 24, 30 |

Not tried: frame accumulators in flat arrays instead of one object per key.
