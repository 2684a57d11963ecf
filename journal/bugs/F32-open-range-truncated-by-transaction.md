# F32: An open transaction in one partition truncates a time range in the others

- State: fixed
- Test: `CompleteAnswersTest.refusesAnOpenRangeWhoseRowsATransactionHides`
- Found by: the independent test of readers

Above 8 MiB of pending rows, `PreviewSource` fetches only the partition with the lowest watermark. Ten empty fetches of that partition ended
all of them, and only ranges with an end noticed.

Ten empty fetches now concern only the fetched partitions. A time range fails with `55000`, because committed records may lie behind the
transaction. A preview ends those partitions there, where a standing query waits too, and reads the others to their end
(`previewsAllOfAPartitionWhileAnotherHasAnOpenTransaction`). Waiting was rejected: a producer's timeout can be 15 minutes.

The script passes after the fix: the range is refused.
