# K36: `verify` runs out of heap on a dense feed

- State: fixed
- Test: `VerifierMemoryTest.verifiesMoreRowsWithinTheLatenessThanFitInTheHeap`
- Found by: the measurement of samples

With 4 million events at 2 million per second, six queries of `standard.sql` and `--sample-keys 0.002`, release 0.2.0 ends with
`OutOfMemoryError` after 66 s in a heap of 400 MB. `OrderedScan` held every selected row within the allowed lateness as boxed values.

Those rows now get a quarter of the heap for each stream. Beyond it, a partition discards its newest rows, and reads them again from the topic once its watermark has passed them
(`DeferredRows`; `OrderedScanTest.returnsTheSameRecordsIfFewRowsMayWait`). Final rows with one event time must still fit in the heap together, as must the state of one query.

Cost: a stream with n times that many rows within its lateness is read about n times. The measurement above was not repeated.

**Failed attempt.** A selector that narrows to the remaining queries gave no result within 100 s on the same input, on a loaded machine, and could not help a single query.
