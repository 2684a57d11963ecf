# N178: A node accepts an older copy of its broker whose catalog has grown beyond the node's offset

- State: fixed
- Test: `ForeignClusterTest.exitsWhenAnOlderCopyOfTheCatalogHasGrownBeyondItsOffset`
- Found by: reading the code

[N108](N108-older-copy-under-running-nodes.md) compared only offsets. A node that reached the copy later continued with a catalog that Kafka no longer had.

`CatalogLog` now passes the fingerprint of its last batch, as the source readers of [N87](N87-restored-source-undetected.md) do. After a refused fetch it reads that batch itself, and exits if it differs.
The cost is one small fetch after each new connection. On real processes, a paused worker exited for such a copy, and survived a plain restart of its broker.

Not covered: a copy that has already deleted the records below the node's offset for a snapshot, which it takes at most hourly. The node then adopts that snapshot if its version is higher.
