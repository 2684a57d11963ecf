# N180: A lagging partition, or a record within the lateness, contradicts a preview's join

- State: fixed
- Test: `OpenEndStatementsTest.omitsRowsThatALaggingPartitionCanContradict`, `omitsRowsThatARecordWithinTheLatenessCanContradict`, `startsAPreviewBeforeTheWatermarkOfTheRightStream`, `ignoresIdlePartitionsUnlessAStandingQueryRecordsTheirAdvances`
- Found by: reading the code

[N148](N148-preview-join-ignores-lagging-stream.md) let unmatched rows and `ASOF` results wait for the newest record of any partition. A preview or a range without an end so returned rows that no standing query commits.

The frontier of a stream in the right input of such a join is now its lowest partition watermark, and a notice names that partition. The preview starts before that watermark, or a long lateness would leave it empty.
Filled windows keep the newest record, because above the watermark they are open windows like any other.

Only a standing query records idle advances. On a stream with `'idle-timeout'` and no query, a partition that is over that timeout behind the highest watermark therefore counts as idle.
Whether a later query would have waited for it depends on when its producer resumes, which no preview can know.

Cost: without `'idle-timeout'`, an empty partition withholds these rows, as it does in a standing query. A partition that is far behind makes the preview read from its time, up to the record limit.

Four test classes expected rows above the watermark. `OpenEndStatementsTest`, `DocumentedExamplesTest` and two tests of `CompleteAnswersTest` now append heartbeats, and expect the same rows.
`previewsAnUnmatchedRowOnceTheWatermarkPassesItsInterval` has moved its boundary from the newest record to the watermark.
