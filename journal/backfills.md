# Backfills with old Kafka timestamps

## Problem

Kafka deletes a segment by its highest timestamp, the active one included. With timestamps 30 days old, each retention check empties the partition, even of records that arrived a millisecond
earlier. A reader pauses 40 ms between fetches, and the archiver looked every 10 s, so the query failed after a few thousand rows.

## Options

| Option | Outcome |
| --- | --- |
| Raise the topic's retention | Certain, but it changes someone else's topic. Not built. |
| Append a transaction marker, whose timestamp protects its segment and all later ones | Certain too, but it writes to the source and keeps its records for a week. Not built. |
| Readers fetch without a pause | Their thread still runs stages between fetches, they stop under backpressure, and a replay has nothing to read. Not built. |
| The archiver keeps one fetch waiting, and commits from memory | 6 of about 120 checks removed records that it had not fetched. |
| The same, and a further fetch for each partition | Chosen. 2 of about 250 checks did, both in the first 2 s. |

A producer sends one request per partition. A fetch of all partitions returns with the first, and the others are exposed until it is repeated.

The counts are from 2,300 records/s in 4 partitions, with the check interval lowered to 250 and 100 ms, and all processes on three cores of a shared machine. A stock librdkafka consumer beside the two
runs lost 49 of 75,000 and 2,071 of 60,000 records. So no consumer is safe, and the aim is to lose less than that one. At the bundled broker's 5 s, three runs of 150,000 records lost none. With one fetch, and other tests
saturating those cores, two of two runs had failed.

## Details

- The archiver cannot wait for the first old record, which may be deleted at once. So it follows every partition of a `CreateTime` topic that has no recent record, empty ones included, and stops at the first recent
  one. A live feed creates no archive.
- Opening the archive's writer took 4.5 s on cold, busy processes. The blocks wait in memory, and a reader repeats a failed fetch for 10 s.
- That wait first applied to every topic. It made a dataflow look behind, which started a side-output pass that failed too. It now applies only where a tail can exist.
- For some seconds after a leader fails, only the readers fetch. A deletion then fails the queries, with an error. A tail in each task would close that, for one more connection per task.
