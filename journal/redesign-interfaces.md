# The interfaces that execution, state and coordination share

## Problem

At 2c594c4d one thread is the unit of keys, state, exchange, progress, commit and placement, and one dataflow is the unit of failure.
Three redesigns change that at the same time: execution (dissimilar queries run at 3.7 times their limit), state (paging starts at a fifth
of the heap) and coordination (one slow worker takes latency to 29 s). This file fixes the boundaries between them, so that each can be
converted with the tests passing. It is a plan: [the architecture page](../docs/architecture.md) says what exists.

## Units

| Unit | Definition | Is the unit of |
| --- | --- | --- |
| key group | one of 65,536 hash ranges of a routing key | nothing else; it never changes |
| shard | a contiguous range of key groups | state, state files, placement, replication and failover |
| task | one worker's part of one dataflow | messages, progress, commits |
| work item | a group of operators on one shard's rows of one stage and step | scheduling on the worker's thread pool |
| tile | up to 8,192 rows, adjacent by key and in event order within a key | execution |
| page | a fixed-size block, [in native memory](state-store.md#where-pages-live), with the same bytes in storage | memory accounting, eviction and upload |

## Boundaries

**Coordination and execution: `TaskGraph`.** The step protocol keeps its shape, and a task grows from one thread to a whole worker.
That one change gives one message per pair of workers, one report and one writer per worker, and a sequencer that no stage delays.

- A task's `Scheduler` runs only the protocol. Decoding, stages, encoding and compression are work items on the worker's pool, which is an
  interface of `core/environment`. The simulation runs work items one at a time, in a seeded order.
- A stage is asynchronous: it takes a step and its input, and completes with its messages and encoded output.
- Rows between shards of one task pass by reference, as packed words. Row indexes into one batch [lost](tiles.md#the-exchange). Only rows for another task are encoded.
- A message bundles chunks. A chunk is identified by plan version, step, exchange, sending shard or source partition, and receiving shard.
  It carries its own strings, and its rows do not depend on a clock, a queue or free memory.

**Execution and operators: `Operator`, `BatchScope` and `RowMask`.** The push of row counts and the pull of columns stay.

- The exchange side decides which rows form a tile, and in which order. It sorts once per key set, before any filter, and offers the
  tile's runs of equal keys, with dense key IDs, to all consumers of the scope.
- The operator side decides what happens within a tile: masks, then kernels over runs. An operator is correct for any batch, and fast for a tile.
- A narrow kernel runs only if the bounds of the tile's columns prove it exact. Kernels use the preferred vector species.
- An operator instance is used by one thread at a time, but not always the same one. It keeps no thread-local state, and what it
  shares with operators of another work item is immutable.

**Operators and state: the module `engine/state`.** It depends only on `core`.

- One store serves one shard, and one thread at a time. It allocates pages from the worker's pool, whose page count is the memory account.
- State holds page numbers and offsets, never references or addresses, so a page is valid in any process.
- An operator copies whole chunks from and to a log, and sees no page. It names the ranges that it will need, so that evicted pages load in batches.
- Large state is append-only. A checkpoint freezes the changed pages, and uploads them as immutable files on another thread.
- A manifest lists one shard's files at one step boundary. A file is deleted when no manifest that is in use names it.
- Files go to Kafka by default, or to a `BlobStore` of `core/environment`: a directory or S3.

**Stored data.** Format 4 is the first one after 2c594c4d. It may change freely until it is released. Formats 1 to 3 stay readable.

## Order

1. Changes that need no new interface: less state per operator, vector kernels, slow-worker detection.
2. Tiles and the shared batch; the page store with its first operators.
3. The task as a whole worker; all operators on the store; the deletion of the old paths.
4. The shard map, then replicas per shard, which need deterministic chunks.

## Rejected

A second engine beside the first, with a switch. It would need every operator, the lifecycle and the recovery before its first test could pass.
