# Keeping records that wait longer than the source's retention

## Problem

A checkpoint stores offsets, not buffered rows. With 30 s of retention, a feed was stopped for 42 s and one worker was stopped. The 213 rows
above the watermark existed nowhere else, and the table's queries failed for good.

Reading the code showed a second case that needs no restart. Behind a silent partition, a reader stops fetching the others and leaves
their backlog in Kafka. Retention removes that too.

## Options

| Option | Covers | Cost | Outcome |
| --- | --- | --- | --- |
| Buffered rows in every checkpoint | Rows that were read | By estimate 400,000 to 600,000 rows per checkpoint at 2M events/s, and 120 million with a minute of lateness | Rejected |
| Buffered rows in a checkpoint that is taken when steps stop | Rows that were read | A second kind of replay point, since marks and audits need the first; rows to redistribute by partition on a rescale | Rejected |
| The same, and readers keep reading into spill files | Also the backlog | Gives up backpressure, and needs incremental files | Rejected |
| Raise the source topic's retention while records wait | Everything | Needs `AlterConfigs` on a topic that belongs to someone else | Rejected |
| Tasks copy raw records to a topic of ours | Also the backlog | A third transactional ID per task, and a handover at each generation | Rejected |
| The leader copies raw records to a topic of ours | Also the backlog, and the time without workers | Bytes pass through the coordinator while output is stalled | Chosen |

Only the last was built. My first plan was the second, and the unread backlog ruled it out.

Raw records keep the rule that output is a function of the log and the catalog. The checkpoint format, the classification and the
side outputs are untouched. On the busy path, a fetch has one more future stage, and nothing else changes.

## Details that were not obvious

- **An index per block does not scale.** A partition that trickles behind a silent one makes a block every second, 170,000 in a weekend. The
  archive has one summary record instead, and a reader scans. Eight partitions bound what it has to skip.
- **Blocks can be empty.** A fetch below the log's start fails even if only transaction markers lay between.
- **The catalog pruned watermark advances below the first retained offset.** A replay from the archive needs them, so the limit is now the
  lower of that offset and every checkpoint's.
- **The leader's idea of the last checkpoint can be days old** until all tasks report. Copying from there would copy days of input, so it waits.
- **Copying by age alone would copy every catch-up.** A backlog is old but not waiting. The first trigger is that nothing moves. Age counts only
  relative to `retention.ms`, which covers a lateness or a checkpoint interval that exceeds it.
- **The limit of 8 GiB is a trade.** Without one, a partition to which no key hashes would grow the archive until the brokers' disks were full,
  which stops every producer.

## When the records really are gone

| Option | Outcome |
| --- | --- |
| Skip the lost offsets and keep the checkpoint's state | Rejected. Output is committed ahead of the checkpoint, so a running total could fall below a published one. Windows would be partial, and no verifier could repeat any later row. |
| Restart at `'latest'` | Rejected. It discards every retained record, which can be days of them. |
| New versions with empty state, from a time above the lost records | Chosen. Each later row is again a function of retained input. |

The gap stores the end offsets of the output topics, because the verifier cannot tell the rows of two versions apart otherwise.
The time of the lost records is an estimate: the earlier of the first remaining row's Kafka timestamp, and the event times of the first
100 offsets plus the lateness. A lost record that was ahead of its own Kafka timestamp can lie above it.

## Tests

`RetentionTest` has the directed cases. A quarter of the simulated seeds remove all source records after a pause, and the reference then
reads the removed records too, so a single lost row shows.

On the bundled broker with 30 s of retention, a feed of 8,000 trades stopped for 42 s, after which the source was empty and 7,795 results were
committed. The worker was then killed. After a watermark advance, the new one committed 204 more rows from the archive.

## Rules in release 0.4.0

A record waits while the watermark is below it: over a weekend without trades, or behind a silent partition. Retention does not
remove such a record from the queries. The leader copies it, byte for byte, to the topic `bullpen.archive.DATAFLOW`, and a
reader takes from there the offsets that the source no longer has. The copies are deleted when a checkpoint has passed them.

| The leader copies, from the last checkpoint on | When |
| --- | --- |
| A record that `retention.ms` is about to remove | Half of the retention is left, or 10 minutes if that is less. Its Kafka timestamp counts. |
| Every new record of a `CreateTime` partition that has no more recent one, as in a backfill | As it arrives, with a fetch that always waits at the broker |
| A record that `retention.bytes` is about to remove | Its successors fill half of the limit, by an estimate from samples |
| Every partition, early | The output has not advanced for 5 s, also because no worker runs |
| One partition, early | It is read to its end and has had no record for 5 s |

Kafka can delete a backfilled record milliseconds after its arrival. The leader's fetches miss fewer of them than a stock consumer's, and a reader waits 10 s for a
copy before its queries fail. No consumer is certain to get every such record, so raise `retention.ms` during a backfill if you can.

Nothing is copied while the queries keep up with a live feed. For the first two minutes of a wait, or a tenth of the retention if that is less, early copies are made only while at most 1,000,000 offsets of the stream
wait and the archive is below 128 MiB, unless the topic has `retention.bytes`. The copies include the records behind a producer's open transaction, and an unreachable stream or a partition without a leader
delays those of no other.

While no coordinator runs, one worker copies the records that are about to be removed. It holds a lease in the topic `bullpen.archiver-lease`, and any other worker replaces it if it fails or cannot reach the Kafka cluster of a source.

An archive stops growing at 8 GiB before compression, so that a partition that stays silent
cannot fill the brokers' disks. Beyond that, and while no coordinator or worker runs, records last only as long as the source keeps them.
