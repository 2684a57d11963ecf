# N15: A query whose columns once changed refuses valid positions during a recovery

- State: fixed
- Test: `ChangedResultsTest.resumesAfterAChangeOfColumnsWhileNoTaskReports`
- Found by: a test of clients under faults

`ResultWriters.isFinished` took the committed time from live task reports, so the replaced Avro version counted as running whenever a task
did not report. The error advised `FROM LATEST`, which skips rows.

A position's prefix includes the last incompatible version, and is issued only after that version has finished. Such a position now needs no
report. `FROM LATEST` also accepts the last checkpoint as proof, and lists its offsets after the check.

The script passes after the fix: 0 of 16 resumptions are refused.
