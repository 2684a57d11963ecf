# When to take a checkpoint, and how to measure its effect

## Problem

Across 200 tasks, the p99 latency with checkpoints should be within 10% of that without. One run each gave 1,076 and 404 ms.

## The measurement was at fault too

The two runs had different processes, only one logged its stages, and each measured 30 s. Far more windows end at a whole
minute than at any other second, so an interval of 30 s has one of two different distributions.

| method | finding |
| --- | --- |
| separate runs, with a worker option | Each needs minutes of warm-up, and on 200 machines each costs over 50 core-hours. |
| one run, in alternating minutes | Chosen. Every minute has the same window ends, the same nodes and the same compiled code. |

The second method needs an interval that can change while queries run. The worker option was a poor design anyway, because only
the worker of task 0 used it. It is now a table option, and `ALTER TABLE ... SET` changes it (fbfb49d).

## Options for the schedule

| schedule | finding |
| --- | --- |
| the first step after 5 s | It can be the step that closes the windows. |
| likewise, but not a step that passes a whole second (99210c3) | The phase stays nearly constant. In one run on 200 machines, five consecutive checkpoints began 0.3 to 0.4 s after the 5 s windows ended, and sent 69 MB to brokers that were still replicating those results. |
| wait until all writers have committed | Not built. It adds a progress message per commit, and cannot see the burst that comes next. |
| by the window ends of the running queries | Chosen. The sequencer knows them from the catalog. |

A step is preferred if it ends no window, and if neither of the next two seconds touches fewer window ends than its own. A
preferred step may come half a second early, which stops the phase from drifting. Any other one must be 2 s late. With
`standard.sql`, checkpoints settle just after 1 s and 6 s of every ten.

## Result

`scale.md` has the minutes. On one machine, with this change alone, checkpoints added 2% and 6% to the p99. The old
schedule was not measured by the new method, so the gain of the schedule itself is unknown.

On 200 machines, the workers' logs give a second view. This is the time from a step's watermark to its last large commit.

| minutes | steps | median | p90 | p99 | maximum |
| --- | --- | --- | --- | --- | --- |
| with checkpoints | 608 | 699 | 947 | 1,331 | 2,112 ms |
| without | 605 | 720 | 1,004 | 1,405 | 2,334 ms |
