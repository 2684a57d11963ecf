# N182: A preview or range fails at a registry error for a record that it does not need

- State: fixed
- Test: `CompleteAnswersTest.failsAtARegistryErrorOnlyIfItNeedsTheRecord`
- Found by: reading the code

`PreviewSource` resolved the schemas of a whole fetch. So an error for a record after the `LIMIT`, or after the end of a range, failed the statement.

After a failed lookup, the partition now stops at the first record with an unknown schema. Once that record holds back the watermark and the statement needs more rows, its ID is requested alone, and an error fails the statement.
A preview still needs the records that it probes to choose its start, among them the last 32 of each partition.

Cost: an unreachable registry is tried twice before the statement fails.
