# N121: `verify` passes a key that has lost all its rows around a failure

- State: fixed
- Test: `OutputVerifierTest.requiresTheRowsOfAKeyWithoutCommittedRowsAfterADeletion`
- Found by: a review of the changes since 0.2.0

A failure, or the deletion of a result topic, leaves each partition at its own position. The verifier took a key's partition from its committed rows (N64a), so all rows of a key without any were optional.

`ResultPartitioner` now computes the partition, and each row is either required or forbidden. The optional rows of `SequenceMatcher` are gone. `RandomQueryTest` compares the computed partitions with the engine's.
