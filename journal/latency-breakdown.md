# Where the latency goes

## Problem

`StallDiagnosis` guessed from what a task waited for. A saturated thread delays Kafka's answers too, so it blamed idle brokers, and it said nothing while output advanced but fell behind.

## The parts

| Option | Outcome |
| --- | --- |
| Average the phases of `SHOW STEPS` | Rejected. A stalled dataflow commits no step, and steps of different lengths would count alike. |
| Trace sample rows | Rejected. It needs a column through every exchange, and most queries emit few rows. |
| **Sample the event times that are read, announced, computed and committed** | Chosen. Their differences add up to the total by construction, and their means over time are the mean latencies of evenly spread rows. It costs five samples a second. |

A task cannot tell a slow peer from a slow network, nor another task's slow partition from the interval between steps. So the leader takes the slowest task up to each phase.

The parts are event times, which mean little during a replay. Causes therefore use clock time: the share of samples in which the oldest step was in the task's own shards, in the exchange, or held by the sink,
the reads of pages, and each broker's longest request as the Kafka client has timed it.

## The headroom

The rate divided by the load is far too low, because a step visits each key once, so rows get cheaper as steps grow. The estimate assumes that the load grows with a power of the rate.

One worker with two cores of an idle AMD EPYC ran each workload at a fixed rate, and then at more than it could hold. Each row is one run of 7af7f780, in thousands of events/s. The last column is computed from the same loads.

| workload | rate | load | measured limit | rate / load | exponent 0.8, the first guess | exponent 2/3 (kept) |
| --- | --- | --- | --- | --- | --- | --- |
| `standard.sql` | 250 | 0.28 | 2,048 | 908 | 1,255 | 1,732 (-15%) |
| `standard.sql` | 500 | 0.39 | 1,982 | 1,267 | 1,598 | 2,016 (+2%) |
| `standard.sql` | 901 | 0.53 | 1,969 | 1,692 | 1,981 | 2,320 (+18%) |
| mix 1 | 120 | 0.35 | 667 | 346 | 451 | 587 (-12%) |
| mix 2 | 250 | 0.53 | 648 | 470 | 550 | 643 (-1%) |
| mix 42864 | 150 | 0.38 | 628 | 396 | 505 | 644 (+2%) |

**The exponent was fitted to these six runs,** all with 300 queries. The one later check, `standard.sql` on one profiled thread of a shared machine, gave 509 against 688 measured (**-26%**).
Decoding does not get cheaper, so the estimate is at most twice the rate over the load, and can be that much too high for a few cheap queries.

It does not foresee a limit of the brokers, the network or the memory, nor a key that one thread cannot hold. It is too low while code is still being compiled.

## Causes on real processes

| fault | named |
| --- | --- |
| too few cores, in the six runs above | when the output was 2.2 to 3.1 s behind |
| four queries on five million keys and one thread | the costliest query, with 62%, and then paging, in the first reading after it began; readings were 5 s apart |
| a silent partition | 0.3 s after the output was 2 s behind |
| the broker stopped for 900 ms of every 950 | after 1.1 s, with its address |
| one of two workers stopped for 270 ms of every 300 | after 2.2 s |

The broker's figure was at first 515 ms in a healthy cluster, and so 0.5 s too high in that run: the catalog's fetches ask for a longer wait than the source's. It now omits the wait that each fetch has asked for.
