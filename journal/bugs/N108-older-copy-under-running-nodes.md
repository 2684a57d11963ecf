# N108: Running nodes accept an older copy of their broker

- State: fixed
- Test: `ForeignClusterTest.exitsWhenCatalogTopicIsAnOlderCopy`
- Found by: reading the code

A copy has the catalog topic's ID, so the check of [F14a](F14a-node-adopts-foreign-catalog.md) passed. Nodes kept a catalog that Kafka no longer had, retried its fetch forever,
and a leader could append a transaction that skips versions.

A node now exits if confirmed leaders report an end below the offset that it had read before it asked. A new leader makes that request before its first write.
A copy with the whole catalog needs no check: it refuses the writers' newer epochs, and the recovery starts from its positions.

[N178](N178-older-catalog-has-grown.md) covers a node that reaches the copy only after new nodes have extended its catalog beyond that node's offset.
