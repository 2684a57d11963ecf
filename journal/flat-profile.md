# What is left in the operators of a mix

## Problem

The graph of a mix costs 3,000 to 4,500 ns per event, against a roofline of about 1,000. No class has more than 8% of it. These are percentages of
the graph's samples, by the innermost activity, with eight tasks at 2M events/s on Zen 5:

| activity | mix 1 | mix 2 | mix 3 | mix 4 | mix 5 | mix 6 |
| --- | --- | --- | --- | --- | --- | --- |
| exchanges: send, sort, receive | 16 | 17 | 24 | 14 | 17 | 11 |
| joins and groups of predicates | 5 | 8 | 9 | 9 | 9 | 8 |
| generated loops, estimates and packing their masks | 12 | 10 | 6 | 8 | 11 | 8 |
| kernels | 7 | 1 | 2 | 5 | 2 | 2 |
| `OVER`: keys, arguments and appending to rings | 6 | 11 | 18 | 14 | 6 | 13 |
| `OVER`: sums | 8 | 13 | 9 | 10 | 11 | 12 |
| `OVER`: `RANGE` starts, `MIN` and `MAX` | 6 | 8 | 4 | 5 | 6 | 13 |
| windows: finding and updating groups | 14 | 14 | 12 | 18 | 14 | 13 |

I listed five changes that the profile suggested, and expected 15 to 25% from them. **Together they gave about 3%.**

## Method

`bench-graph --tasks 4 --rate 1000000 --warm-up-seconds 7 --seconds 5`, and `--tasks 4 --warm-up-seconds 20 --seconds 12` for `standard.sql`.
All 28 processes ran at once on 32 Zen 3 vCPUs. Some vCPUs are slower than others for minutes, so a script moved every measured thread to the next
vCPU each 0.4 s. Six identical processes then differed from their mean by up to 3%, and by up to 6% in mix 3. Each cell is one run, in ns per event, and
each row includes those above it. All checksums were equal.

| change | commit | mix 1 | mix 2 | mix 5 | `standard.sql` | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| none | | 4,393 | 3,952 | 4,055 | 741 | |
| Consecutive rows are copied as arrays | 00efef10 | 4,256 | 3,977 | 4,251 | 757 | kept, as less code |
| Conditions write masks directly | decc57ba | 4,264 | 3,930 | 3,949 | 779 | removed in 0f0e46d7 |
| Filters run in the sender | 7357ed44 | 4,496 | 3,901 | 4,062 | 772 | removed in af2aa254 |
| Long ranges of rings are segments | e17f8b70 | 4,454 | 3,832 | 3,889 | 793 | kept |
| Masks are listed eight rows at a time; wide products are rounded without long division | 4b3a658e, 76307bae | 4,332 | 3,841 | 3,825 | 781 | kept |
| The Vector API | 0234b711 | 4,264 | 3,820 | 3,748 | 784 | removed in 0a2bb33b |

With steps of 250 ms, the kept changes alone took mix 2 from 3,920 to 3,758, mix 5 from 4,293 to 4,124 and `standard.sql` from 600 to 578.
Mix 3 went from 4,555 to 4,631.

## The designs that lost

- **Conditions write masks.** Packing a word per row into a mask had 2.5% of the samples, so I generated a loop that shifts each condition into the mask. C2 does not
  vectorize it. It saved the packing and spent as much, and it lost on `standard.sql`, whose alerts are rarely TRUE. Only its cheaper comparison of doubles stays.
- **Filters in the sender.** An exchange by broker carries five columns that only filters read, and repeats the join. The sender evaluated those filters once for all
  such exchanges, and sent one bit for each. In profiles, receiving fell by about two points and sending rose by as many. I was sure that it would win with 500,000 string keys, which every
  channel must otherwise learn: mix 3 had 4,705 with it and 4,631 without.
- **The Vector API** listed the rows of a mask, compressed arguments of frames by their mask, and packed the signs of estimates. Those loops have about 4% of the samples, and it
  saved 1%. An incubating module also prints a warning from every command that runs the engine. It was timed only with AVX2, and not applied to sums.

The segments were [discarded before](lazy-frames.md#wrong-guesses), on the evidence of a profile from a loaded machine.

## Parameters

These variants of d0b22b05 ran in the same way.

| variant | mix 1 | mix 2 | mix 5 | `standard.sql` |
| --- | --- | --- | --- | --- |
| none | 4,386 | 3,937 | 4,120 | 754 |
| steps of 250 ms instead of 100 | 4,201 | 3,366 | 3,759 | 703 |
| batches of 4,096 rows instead of 16,384 | 4,767 | 4,379 | 4,564 | 817 |
| 512 keys per batch instead of 2,048 | 4,456 | 4,488 | 4,082 | 803 |
| `-XX:-UseSuperWord` | 4,942 | 4,217 | 4,509 | 800 |
| `-XX:LoopUnrollLimit=200` | 4,388 | 3,838 | 4,088 | 746 |
| `-XX:InlineSmallCode=400` | 4,530 | 4,087 | 4,230 | 746 |

**Longer steps gain more than all of the code above**, and the default interval now follows the latency target. Batches of 32,768 rows with 4,096 keys gained 2 to 5% on
mixes 2, 3 and 5, which is near the noise and doubles every buffer. With 65,536 rows, mix 5 gained 20% in its one run, mix 3 nothing, and mix 2 ended with an exception in its 2 GiB heap.
That 20% is unexplained, and worth another look.

## What I conclude

I had assumed that the loops are limited by instructions, and that smaller batches would fit the L2 cache and win. But all of C2's vectorization is worth only a tenth, and
smaller batches lose a tenth. That suggests that the limit is the first access to each operator's objects and each key's state, once per batch and step. Sharing one
record per key among all `OVER` operators would remove some of those accesses. The records and their indexes have 2% of the samples, and 5% with 500,000 keys, so it was not built.
No design that I know of would bring these stages within twice their roofline.
