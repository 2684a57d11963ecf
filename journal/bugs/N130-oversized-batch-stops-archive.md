# N130: A batch that the leader may not decompress stops the archive

- State: fixed
- Test: `OversizedBatchTest`
- Found by: reading the code, after N116

Since [N116](N116-compressed-batch-ends-coordinator.md), a coordinator refuses a batch above an eighth of its heap. Every copy of that stream then failed, so waiting records could expire.

The archive's block now ends with that batch as Kafka stores it, and the worker that reads the block decompresses it. This extends the unreleased format 3.
The archive's size limit counts such a batch with its compressed size.

A script dated such a batch 1 s ahead, and its checker took the next 13 to 15 rows of the output for late. The checker was wrong: it omitted the rule that a record raises the watermark as if it were no later than
its Kafka timestamp plus 1 ms. With that rule, all 2,082 rows of a rerun were equal, and neither the checker nor the engine found a late record.
