# One task per worker

## Problem

A task was one thread, and the unit of messages, reports, transactional IDs and commits. Two workers of 16 threads exchanged 992 bundles per round and
ran 32 transactions at a time, and the least step interval grew with the square root of the cores.

## Design

What the graph, the exchange and the planner called a task is now a **shard**, with the same key groups, source partitions and state files. A task is a
worker's set of shards.

| option | outcome |
| --- | --- |
| One step runner, one reader and one graph object per task, with stages as work items | Rejected. Classifying records is work per row too, so the readers had to leave the protocol thread, and a shard could not run ahead of its neighbors. |
| **A shard is an actor:** the former task's objects on a `SerialScheduler` of the pool | Chosen. Readers, `StepRunner` and `CheckpointStore` kept their code, and a shard has everything that must move with it. |

- **Per task:** links, `Shuffle`, `StageExchange`, the sink and its two transactional IDs, the progress report and the status.
- **Per shard:** readers and their row budget, graph, pages, state files, and the state writer's ID. `TaskSettings` therefore stayed per thread. The sink's limits
  are multiplied by the shards, and the bytes of a step divided by them.
- Checkpoint parts are combined along a grid of *shards*. With a grid of tasks, the record that every worker reads would have listed the files of 32 times 32 shards.
- A shard no longer waits for the last round of a step. Its task passes the output to the sink, so a shard that is busy with the next step delays no commit.

Two races came with the actors, and were found by reading. A shard can report a limit from before it has checked the inherited leader epochs of a takeover, so the `standby` flag of the
progress is the shard's. And it can pass on a side output that it read before the takeover, so the sink filters those until every shard has answered.

## Stored form

A slot has a `shardCount` in place of its `threadIndex`. A slot of formats 1 to 3 reads as a task with one shard, and several of those may name one worker. Their
transactional IDs and position records are therefore found as before, and nothing is converted. `ShardMap` is derived from the slots, and no user of it assumes that a task's shards are adjacent.

## Placement

The allocator still counts threads, but a pool runs any shard on any thread, so the shards of other dataflows count as spread evenly over a worker's threads.

After a loss, the remaining workers keep the number of shards if no worker gets more than 1.25 times the mean per thread, because a shard with unchanged key groups adopts its files.
Sixteen shards on three workers of four threads give 1.125. Two hundred on 199 one-thread workers would give 2, and halve the throughput, so those divide the keys again.

## Results after their own stage

A query's results all arise in one stage, so they are complete when that stage's round has arrived. The graph need not say which stage that is: a query without rows has nothing to
commit, and the sink throws if results arrive below a position that it has given their query. The position record lists the queries that are ahead of the writer.

Committing at once would have been worse for the slowest query, whose rows would then wait for that commit and for the next interval. So early results join any commit that is due, start one of
their own only after half a step interval, and such a commit does not restart the interval.

The rounds are as many as the plan's stages. Skipping the empty bundles of tasks without source partitions would save nothing: they are sent when the step is announced, and the next stage needs those tasks anyway.

## One writer's commits

At 2M events/s on two workers of four threads, their protocol threads together used 0.07 to 0.10 cores. A worker of 32 threads has not been measured.

A broker serves one connection's requests in order, and the writers of all threads used to have a connection each. So a large transaction now uses up to eight connections per broker.

A result waits for the commit in flight and then for its own. A commit is a chain of replicated writes: the addition of partitions, at least two rounds of batches, and the end. None of these overlaps is built:

| overlap of transaction N+1 with N | hides | obstacle |
| --- | --- | --- |
| Begin it when N's batches are acknowledged, and end it after N | one write of four or five | It needs a third transactional ID, and two attempts in a sink that can abandon one. |
| Compress it and add its partitions during N's batches | one more | Its rows are then fixed earlier, so the next ones wait longer. |
| Send its batches during N's | the whole wait | Two producers have no common order. N+1 would have to compare its offsets with N's, and abort and repeat if a retry of N came later. |

Only the last can halve the latency, and only while the brokers have capacity to spare. In the runs on separate machines they had none: a single record took a median of 0.5 to 0.76 s.
