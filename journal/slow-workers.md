# Slow workers

## Problem

Every stage waits for its slowest task, and the leader judged only whether a worker was alive. With one of four workers stopped for 270 ms of every 300, the delay at 1M events/s reached 29 s and kept growing.
The leader saw a backlog and busy tasks, doubled the demand, discarded the healthy standby as too small, and restarted on all four workers. The simulation could not show it, because its tasks took no time.

*Delay* below is the wall clock minus the committed event time, sampled twice a second. It includes 0.2 s of lateness and a heartbeat, so 0.7 to 1.3 s is healthy.

## What to measure

| option | why not, or why |
| --- | --- |
| Busy time per row, against the other tasks | Not built. Rows differ in cost by key, and a standby's code is colder than the active copy's. It also says nothing about an idle worker, so it can neither keep tasks off one nor readmit it. |
| The step times of the active copy against the standby's | Not built. It is equal work, but names no worker, and needs a standby. |
| Linux's `schedstat` and stolen time | Not built. They miss a stopped process and a slower core. |
| **A late timer, CPU time against the clock, and a fixed computation** | Kept. None depends on rows. `ProcessCpuMeter` says which cause each shows. |

Details that the design needed:

- Collections are subtracted, or a worker with more state would seem slow.
- The thread with the most **CPU time** is reported, not the busiest by the clock. Three threads that wait for the planner's lock have no CPU time.
- A process that uses its cores counts as fast, however long its threads wait for its own compiler.
- The fixed computation is `Deflater` on 4 KiB: native, so it does not wait for the JIT compiler, and scalar, so it differs less between processors than a checksum would.
- **Wrong at first:** a throttled idle worker showed 45% instead of about 10%. Its benchmark repeated the fixed computation in warm caches, and its peers ran it once in cold ones. Now all time the second of two runs. It then
  showed 24%, because the timer's period and the benchmark hide 40 ms of each pause.

## When to act

A threshold on speed alone would exclude an older machine that has little to do, and cost the standby. So the leader accumulates **lost time**: the stalled share, plus the busy share times the missing speed, less a
quarter. 0.3 s of it allows a takeover, which is cheap. Moving without a standby is not, so it needs 2 s of such samples, and one pause counts for at most 0.5 s.

The reference is the upper median. A worker whose heartbeat is overdue counts as 0, or the first to report a pause of the whole host would be blamed for it.

**Wrong at first:** I expected an evenly overloaded machine to be harmless. In CI, three of four workers became slow within a minute, and one stayed so for good. An idle worker has nothing to be preempted in, so it
seemed fast, and only the slow one ran benchmarks. Now all idle workers run them while any is slow or was recently degraded. The reference is also multiplied by the median's own CPU share, because the samples of contended
machines scatter. The same fault test, with all ten JVMs and a build on three cores, then named no worker.

**Also wrong:** a takeover required the standby to report that it was current, which it learns from the active sequencer. A slow sequencer could so prevent its own replacement. It is now enough that the standby has computed
what the active copy reports as committed.

**Wrong on a real network:** a copy's own checkpoints and commits added 184 and 241 ms to its links, and caused two takeovers in a minute that helped nothing. No round trip shows whose queue it is,
so the first takeover remains, and `LinkBackoff` makes each further one wait for a link that stays slow.

## Results

One of four workers is stopped for 270 ms of every 300, with `standard.sql`. The output of these runs was not compared with the reference; that of the fault test below was.

| machine | workers | events/s | standby | commit | highest delay, s | then |
| --- | --- | --- | --- | --- | --- | --- |
| 32 vCPUs, Zen 5 | 4 of 4 threads | 1M | yes | 2c594c4d | 29, growing | |
| 32 vCPUs of AMD EPYC, otherwise idle | the same | 1M | yes | 906abb73 | **1.50, 1.57, 1.44** | 0.9 to 1.2 |
| the same | the same | 1M | yes | f2171e69, with both corrections; 25 s instead of 40 | **1.92, 1.33, 1.73** | median 0.9 |
| the same | the same | 2M | yes | 906abb73 | **1.63** | 0.9 to 1.3 |
| the same | the same | 1M | no | 2f765573; 15 s | **3.65, 3.98** | 0.8 to 1.1 |
| 8 cores of a shared Emerald Rapids | 4 of 1 thread | 100,000 | no | 2c594c4d | 7.9 | 6.6 to 7.9 |
| the same | the same | 100,000 | no | 9cd3a891 | **5.4** | 1.1, from 10 s on |

A takeover took 0.12 to 0.14 s from the decision. With default options, the dataflow then moved from 8 tasks to all 12 threads of the three healthy workers, which leaves no standby.
Without a standby the 2 s are missed: up to 2.5 s pass until the worker is slow (half of that if it loses over 70% of its time), and then the successor must restore and catch up. That needs the [shard map](shard-map.md).

Eight other processes on the one core of an active worker (60 queries, 60,000 events/s) caused a takeover after 2 s, with a delay of at most 1.1 s. The worker became slow once it had the next standby, and was readmitted 12 s after they ended.
One other process left it 75% of its speed, and changed nothing.

`scripts/fault-test --workers 5 --replicas 2 --rate 5000 --kinds ...` on 8 cores kept every promise that it checks, once for each kind. **Some results took over 2 s** in two of them: on those shared cores the takeover came after 1.4 and 2 s. These runs precede the two corrections above.

| kind | longest stall, s | last result above 2 s, s after the fault | generations |
| --- | --- | --- | --- |
| `throttle-worker` | 0.8 | 2.5 | 1 |
| `throttle-standby-then-kill-worker` | 0.6 | none | 2 |
| `throttle-broker` | 0.6 | none | 0 |
| `slow-worker-link`, which begins after 10 s of measuring | 1.4 | 12.7 | 1 |

The intermittent kinds, 2 s of every 5, had exactly-once output too. The machine was overloaded in that run, and a link's delay of 124 ms caused a takeover before the first fault. So its times are upper bounds:

| kind | longest stall, s | last result above 2 s, s after the fault | generations |
| --- | --- | --- | --- |
| `throttle-worker-intermittently`; the takeover came only in the second episode | 2.6 | 7.9 | 1 |
| `slow-worker-link-intermittently` | 0.8 | none | 2 |
| `throttle-broker-intermittently` | 0.7 | none | 0 |
| `slow-broker-link-intermittently`, which begins after 10 s | 1.2 | 28.1 | 0 |

## The demand

Two rules stop slowness from looking like a lack of cores. Samples are skipped while a worker of the copy is degraded or slow. And a backlog adds tasks only if some thread is 70% busy; the old rule, a mean of 30%, was met by tasks that
waited for Kafka or for each other most of the time.

## Not solved

- A slow link between just two workers causes a takeover, from the round trips of the peers' heartbeats. Neither worker is blamed, so without a standby nothing moves, and the next standby may get the same link.
- Nothing can be done about a slow broker here. No worker is blamed for it.
- The kernel of the test machine has no `netem`, so the fault test's slow links are bandwidth limits with a queue of 200 ms. A constant delay is tested only in the simulation.
- A new leader knows no probations, and recognizes a slow worker again in 2.5 s.

## Rules in release 0.4.0

Every step waits for its slowest task. So each heartbeat reports the worker's speed, and the coordinator compares it with the median worker's. The speed does not
depend on rows, so a worker with a hot key is busy, but not slow.

| measured | shows |
| --- | --- |
| the lateness of a timer, without garbage collections | a stopped, throttled or swapped process, even an idle one |
| the CPU time of the busiest thread against the clock | cores that other processes or virtual machines take |
| the CPU time of a fixed computation | slower cores |
| the round trip from the coordinator | a slow network interface |

| level | when | what follows |
| --- | --- | --- |
| degraded | It runs at 55% of the median or less ([30% beside over 32 tasks](separate-machines.md#third-round-200-one-core-workers)), also by the share of time in which it is not stopped, and has lost 0.3 s beyond a quarter of its time. A tenth of the speed takes about 0.5 s to get there. Or three round trips in a row exceed the median by 0.1 s. | A current standby without such a worker takes over at once. The load does not count toward `'parallelism' = 'auto'`. |
| `slow` | It has been degraded for 2 s, at once or in episodes. Time counts twice while it loses over 70% of it. One pause is not enough. | Its tasks [move](../docs/scale.md#planned-changes), its standby is replaced, and it gets no new tasks. |
| `active` again | It has had 70% of the median for 10 s. Each relapse within 30 minutes doubles that, up to 11 minutes. | It gets tasks like a new worker. |

A slow worker keeps its tasks if the others would be slower without it, or could not hold the state in memory. It keeps a standby that stays current if no
other workers are free. A slower machine that has little to do loses no time, and is not slow. If the median worker itself gets only part of its cores, the thresholds fall by that factor.
While a worker is slow or was recently degraded, every idle worker spends a tenth of a core on measuring itself.
