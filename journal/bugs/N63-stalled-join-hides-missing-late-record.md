# N63: A stalled join hides a missing late record from `verify`

- State: fixed
- Test: `OutputVerifierTest.requiresSideRecordsThatOneJoinHasReadWhileAnotherIsStalled`
- Found by: an independent test of the operator's tools

The side outputs of a table were compared only with the first group of queries that reads it. Records beyond that group's watermark are optional, although another join had passed them.

Unless a running query reads the table alone, every running group now compares its side outputs, and only the first counts them. The cost is one more read of those topics per group.

The script that showed the bug passes after the fix.
