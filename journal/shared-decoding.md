# Decoding a heavy partition in several tasks

## Problem

With half of the trades in one partition, four cores lost only 2 to 8% with Avro, because [weights](task-balance.md) give that reader less other work.
With JSON on eight cores, the second half fell from 3.30 to 2.20 million events/s, and the worker used 5.1 cores instead of 6.8.

## Options

| option | outcome |
| --- | --- |
| Several readers fetch alternate ranges, and pass the watermark on | Works across workers, but side outputs, replay points and counts all assume one reader per partition. Not built. |
| Each of several readers fetches everything, and decodes only the times of the others' records | An invalid record must not raise the watermark, so they would have to decode it all. Not built. |
| Other threads of the worker decode, and the reader classifies | Built (f7fe28f3). Nothing stored changes, and a thread that does not come costs nothing. |

The other threads take record batches from the end of a fetch, at the priority of a catch-up dataflow. The reader works from the start, so when
it meets a claimed batch there is none left to claim. It then waits for at most one batch per thread, and can read their dictionaries without a lock.
A late or invalid record ends a run, and the reader decodes the next 256 records itself, so every such rule stays in one place.

The planner does not decide this. A plan version would cost a cut, whereas the reader knows its backlog at each fetch.

## Result

Single unverified pairs with JSON on eight cores, in million events/s of the second half:

| reader | scattered | uneven |
| --- | --- | --- |
| decodes alone | 3.30 | 2.20 |
| offers all batches of a fetch but the first | 3.27 | 2.37 |
| offers all (kept); the two clusters also exchanged their cores, and the workers had limits on inlining | 3.33 | 2.90 |

Keeping the first batch looked free, but a fetch has only about four batches of 1 MB, and usually arrives while the reader runs a stage. In that
variant the other threads did 65% of the reader's decoding. The reader still decompresses every batch that has a late record, which is most batches of that size.
