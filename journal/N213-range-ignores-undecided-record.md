# N213: A time range is called final behind a future record that a reader may still accept

- State: fixed
- Test: `CompleteAnswersTest.refusesARangeAfterAFutureRecordWithoutAnArrivalBound`
- Found by: the independent test of the core

During an outage of all workers, a range returned 200 rows, of which the standing query later had 100. `PreviewSource` treated a future record without an arrival bound as rejected. A reader accepted it once its time was near, which made its successors late.

A range with an end now fails with `55000` at such a record, unless the partition's watermark has already passed that end. A preview or a range without an end is not final, and still skips the record.

Cost: such a range fails until the coordinator records the bound. It searches for these records every 2 s.
