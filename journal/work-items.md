# A pool of work items, and the task as a whole worker

## Problem

Until 6b9b3a6a, a task was one thread with one range of keys, for all queries. A frequent key therefore needed [time slices](hot-keys.md), and slices are not free: all rows of
a split exchange wait in a queue for two stages, and their filters and joins run twice. Each further task also repeated the fixed cost of every operator.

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

## Design

| question | chosen | rejected, and why |
| --- | --- | --- |
| A real and a simulated pool? | One `WorkPool` over `Scheduler`s. An item is bound to its thread before that runs, so the simulated delays vary the order. | Two implementations: the simulation would not have tested the real one. |
| Priorities | Queues share time by weight. Within a queue the lowest rank starts first: actors, then the oldest step. | One global priority, under which a catch-up starves. A query can later get a queue of its own. |
| Where do readers, restores and uploads run? | In the shard's actor, a serial queue on the pool. Their code stayed single-threaded. | On the protocol thread, with items for decoding. Classifying a record is work per row too. |
| The unit within a shard | A *fragment*: a connected part of the graph between exchanges, with its own buffers, timer and outputs. | Making scopes and buffer pools thread-safe, which costs in every tile. |
| Who divides a frequent key by query? | The shard, from measured times, by rebuilding its graph at a checkpoint. | The planner: it overrates frequent keys twofold (below), and needs a catalog entry and a cut in all shards. A fixed division in all shards: each part repeats the unpacking and the masks, for all rows instead of one shard's. |
| How are filters shared by two parts? | The shard's plan gets copies of them, so the graph builder knows nothing of divisions. Each copy reports errors to its own queries. | Dividing only between the direct consumers of an exchange: one join often leads to half of the work. |
| Measuring a running fragment | A gauge returns its last value, and the running item refreshes it. | Measurement items, which a plan switch would have to wait for. |

A shard can rebuild alone only if its channels depend on nothing but the plan. So operators are no longer reattached to the next graph: one that outlived its plan kept binding
columns of dropped queries. `rebuildGraph` compares the channels before and after. A switch of up to 300 queries takes 11 ms per shard on average (60 switches, shared machine).

`GraphDriver` gives each shard another random division, and runs all items in a random order. That found one bug: a part started before the sorter on which it depended.

**Slices and operator groups were not deleted,** although the plan said so. The frames of a key set became [one operator](frame-history.md), which no division splits. Slices remain for a key whose
largest operator overloads a thread, or that overloads a worker, and operator groups are the way to split frames that cannot be sliced. On one worker, the planner now chooses:

| workload | shards | slices |
| --- | --- | --- |
| mix 42864 | 16 | none |
| `standard.sql` | 16 | none |
| `standard.sql`, a key with 50% | 8, 16 | that key |

## Strings

The channels of a shard shared one string decoder, and now run on different threads and at different steps.

| option | outcome |
| --- | --- |
| An encoder and a decoder per channel | Not built. It triples the dictionaries and maps of a mix. |
| Blocks refer to a snapshot of the sender's dictionary, and each receiver maps the codes | Not built. It needs a map per sender, receiver and channel. |
| One dictionary per column and task, read through snapshots | Chosen. A sender maps each row once, and only a new string takes a lock. |

Strings that never repeat would all take that lock, and fill the caches of every shard. So a column whose dictionary filled with fewer than three rows per string uses the second option, without maps, for 16 times as many rows.
The price of one dictionary is that arrays indexed by code have an element for every string of the task, also in a shard that sees a sixteenth of them.

## The exchange

The receiver no longer copies all rows into one layout. It sorts from the blocks, and then converts one word at a time into one scratch array, from which all orders gather.
In profiles of mix 42864 on 4 shards, the exchange went from 14.4% of the graph's samples to 13.0%, of which about 3 points were vector loops that had not been compiled yet. **That is far less than I expected.**

A harness with only the mix's exchanges (three channels, four orders, ten columns, and a consumer that evicts the cache) gave these ns per row, on the loaded machine, before the arrays were pooled:

| shards, rows per step | send | sort and gather | unpack | total |
| --- | --- | --- | --- | --- |
| 4, 200,000 | 55 | 115 | 28 | 198 |
| 16, 200,000 | 64 | 165 | 49 | 278 |
| 16, 2,000,000 | 51 | 148 | 24 | 223 |
| 4, 520,000, with 1,000,000 keys | 62 | 167 | 28 | 257 |
| 2, 260,000, one channel and order | 27 | 31 | 5 | 64 |

No loop has more than 17% of that. A row causes about 500 bytes of reads and writes that miss the L2 cache: a copy per channel, and an ordered copy per key set.

- **A radix sort of the times lost:** two passes of 12 bits over 32-bit entries gave 210 and 202 in total, against 214 and 197 for the bucket sort. It was never committed.
- **Untried:** sending runs of sequences instead of a word per row, about 12 ns. Partitioning by key range in the sender so that a receiver works within the L2 cache, about 80 ns, at the price of more tiles.

Blocks live for up to three steps, so young collections copied them. Their arrays are now pooled. The main job on two threads then allocated about 85 bytes per event instead of 260, in one run each, but 6a77fe30 repaired the pool of result arrays in between.

## Rows per step

Each step visits each of its keys once per operator, so a longer step costs less per row. `standard.sql` on 2 shards, three runs at the same time, in ns per event:

| rows per shard and step | 125,000 | 250,000 | 500,000 |
| --- | --- | --- | --- |
| graph | 554 | 493 | 453 |

The limit was 131,072 rows, below the 250,000 of a quarter second at 2M events/s on two shards. It is now 262,144 for a thread with 1 GiB of heap. I did not go further, because three such steps
of a mix would take over 3 s, for which every `CREATE QUERY` during a backlog would wait.

## Balance

`standard.sql` on 16 shards: the busiest has 2.13 times the mean rows, but 1.52 times the mean time. The rows of a frequent key come in long runs, and cost about half.
The fragments had 0.7 to 1.1 of a thread's share, and one was divided. In workers with 16 threads, at one checkpoint after the divisions, the highest were 0.85 for the main job and 0.97 for the mix.

## Scaling

d35b3f48 on 32 idle vCPUs of an AMD EPYC: one pinned worker, one broker in memory, `bench --preload`, with a profiler. One run each, second half. The three that finished equal the reference on a sample.

| | threads | event time | events/s | events per CPU-second | collections |
| --- | --- | --- | --- | --- | --- |
| main job | 2 | 36 s | 1.75M | 810,000 | 0.7 s of 52 s |
| main job | 16 | 140 s | about 2M; stopped at the timeout | | 5.6 s of 127 s |
| mix 42864 | 2 | 18 s | 0.61M | 274,000 | 2.1 s of 74 s |
| mix 42864 | 16 | 65 s | 2.82M | 188,000 | 7.8 s of 56 s |

**The target of 85% was missed: 58% for the mix.** No work item was the limit.

- The main job computed for a second and then idled for three, again and again, while no row was committed. That run's host also made its vCPUs wait for 31 s.
- The mix filled its heap of 5.2 GB with 4 GB of live objects. A walk of the graphs of 16 shards found 140 MB in each, of which open panes and the exchange's buffers had a sixth each. With the account overdrawn, windows freed and
  reallocated their buffers: 38% of 3 GB/s. 444b6606 gives a thread 512 MiB of heap instead of 128 where the memory allows, and shares the exchange's buffers within a task.
- `OVER` took 2,230 ns per event against 1,280, and windows 710 against 730. The longer run has more history, so part of that is not scaling.

The heap change is not measured on idle cores. The only later run (31b6e9af, mix 42864) used two workers of 16 threads on 8 shared cores by mistake, so it is not comparable. It equalled the reference on a sample,
and the GC log, which both workers wrote, showed 9.4 s of pauses with two full collections.

A check of the division on real threads: `bench-graph --tasks 8 --threads 8 --hot-share 0.7 --no-split-keys` on `standard.sql` rebuilt one shard, and its checksum equals that of one shard.
