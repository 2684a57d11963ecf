# A pool of work items, and the task as a whole worker

## Problem

A task is one thread with one range of keys, for all queries. A frequent key therefore needs [time slices](hot-keys.md), and slices are not free: all rows of
a split exchange wait in a queue for two stages, and their filters and joins run twice. Each further task also repeats the fixed cost of every operator.

Cells are CPU ns per event of `bench-graph --tasks 8`, in all tasks and (in the busiest), by the [method of the tiles](tiles.md#method). Each row ran at one time, once.

| workload | all routings split | market and broker split | none split |
| --- | --- | --- | --- |
| mix 42864 | 2,931 (396) | 2,684 (369) | 2,285 (374) |
| mix 42864, earlier | 2,936 (397) | | 2,550 (419) |
| `standard.sql` | 615 (79) | | 547 (87) |

One task needed 2,249 in the second row. The planner assumed 10% for every split. It now adds the filters and joins beyond a quarter of the exchange's cost, if frames and panes share them, and no longer
splits the mix's instruments on 8 tasks. It still splits market and broker, at a loss: it overrates the rows of frequent keys, which come in long runs. A constant factor of 1.3 also avoided the first split,
but left `standard.sql` unsplit, with 1.57 times the mean rows in one task.

## Prototype

2859efc0 runs `bench-graph` on a pool, and 11b64872 removes it. `--query-groups` divides the plan by channel, and a large channel between the consumers of its
exchanges. A **work item** is one stage of one group on one shard. It waits only for the preceding stage of its own group, and the item that took longest in the previous
step starts first. Checksums equal those of the undivided plan.

The prototype is pessimistic in two ways. Each group has a graph of its own, so it packs, receives and sorts the rows again. And a step ends before the next one
starts, whereas tasks run several steps apart. *Busiest* is the longest chain that no schedule can shorten: one task, or one group on one shard.

Mix 42864 on 8 threads and 8 cores of the loaded VM, one after another, in ns per event. The first two rows ran twice.

| design | CPU | elapsed | busiest |
| --- | --- | --- | --- |
| today: 8 tasks, keys split | 3,317; 3,247 | 582; 611 | 443; 448 |
| 16 shards, no slices | 3,147; 2,963 | 500; 487 | 320; 289 |
| 8 shards, no slices, one run | 2,927 | 527 | 471 |
| 4 shards, about 4 groups, no slices, one run | 3,229 | 504 | 238 |
| 8 shards, one group per channel and two for the largest, no slices, one run | 3,434 | 505 | 250 |

- **Without slices, a pool finishes a step 13 to 20% sooner than today's tasks.** That is latency. Today's throughput is bounded by the busiest task, 445, against the CPU time over 8, 370 to 430, for a pool whose steps overlap.
- **Division by query shortens the longest chain more than further shards do:** 238 with 4 shards, against about 300 with 16. It is 7% of the CPU time, so the mix could use about 13 threads with no slice.
- The groups cost as much CPU as the slices that they replace, because the prototype repeats the exchange. The design below shares it.
- Not measured: more than 8 threads, a key with half of the rows, and a quiet machine.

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
