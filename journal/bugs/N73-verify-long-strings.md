# N73: verify runs out of heap if the rows within the lateness have long strings

- State: fixed
- Test: `OrderedScanTest.countsTheLengthOfStringsTowardsTheLimitOfWaitingRows`
- Found by: the independent test of the fixes of readers

K36's fix limited the number of waiting rows, and assumed 40 bytes for any value. 160,000 rows of 2 kB stayed below that limit and exhausted 256 MiB.

`DeferredRows` now limits bytes, and counts two for each character. `OrderedScanTest.returnsTheSameRecordsIfFewRowsMayWait` has its limits in bytes instead of rows, with the same assertions.

Cost: `verify` reads such records several times.

The script passes after the fix.

An independent reading found the replaced test as strict as before.
