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

RESULTS

It does not foresee a limit of the brokers, the network or the memory, nor a key that one thread cannot hold. It is too low while code is still being compiled.
