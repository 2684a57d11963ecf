# L3: Leads about the archive and saved state

- State: partly fixed
- Test: `RetentionTest.keepsTheRecordsThatExpireDuringARecovery`; expected failure `keepsTheRecordsThatExpireWhileTheirBrokersAreDown`
- Found by: the independent test of storage

| Lead | Outcome |
| --- | --- |
| Nothing is archived during a fence or a restore | Confirmed and fixed. The leader keeps the latest checkpoint that it has seen, and a new leader waits at most 3 s for one. |
| A suspended query resumes without a check of leader epochs | Confirmed and fixed. Saved state has the read positions, and the statement is refused after a truncation below them (`QuerySuspensionTest.refusesToResumeAfterTheRecordsInItsStateWereTruncated`). State that an earlier release saved has none. |
| `ArchiveWriter.open` repairs no split transaction | Fixed. It fences as the catalog's writer does. `RetentionTest.repairsASplitTransactionBeforeItOpensTheArchive` checks only that call, and `TransactionSafetyTest` the repair. |
| A broker outage outlasts the retention | Open, and no fix exists. A returning broker may delete the records before it answers a fetch, and nothing can be stored while it is down. No copy prevents that: a record that is acknowledged just before the outage has had no reader. |

The lead about `TopicNegotiator` is [L3t](L3t-too-few-replicas-while-brokers-register.md).

The load script with a broker outage, which had failed the query, passed its one run after the fix: 9,086 rows, all equal.

A leader had once logged repeatedly, after broker crashes, that an archive topic refused a batch. That did not repeat with one, two and three of three brokers killed during copies: the archive continued
within 3 s of each return, and all 11,222 rows were equal after the source was deleted. A failed commit closes the writer, and the next pass fences it and reads the stored summary, so a refusal only delays copies. The first log is lost, so its error is unknown.
`RetentionTest.resumesCopyingAfterTheArchiveHasRefusedBatches` refuses every batch for 40 s, with 60 s of retention, and loses nothing. It needed no change.
