# Time ranges, lineage and comparisons

## Problem

A `SELECT` with `trade_time BETWEEN a AND b` ran as a preview of the newest records, and returned nothing for an older minute that had 24
trades. Users also could not ask why a result has its value, or what a changed query would alter. All three need one thing: the exact
results of a plan for past times.

## Which records to read

`TimeAnalysis` bounds each timestamp column relative to its row's event time, turns predicates into ranges of output times, and passes the
required times down to each scan. The predicates stay in the plan, so a wide bound costs only time, and the partial windows at its edges
are filtered out.

| Way to seek | Verdict |
| --- | --- |
| Binary search on event times, like the probes of a preview | Rejected. One early record with a high time makes thousands of ordered records late, and a probe among them accepts them. |
| Kafka timestamp minus the future skew | Exact, because no accepted row is later than that. Useless for a backfill. |
| The catalog's marks | Exact for any event times, but sparse, and absent without a standing query |

The later of the last two wins. A mark is not always true: a query that starts after retention leaves one at the first retained offset. So
a point counts only if a dataflow has read up to it and its watermark precedes the range. If no point is retained, nothing proves what the
removed records were. Refusing then would make every range of an old backfill fail, so a range that starts after the oldest retained rows is
answered, with a notice of the assumption.

A range that is not final is an error, not a notice, because JDBC and pandas programs rarely read notices. The cost is that
`BETWEEN NOW() - ... AND NOW()` fails, and must be written without its upper bound.

## Lineage

| Option | Verdict |
| --- | --- |
| Carry sets of offsets through the operators | Needs a new type in each operator, and memory for the sets of all results |
| Interpret the plan a second time | A third implementation of the semantics |
| Walk down the plan, with one replay per keyed operator | Chosen. It holds only intervals, and streams the records. |

Rows need an identity also after a window, a union or a join, where they have no offset. It is (key, event time, number among peers), which
an added `OVER` computes. `FIRST_VALUE` of that identity gives the start of any frame, so no code repeats the rules of frames.

The first idea for late records was a rule per operator. It fails for nested windows: a late trade in a second without other trades belongs
to a bar that does not exist, so no interval covers it. Now the same walk runs again with the late records accepted. They are located
through the side output, because one can follow its time at any distance, and are fetched from the source, which has their headers.

`RequiredHistory` calls `ROWS` frames, sessions and `ASOF` joins unbounded, so at first a moving average could not be explained once retention
had passed its query's start. `HistorySearch` now proves a shorter history sufficient with a further replay.

## Comparison

Reading the committed results for the running side would need a seek and a merge of the result partitions, and event times that the rows do
not store. A second replay gives the same rows by the third promise. Two replays of 96 MiB would not fit the read budget of the smallest
coordinator, 192 MiB, so each has 48 MiB.

## Checks

In `ReplayEquivalenceTest` each record's quantity is a distinct power of two, so the reference's `SUM` spells out the lineage of each result.
Its first run found that the second walk listed every record as late.

One run on a local cluster, on a machine that was busy with other work, with 3,000,000 trades dated three days before their Kafka timestamps:

| Statement | Result | Time |
| --- | --- | --- |
| A range of 0.1 ms, 1,200,000 records into the topic | 4 rows | 1.3 s |
| A range of 90 s | 2,699,734 rows, the sum of the committed bars' counts | 27 s |
| Explain a bar | 574 records, with the committed count and volume | 5.8 s |
| Explain a frame of three rows | 3 records, with the committed sum | 11 s |
| Compare 90 s of bars | 781,597 equal and 30,577 different, of 812,174 committed | 27 s |

In a second run, the bars of one second of 30,000 generated trades had 29,996 used and 4 late records.

Not done: each replay of a statement seeks again from the same mark. Remembering the points that the first one passes would spare the others most of their reading.

## Rules in release 0.4.0

A row is needed if it belongs to the window, frame, session or join of a result between the first and the last selected time. Conditions on
the keys narrow those results, unless the condition or the key can itself fail, or the key is a `DOUBLE`.

Reading starts at the later of two points: the last offset that the catalog or the leader has recorded before the range, and the first record whose Kafka
timestamp is at most `'max-future-skew'` before it. Offsets are recorded only while a standing query reads the stream. Without one, a
backfill of old event times is therefore read from its start. Once retention has removed records of a partition, a range needs proof that
they precede it: a recorded offset that is still retained, a retained record before the second point of a `LogAppendTime` topic, that the
current leader saw them exist `'max-future-skew'` before the range, or that `retention.ms` has removed them and ends that long before it.
The timestamp index is not used where the record before the one that it finds has no timestamp.

A statement runs on one thread of the coordinator, [workers read large ranges](../docs/reading.md#ordinary-sql) for it, and it pauses while a Kafka quota is exceeded. `EXPLAIN RESULT` reads the range once for each keyed
operator and each scan, and again if the range has late records.

The history of a `ROWS` frame, a session or an `ASOF` join without `TOLERANCE` depends on the data. The statement tries one second, and eight
times as much until every frame is full, every session has a gap before it and every row has a match. Otherwise, and for an `UNBOUNDED` frame,
it reads from the query's start, and fails if retention has passed that.
