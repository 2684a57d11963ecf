# CPU time of a cold start

## Problem

On 60 million preloaded events, the main job reached 479,000 events per CPU-second, and 670,000 in the second half. In a
profile of that run, C2 had 19% of the worker's samples, C1 3%, and planning and building the four graphs 1.4%. The coordinator
had 11% of all CPU time, and half of that was its own JIT compiler. So I expected the compiler to be the large, cheap gain.

The worker's compilation log showed no single cause. C2 compiled 2,056 methods, the longest in 0.9 s. On-stack replacements took 13% of its
time, and there were only 195 deoptimizations, at most five for one method. Kafka's client, Jackson and the JDK took about a quarter.

## Method

Five clusters ran at once on a VM with 32 AMD EPYC vCPUs, each worker pinned to four cores, with one seed. The figures are CPU-seconds from
`/proc`, from the end of `CREATE QUERY` to the last commit. These runs **skipped the verification**. The default varied
between 88 and 107 s from round to round, so a variant is divided by the default of its own round. Treat 4% as noise.

## The coordinator

| options | while the queries run | start and creation of 300 queries |
| --- | --- | --- |
| default, before `SHOW QUERIES` computed each dataflow's state only once | 9.6, 11.8 | 25.1, 25.4 |
| default | 9.8, 11.0 in those rounds; 9.4, 8.6 | 25.4 to 28.6 |
| C2 thresholds times 20 (kept) | 8.5, 6.6, 7.2, 8.6 | 15.4 to 17.3 |
| C2 thresholds times 70 to 100 | 9.5, 7.8, 6.3, 7.5 | 16.0 to 17.5 |
| no C2 | 6.8, 5.5, 6.4, 6.3 | 12.0 to 13.3 |

Without C2 it is cheapest, but the coordinator also runs previews, reads results and copies source records, and those loops need C2. The
higher thresholds cost elapsed time where cores are idle: creating the queries took 7.6 to 8.3 s, against 6.4 to 7.4 s.
