# N130: A batch that the leader may not decompress stops the archive

- State: fixed
- Test: `OversizedBatchTest`
- Found by: reading the code, after N116

Since [N116](N116-compressed-batch-ends-coordinator.md), a coordinator refuses a batch above an eighth of its heap. Every copy of that stream then failed, so waiting records could expire.

The archive's block now ends with that batch as Kafka stores it, and the worker that reads the block decompresses it. This extends the unreleased format 3.
The archive's size limit counts such a batch with its compressed size.
