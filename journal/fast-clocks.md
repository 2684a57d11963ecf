# Fast clocks and outages

## One record ruined a table

On a `CreateTime` topic the producer sets both the event time and the Kafka timestamp, so the check of one against the other
passes. One record 50 minutes ahead made every later record of its partition late, and moved `'latest'` by as much. The only
other evidence is our own clock, and a result may not depend on that: a replay an hour later would accept the record.

| Option | Outcome |
| --- | --- |
| Refuse `CreateTime` topics | It is Kafka's default, and the topic often belongs to another team. Not built. |
| Record (end offsets, time) periodically, and read only what is recorded | Every punctual record waits for a catalog transaction, and 64 partitions at one entry a second add 39 million entries a week. Not built. |
| Record periodically, but read ahead | A later entry could reject what a reader has accepted, and the growth is the same. Not built. |
| Record each rejected offset | Grows with the faulty producer's rate. Not built. |
| An open-ended limit, closed later | Nothing waits even during the fault, but the closing offset must be at or after every rejection that influenced committed output, and a reader's offset is not committed with the other tasks' output. Not built. |
| The local clock selects suspicious records, and the reader waits for a recorded bound | Chosen. |

## What a bound may cover

The first idea was that time only moves forward, so a new bound could never reject what an earlier reader had accepted. That fails
with unequal clocks, or one that is stepped back. Safety now uses no clock. A bound starts at the waiting reader's offset, and
only if nobody has passed it:

- Running readers are held, and report their offsets. If another dataflow is ahead, the range up to it gets a bound that rejects nothing.
- Earlier generations are judged by the catalog (`ReadFrontier`). Their committed offsets are not enough: task A can commit output that
  relies on task B's watermark before B commits anything. Committed output above the watermark *before* the record proves that it was accepted.
  A dataflow's start time is no such proof, although its positions begin there.

## Size

A producer that stays ahead asks for a bound about twice a second. The reader also reports the highest time that it has admitted and
the lowest that it has rejected since the last bound began. While now + skew lies between them, the coordinator extends that bound. In
`FastClockTest`, 200 records that are 50 minutes ahead leave one bound. A clock just beyond the skew defeats this, so there is also a limit of 512
per partition. Merging old bounds there would change replays, and refusing new ones would make punctual records late. Giving up the oldest
history does neither.

## An outage is not idleness

`'idle-timeout'` compared the end offset with that of the last successful listing, however long ago. The Kafka client retries for many
seconds, so a broker restart produced no failure, only a late answer with the same offsets, before the producer had reconnected.
Subtracting the outage is not enough for a sparse producer whose partition was already idle, so the timeout restarts after any gap of 1.75 s
between observations. Streams were also polled together, which would have let one unreachable cluster restart the timeouts of all.
