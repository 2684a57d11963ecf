# F57: Archiving a compressed backlog exhausts the coordinator's heap

- State: fixed
- Test: `RetentionTest.limitsTheDecompressedSizeOfATransaction`
- Found by: the independent test of connectors

With a backlog compressed 200 to 1, the coordinator ran out of memory after every start. A fetch was limited to 2 MiB of stored bytes, and all of it was decompressed into one block.

The blocks of one transaction now end after about 4 MiB, and the rest is fetched again.

The script passes: the coordinator does not exit, and the archive grows.
