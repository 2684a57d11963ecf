# Standbys

## Problem

Every failure and every change of workers restarted all tasks from a checkpoint: 2 to 5 s without output, and longer on a cold process. A false suspicion
cost the same, so detection had to be slow. Output is deterministic, so a second copy can hold the same rows. The question was how it knows which of
them the first copy has committed.

## Following steps, or trimming by position

Writers of one copy commit at different step ends, and a writer skips committed output by dropping whole steps.

| | independent steps, trimmed by position | following the active copy's step ends (kept) |
| --- | --- | --- |
| encoded rows | need a position each: 16 bytes on about 5 million rows/s, through every encoder and the exchange. Rows of a chunk are ordered only per key, so trimming filters every record. | unchanged |
| cuts | a hold must stop both sequencers, so a paused standby delays every statement | a hold stops the active sequencer, and the standby is behind it |
| discarding | needs the committed position from the active copy or the position topic anyway | the same message carries it |
| at a takeover | can be ahead, and has the results of the detection time ready | computes them afterwards, as one large step |

Only the second was built. The first could gain at most the time to compute the 0.5 s of input that a detection takes. That is small beside the measured
latencies below, and it would have put a cost on every row of every copy. The table is reasoning, not measurement.

Forwarding each announcement would have made a lost message fatal for the standby. The message instead lists *all* step ends above the committed
position, usually two or three. So it needs no sequence numbers and no reply, and a standby that is catching up takes large steps of its own below that position.

## Rules that were not obvious

- **A stored position can lie inside a standby's step.** Steps without rows store no position, so it can be below the reported one. The step then has
  no uncommitted rows, and is dropped whole.
- **The reported position must be forgotten at the takeover.** A statement can put its cut between the stored positions and the reported one, and create rows there.
- **Side outputs need no messages.** A step passes a partition's watermark only after the reader has consumed the records at that watermark. So the
  committed position also tells which late and rejected records are committed.
- **The catalog is pruned at checkpoints**, and a lagging standby is a replay from an older one. It would have run merged queries without their state.
  Pruning now waits for standbys, and one that has not passed the last checkpoint does not take over.
- **Readers do not follow**, so holds of readers include the standby's. Following the active copy's offsets would have needed a message per fetch and repeated fetches.
  The price is that a paused standby delays a watermark advance, and with it the output, until it is removed after 2 s.
- **Other standbys end at a takeover**, because they may be ahead of the new active copy and so of its next cut.

## What went wrong

**Replay points moved back.** I assumed that a checkpoint's replay points are a function of its position. They are the starts of fetches, which differ between copies. The first checkpoint
after a takeover could name records that the archive had already deleted, and a recovery after the source's retention then stopped the dataflow. The simulation
found it in 1 of 2,143 seeds. A takeover now inherits the last checkpoint's points as a lower limit.

**Two copies on one thread.** The first version ran a successor on the active copy's threads. Going from 6 to 9 tasks at 2M events/s, with heaps of 2 GiB, cut the active copy
to 570,000 events/s and raised latency to 43 s, until the timeout restarted it. A standby now has a thread of its own, which the operating system preempts, and a handover that
lets 4 million records pile up becomes a restart. The next run also had 4 GiB and other task counts, so I do not know how much of the 43 s was a lack of memory.

**A restart after a failed takeover** was given the worker that had just died, and so took one more generation. It now waits until that failure is attributed.

## Detection

A kill is noticed by the peers' links, or by a link that the leader keeps to the sequencer's worker. A pause is 0.5 s of missing heartbeats. A cut link
between two workers took the transport 3 s, and a cut from Kafka up to 5.5 s. Workers of a replicated dataflow therefore send each other heartbeats, and poll
the catalog every 200 ms. I considered suspecting any copy whose steps stall, but holds, merges, slow brokers and long stages all look the same.

## Warm-up

Each worker runs the real plan on 3.3 million synthetic rows, as two tasks with exchanges and snapshots, on a thread of its own. The
[ahead-of-time cache](start-up-cost.md) holds no machine code and gained 3 to 4%, so it was not tried again. In these runs, 2M events/s begin at once on a new cluster
with 12 tasks on 12 cores (`scripts/measure-targets start` or `rescale`).

| | highest latency, s | last second above 2 s |
| --- | --- | --- |
| no warm-up | 5.6 | 9 |
| warm-up, on the same VM and build | 3.6 | 7 |
| the same, with debug logs | 4.2 | 10 |
| warm-up, a later build | 3.1 | 5 |

So it gains about 2 s and **misses the target**. I had expected deoptimization from unrealistic profiles to be the rest, but one worker had only about 100 deoptimizations, against 580
C2 compilations in the first 9 s. The debug logs of the 4.2 s show where the time went:

| part | s |
| --- | --- |
| Each reader stores its first leader epochs, in two commits. On cold brokers these took up to 0.35 and 0.9 s. | 1.3 |
| The tasks build their graphs, which they can do only at the first step. | 0.6 |
| The row budget starts small, so nine steps cover 0.55 s of input. | 1.0 |
| Commits take 0.2 to 0.55 s while the brokers use 13 cores. | 0.5 |

The first two occur only for a dataflow's very first records, and a user's brokers are warm. I did not measure new workers on warm brokers, or a burst after a quiet night. What remains to try: build
the graph before the first step, size the first row budget from the warm-up's output per row, and pass the synthetic rows through the decoder.

## Results

[The earlier measurements](earlier-measurements.md#standbys) have the figures. There are two runs of each case, not three. The first `standby` run had heaps of 2 GiB, and went on to the
failed rescale above. In the first `rescale` run, the added worker took over in the feed's last second. Cut links need network namespaces, which only the fault test has, and its
recorded feed was run at 20,000 trades/s. Nothing was measured with a mix or on more than four workers.

After the fixes, seeds 5,000 to 6,799 of the simulation passed. Of these, 900 had a takeover, and 540 one that changed the task count.

## Rules in release 0.4.0

What this says of a standby holds for a replica too, unless it names replicas.

| event | what follows |
| --- | --- |
| A worker of the active copy exits, loses a link, or fails a commit | The standby takes over at once. |
| The coordinator has not heard from it for 0.5 s, or it has not heard from Kafka or a peer for 0.7 s | The standby takes over if it is within 2 s of the active copy. If the worker was healthy, the cost is one takeover. Beyond 200 workers with tasks, the 0.5 s grow in proportion. In a copy with more than 32 workers, a silent link takes 3 s or more to notice. |
| A worker of the standby fails | Output continues. If a watermark is being advanced, also by `'idle-timeout'`, output waits until the standby is removed, for up to 2 s. |
| Both copies fail, or the standby has not reached the last checkpoint | The dataflow restarts from that checkpoint. |
| A query's topic cannot be written | The active copy [continues without it](failure-isolation.md#a-topic-that-cannot-be-written), and the standby is replaced. |
| A query's operator fails, or a table gains a partition or a column | Both copies restart, because they have the same plan and input. |
| A link between two workers of the active copy is slow | With replicas, rows take the other copy's link. A current standby takes over if three round trips in a row exceed those of its own links by 0.1 s. This needs a copy of at most 32 workers. Within an hour of such a takeover, the link must be slow for 30 s, and twice as long after each further one. |
| A fetch of a task has taken 0.6 s, and its replica has run the step | The replica is promoted. Within an hour of that, the task must trail for 30 s. |
| A worker is slow | See [below](../docs/scale.md#slow-workers). |
| The standby lags | The active copy does not wait for it. Dropped queries stay in the catalog until it has passed their end. It is replaced after 60 s plus 1 s per 10 MB of a shard, or after 10 s if it has been current and other workers are free. The next one gets twice the time. |

A takeover needs a leading coordinator. The first checkpoint after it uploads all pages of the replaced tasks, unless their copy is less than 90 s old. A new standby starts after the next checkpoint, unless more than 4 million source records are unread.
Each of its shards holds up to a quarter of a thread's share of the heap in output, and at most 256 MiB, in the [memory account](../docs/memory.md). Beyond that it waits.
A standby is replaced every three days, so that Kafka does not forget its idle transactional IDs.

If it has one copy and keeps its number of shards, only the shards that change their worker move. They are prepared in the background, for at most 20 s after a SIGTERM and 120 s otherwise.
Those of a slow worker are restored as after a failure.

With another number of shards, split keys or `'partitioning' = 'time'`, a whole new copy starts as a standby, whatever `'replicas'` is, and takes over when it has kept up for 2 s.
Without spare workers, both copies share workers until then, which needs CPU time and heap for both. The dataflow restarts from a checkpoint instead:

- if no standby is ready 20 s after a SIGTERM or a worker became slow, or 60 s plus 1 s per 10 MB of a shard after another change;
- if more than 4 million source records are unread, because output is then late anyway.

From the third failure in a row without a checkpoint, a dataflow's starts are at least 2 s apart, and twice as long after each further
failure, up to 32 s. `SHOW QUERIES` then lists its queries as `failing`, with the last cause. They continue when that cause is gone.

A worker that has a broken link, or fails twice within 30 s, gets no tasks for 4 s, and twice as long after each further
failure, up to 256 s. A new or returning worker gets tasks [through a standby](../docs/scale.md#planned-changes), or, during a backlog or if that cannot keep up, by a restart, which stalls output.
Without a standby, a lost worker's shards replay from the last regular checkpoint, so that stall grows with `'checkpoint-interval'`.
After a broken link, it also waits until that link works in both directions.

An overloaded cluster falls behind, but keeps committing. A silent link gets 21 s instead of 3 s if its peer answers on a new connection, and the leader's timeouts are four times
as long for 30 s after several workers were late. A leader that cannot fence a dataflow's writers for 10 s lets a standby take over. That timeout doubles with each such term, so a slow fencing still ends.
