# K43: Memory tests were given larger heaps and less input

- State: fixed
- Test: `VerifierMemoryTest`; `SmallHeapTest.keepsFourTimesTheHeapsInStateThroughAKill` and `SmallHeapTest.writesLargeRecordsThat300QueriesSelect`, with `-Dstress=true`
- Found by: the project's own record

Each test has its original heap, input and verification again. Each result is one run on a machine at three times its capacity.

| test | restored | result |
| --- | --- | --- |
| state through a kill | all keys verified, instead of 10% | the survivor committed the whole day; `verify` exhausted its 1 GiB |
| 300 queries on large records | 20 queries verified, instead of 2 | the workers committed the whole day; `verify` exhausted its 1 GiB |
| 289 queries | 160 MiB instead of 480, and 60,000 rows instead of 30,000 | a script with the same case had queries suspended; see K32 |
| mix 3 | 1 GiB instead of 3,328 MiB, its first feed, and all keys | the same command was ended unfinished; see K32 |
| the fault test | `ExitOnOutOfMemoryError` on workers | not run |

The first two runs preceded the fix of K36. Two things filled the verifier's heap:

- The sample of 20 queries had under 10,000 rows, so it grew to all 300, and each kept up to 2,048 unmatched rows of any size. Beyond 256 KiB for each topic, a long value is now kept as its SHA-256 digest, and a long key always is.
- The boxed state of one query with 1.7 million keys exceeds 1 GiB. Such a query is now compared in 4 to 64 shards of its keys, at the cost of one pass each. A query with a join or several keyed operators still has to fit.

`SmallHeapTest` now runs `verify` as a process with the test's own heap size, because its `OutOfMemoryError` ended the JVM of all tests.
The five long cases stay outside CI, as they were from their first commit. One of them alone takes ten minutes.

At 206f7d81, on a less busy machine, the three expected failures still failed as expected, and the other fixed cases passed. Twelve random seeds had not finished after 35 minutes, and were
stopped during a `verify` that had run for 8 minutes. Mix 3 was not reached.

With `VerifierMemoryTest`'s generated input raised to 1.68 million keys of 400 bytes, `verify` compared its two queries in 1 GiB, in 349 s on a loaded machine.

With the bounded verifier, the large records, random seeds 0 to 11 and the command of mix 3 on 1 GiB passed, once each. The state through a kill was verified with all keys in both of two runs.
In one of them, its queries then failed for lack of memory, so it and the 289 queries are expected failures of [K32](K32-unreserved-buffers.md). The easier forms of 9980c942 remain beside the restored ones.
