# A pool of work items, and the task as a whole worker

## Problem

A task is one thread with one range of keys, for all queries. A frequent key therefore needs [time slices](hot-keys.md), and slices are not free: all rows of
a split exchange wait in a queue for two stages, and their filters and joins run twice. Each further task also repeats the fixed cost of every operator.

@@SPLIT@@

## Prototype

2859efc0 runs `bench-graph` on a pool, and 11b64872 removes it. `--query-groups` divides the plan by channel, and a large channel between the consumers of its
exchanges. A **work item** is one stage of one group on one shard. It waits only for the preceding stage of its own group, and the item that took longest in the previous
step starts first. Checksums equal those of the undivided plan.

The prototype is pessimistic in two ways. Each group has a graph of its own, so it packs, receives and sorts the rows again. And a step ends before the next one
starts, whereas tasks run several steps apart. *Busiest* is the longest chain that no schedule can shorten: one task, or one group on one shard.

@@POOL@@

## Why it has not landed

A task also reads, decodes, commits and checkpoints on its thread, and input and output are 46% of the main job. One task per worker with only the stages on
a pool would put all of that on one thread. So the readers and the writer have to move to the pool in the same change as the task count, and none of it has been simulated.

## Plan

Each step leaves main passing. Steps 1 to 3 keep one task per thread.

1. **`WorkPool` in `core/environment`:** `submit(priority, Runnable)`, with the completion posted to the task's `Scheduler`. The real one has a thread per core, each wrapped by
   `CpuMeter.meterThread`. The simulated one runs one item at a time, in a seeded order, and charges `SimulatedProcess.getCpu()`.
2. **Asynchronous stages.** `StepRunner.runStage` submits the stage, and continues in `finishStage`. `yieldedStep` already stops all other stages meanwhile, so it becomes
   "an item is running". Everything that touches the graph from the scheduler must wait for that item: `StateMonitor`, `profileQuery`, `listLargestQueries`, `GraphSwitcher` and `writeState`.
   `RowBuffer.releaseRows` is lazy and its chunks are reused by the next fetch, so stage 0 must own the released chunks until it ends. The scheduler then runs only
   the protocol, which takes the `Sequencer` off the path of long stages.
3. **Shards.** A `TaskGraph` holds several `OperatorGraph`s, whose `TaskLocation` counts shards. A `StageMessage` bundles the messages of shard pairs. A state file
   has a section per shard, and `restoreState` passes each to the shards whose key groups it overlaps, as a rescaling does today. `OutputChunk`s are ordered by sending shard, which keeps slices in order.
   Each shard needs its own `PageStore`, `BufferPool` and `StateStore`.
4. **Input and output as items.** `SharedDecoding` already decodes on other threads; make that the only path. One dictionary per column and worker then replaces the
   `StringEncoder` between local shards. Compress in the item that encoded the rows.
5. **One task per worker,** with about as many shards as threads. `Generation.TaskSlot` gets a shard range in place of `threadIndex`. Stored generations convert as a rescaling does.
6. **Items within a shard.** The first unit is a channel: `RowChannel.receiveFrames` with all that follows it. What those items share today, and must get per item or make immutable:

   | shared object | change |
   | --- | --- |
   | `ReceivedRows` and `WordSorter` of an `ExchangeInput` | one per pool thread; the dictionaries are read-only once the string channel has run |
   | `BufferPool`, `StringResults`, `OperatorTimer`, `RowCounter` | one per item group |
   | `SharedKeyTable`, by stage and keys | by stage, keys and item group |
   | `LookupTable.matchesByDictionary` | one per item group; the columns and the index are immutable |
   | `ExchangeGroup` outboxes, `OutputCollector` | buffers per item group, concatenated in group order |
   | `GraphMemory`, `PageStore`, `StateStore` | eviction only between items; counters atomic |
   | `Stage` listeners | a list per item group |
7. **A hot key by query.** Divide the consumers of one exchange among several items over the same ordered words (`ReceivedRows.orderRows`, computed eagerly). Each item unpacks its own tiles
   and has its own `ExpressionScope`. The groups are a property of the graph, not of the plan, so they change no state and need no catalog entry.
8. **Slices only between workers.** `KeySplitChooser` then balances workers, and `OperatorGroupChooser` and `Placement.operatorGroup` are needed only for stored queries.
