# N178: A node accepts an older copy of its broker whose catalog has grown beyond the node's offset

- State: fixed
- Test: `ForeignClusterTest.exitsWhenAnOlderCopyOfTheCatalogHasGrownBeyondItsOffset`, `stopsATaskWhoseGenerationHasOtherWorkers`
- Found by: reading the code

[N108](N108-older-copy-under-running-nodes.md) compared only offsets. A node that reached the copy later continued with a catalog that Kafka no longer had.

`CatalogLog` now passes the fingerprint of its last batch, as the source readers of [N87](N87-restored-source-undetected.md) do. After a refused fetch it reads that batch itself, and exits if it differs.
The cost is one small fetch after each new connection. On real processes, a paused worker exited for such a copy, and survived a plain restart of its broker.

A copy may already have deleted the records below the node's offset for a snapshot. The node then adopts that snapshot, which is a whole catalog. But a worker kept each task whose generation
number it found there, and in the simulation went on writing for a generation of other workers. It now keeps a task only while the slot names its own process.
