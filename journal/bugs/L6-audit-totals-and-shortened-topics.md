# L6: `audit` counts records twice and accepts invented ones; `verify` refuses an emptied topic

- State: fixed
- Test: `AuditTest.countsARecordThatTwoDataflowsReadOnce`
- Found by: the independent test of operations

Each of the four leads failed in a test before its fix.

| Lead | Fix | Test |
| --- | --- | --- |
| The total had a record once per dataflow | It counts the records that are in no earlier line | above |
| A late record for an offset or partition that does not exist passed | Every side record is checked against the source's offsets | `failsWhenSideOutputRecordHasNoSourceRecord` |
| A shortened result topic was hashed silently | A warning names the query | `warnsOfAHashOfAShortenedTopic` |
| `verify` failed on a `'topic'` that was emptied before the query began | The retained rows are compared, as for F38 | `OutputVerifierTest.acceptsAResultTopicThatWasEmptiedBeforeItsQueryBegan` |

From reading: the scan of a counted range beyond the end of a truncated partition would have waited forever. It now ends there, and the counts differ.

The script that showed the bug passes after the fix.
