# N161: A split transaction is not reported if `retention.bytes` removed its records

- State: fixed
- Test: `TransactionSafetyTest.reportsASplitTransactionWhoseResultsExceededRetentionBytes`, `reportsNoTopicWhoseRetainedRecordsAllPrecedeTheTransaction`
- Found by: the independent test of the commit fixes, by reading the code

The report of [K6](K6-split-transaction.md) compared the transaction's age only with `retention.ms`, so the fencer reported nothing for a topic with a size limit.

`TailFinder` now also reports a topic with `retention.bytes`, if a partition has lost records and retains none from before the transaction.
A partition that retains only earlier records no longer counts under either limit, because it has lost none of that transaction.

The report still applies to a single broker. Without synchronous writes, a power loss there can keep a partition's commit marker and lose the coordinator's commit.
