# K36: `verify` runs out of heap on a dense feed

- State: open
- Test: `VerifierMemoryTest.verifiesMoreRowsWithinTheLatenessThanFitInTheHeap`
- Found by: the measurement of samples

With 4 million events at 2 million per second, six queries of `standard.sql` and `--sample-keys 0.002`, release 0.2.0 ends with
`OutOfMemoryError` after 66 s in a heap of 400 MB. It gives no verdict, so it gives no wrong one.

`OrderedScan` holds every selected row within the allowed lateness as boxed values. Postponing queries frees their state, but the scan still selects their rows.

**Failed attempt.** A selector that narrows to the remaining queries gave no result within 100 s on the same input, on a loaded machine, and was not kept. It could not help a single
query either. A fix needs passes over parts of the keys, or rows that wait on disk.
