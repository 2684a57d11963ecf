# Deterministic simulation

The real coordinator, worker, exchange and sink run on a seeded scheduler with a simulated network and log. A passing
seed means little unless the scenario can fail, so `scripts/mutation-test` removes one invariant at a time and counts the
seeds that notice. It compiles one changed class ahead of the build, so the engine needs no switches for this.

Each cell is failing seeds of seeds run. A run has 300 seeds, and stops after about ten failures.

| Removed invariant | First scenario | Strengthened | Seeds per detection |
| --- | ---: | ---: | ---: |
| Position in the same transaction as its rows | 10 of 132 | 10 of 126 | 13 |
| A position never decreases during a replay | 11 of 41 | 11 of 31 | 3 |
| Fencing | 10 of 30 | 10 of 46 | 5 |
| Open the writers, then confirm the generation | 10 of 240 | 5 of 300 | 60 |
| Read to the true end | 11 of 67 | 10 of 63 | 6 |
| A checkpoint waits for its output | 1 of 300 | 10 of 130 | 13 |
| Watermark at the replay offset | 1 of 300 | 8 of 300 | 38 |
| A cut is above all committed positions | 11 of 96 | 11 of 82 | 7 |
| Sequencer hold | 11 of 48 | 10 of 41 | 4 |
| Reader hold | 10 of 195 | 11 of 167 | 15 |
| Step credits | **0 of 300** | 10 of 14 | 1.4 |
| Limit of uncommitted output | no check existed | 5 of 300 | 60 |
| A reader that is ahead stops fetching | no check existed | 6 of 300 | 50 |

The first five rows and the cut were last measured before the final change to the feed.

## What was added

- **Output slower than state.** A fault delays only the output writers' commits, then kills the worker. Random delays had
  rarely let a whole checkpoint overtake one commit.
- **Statements during a replay.** A fault kills a node, delays source fetches and issues a statement. It gained little:
  that mutation was already caught by one seed in nine.
- **A long stall.** One seed in eight pauses a partition, or a worker's commits, for 40 s under load and then checks the
  reader's and the sink's bytes. Results alone can never reveal an unbounded buffer.
- **Steps in progress.** We expected the long stall to catch missing credits too, but it did in only 1 seed of 300,
  presumably because a full sink also stops its own reader. Tasks now report the most steps that they had in progress.
- **Feeds of mostly heartbeats.** The first guess for the replay watermark was more late records, which caught 1 and then
  0 of 300. Rows before a replay offset lie below the checkpoint, so a record that is late because of them is dropped by
  the replay anyway. The stored watermark matters mainly when a heartbeat raised it.

## What the simulation missed

Real processes showed three liveness defects that the models could have shown (`fault-injection.md`). The scenario's faults
last at most 6 s, and it asks for progress only after they end. `AvailabilityTest` now holds such faults and requires
output meanwhile. The simulated log has no replicas, so a deposed partition leader remains outside it.

## What many seeds found

At commit `1310584`, five seeds of a large run (`scale.md`) showed a real duplicate. A catch-up dataflow could step
past the time of its merge, and after a restart both dataflows committed those rows. The fixed set of 150 seeds had not
shown it. Its regression test is a directed one, because a seed stops reproducing a failure as soon as the engine sends
one more request.

After that fix, at `a2be640`, 60,494 seeds passed and 6 failed. None of the six has a wrong or repeated row.

The first diagnosis only showed that five of them pass with longer waits. Printing each statement and catalog transaction
with its simulated time gave the causes. Each fix was compiled alone ahead of the failing build, so that the seed stayed
the same up to the fix's first effect.

| Seeds | Report | Cause | Fix |
| --- | --- | --- | --- |
| 2459002 | a late record is missing | Engine. A partition was added shortly before the final advance and recorded 0.3 s after it, at the dataflow's older position. It was empty, so it held the table. | The statement adds unrecorded partitions itself, and no partition joins below an advance of all others. |
| 2589686 | no statement succeeds within 120 s | Engine. A query that reads history held each dataflow in turn, to learn that it was too far ahead. With markers of up to 3 s, such a statement took 11 to 35 s, and six were queued. | It omits dataflows whose reported position is past its start. |
| 2069033, 2109837, 2371468 | the audit misses a side-output record | Check. The simulated store stopped at a transaction whose marker was delayed. A scan of Kafka waits for it. | The simulated audit waits for the transactions that are open when it starts. |
| 2291704 | an acknowledged query is not current | Check. The catalog read began at 60.37 s and returned at 62.21 s, and the query was acknowledged at 60.42 s. | The read is repeated if an acknowledgement arrives during it. |

We had assumed that `bullpen audit` shares the false report of the three seeds. It does not, but reading it showed another
race: it read the catalog before the checkpoints, and so classified records without an advance recorded between the two.
Each engine fix, and this one, has a directed test that fails without it.

Seed 2589686 was the tail of a distribution, so one passing run would prove little. We forced its conditions in every
seed: 13 statements, an idle timeout, and slow markers throughout. In 1,299 seeds the final statement then took at most
70 s. With up to 27 statements and 19 faults, it took at most 110 s in 1,751 seeds. Idle advances, merges and suspensions
take more than half of the catalog transactions in those runs, because each waits for its own hold. Combining them under
one hold was not tried.

## Checking the mutations

The replay-watermark mutation, once the hardest to detect, failed both of its first seeds. It also reset the record
counts that checkpoints had gained since. It now keeps them, and the script prints each first failure. Two mutations were
added: side-output positions are not restored, and a commit with an unknown outcome is retried. All 15 were detected
within 60 seeds each.

## More queries found more than more seeds

After those fixes, 13,000 seeds passed, as did 2,685 with about twice the faults and statements. All used the same six
queries. We added source transactions and four queries, one with a `RANGE` frame. Then 4 of the next 2,000 seeds, and one
of the fixed 150, committed **duplicate rows**.

A step ends inside a timestamp if that timestamp alone exceeds the row budget. A `RANGE` frame cannot allow that, so with
one in the catalog the sequencer rounds the step up. If the query was created after such a step had been committed, a
replay rounded up past the committed position, and the writer, which skips only whole steps, repeated its rows. The
rounding now stops at the position. That is safe for the new query, which starts above every committed position. All five
seeds pass with that change alone, and a directed test commits 194,463 rows instead of 100,000 without it.

Four further queries cover `EMA`, `CUMULATE` with `COUNT(DISTINCT)`, a frame over window results, and ranking. With them,
4,201 seeds passed, and 1,509 with twice the faults, frequent ties and steps of at most 8 rows. The scenario
still has no `'partitioned-by'` table, no Avro and only one stream.

## Standbys, groups and several streams

Standbys, query groups, automatic parallelism, joins, new windows and new failure handling landed in one day, each after a few hundred
seeds. Earlier faults took up to 10,000 seeds to appear. The question for a cluster: which wrong outputs, losses and stalls remain in
10,000 seeds, and after their fixes, in 100,000? One 8-core machine would need hours for that.

| Commit | Seeds | Failed | Machines | Core-hours |
| --- | --- | ---: | --- | ---: |
| `9be21a19` | -12,000 to 15,999; three ranges of 800 reached their time limit | 33 | 20 of 8 cores | 19 |
| `b542309e` | -50,000 to 49,999 | 12 | 72 of 8 cores | about 60 |
| `24287ac5` | 72,485 others, as many as ran in 140 s | 0 | 72 of 8 cores | about 40 |

Only 4 of the 45 failures were in positive seeds. Several streams mean several independent dataflows on one stream, which most of the races
needed. Each machine ran its failing seeds again and printed every statement, fault and catalog change, which was enough to find most causes.

### First run

Seeds were assigned to causes by their traces; not every one was run again.

| Example seed | Effect | Cause | Fix |
| --- | --- | --- | --- |
| -6612, and about half of the 33 | Late records lost, or taken from another stream | A side-output pass has one stream, and read the archive with the partition IDs of the first. Its only test used the first stream. | `b6574fb5` |
| 690 | Dataflow stopped as "truncated" | After a takeover, steps used records of a leader epoch that only the standby had read. Holding the watermark at the takeover is not enough, because the sequencer already has the older reports. It now waits for reports of tasks that have taken over. | `f0377ba6` |
| -5857 | Dataflow stopped for expired records | A reader confirmed its inherited position after a checkpoint had passed it and the archive had deleted it. Holding steps until the confirmation would have added a fetch to every takeover. | `96dfb500` |
| -11811 | Readers held twice a second without end | A release of side outputs was due by the active reader's offset, but computed from the standby's. | `bc023f20` |
| -3839 | A catalog transaction every 5 s without end | The start marks of two dataflows removed each other. No check notices this; the trace showed it. | `8cc39e11` |
| -1461 | Rows lost | A second query failure inherited a position that covered no rows. | `19260847` |
| -11778 | An interval assigned to the wrong definition | A failure kept only the first and last of three definitions since the checkpoint. | `ff1ba7a7` |

The scenario had five false reports (`7a8990b7`):

- -2269: with slow markers, a `CREATE QUERY` was still queued when the records expired. Retention now begins after the queue is empty.
- -5902: slow markers left a dataflow a minute behind. A backlog is archived only if the retention is known, so it is now declared, as after a long stall.
- -3839: the catalog removes the advances of expired records, which the reference still reads here. They are restored, like the arrival bounds.
- -5329: a fault scheduled just before the end killed the leader during the final statement, whose simulated answer then never comes.
- 14278: the reference gave a dropped query the rows of a partition that was added after the drop. Such a query is not compared.

### Second run

Each fix was compiled ahead of the failing build, and all 12 seeds then passed. A fix changes the run from its first effect, so that alone proves little.

| Seeds | Effect | Cause |
| --- | --- | --- |
| -8199, -13445, -31632, -33385 | A new dataflow treated a minute of punctual rows as late | The scan for `'latest'` accepted a record just within the skew, while another dataflow's bound, which rejects it, was being recorded. Only the audit noticed, because those rows preceded the query's start. The statement now scans again. Doing so for any new bound could repeat forever beside a producer that stays ahead, so only bounds with an earlier time count. |
| -31559 | Rows lost | We assumed the same cause, but the seed still failed. The scan read a partition that the catalog did not have yet. Without a watermark its records counted as already read, including one 50 minutes ahead. |
| 9381, 20699 | Internal errors of statements | Completing a failed query's output wrote a stale copy of its old version, which undid a merge. |
| -4151, -21285, -25391, -27389 | No final statement within 120 s | With markers of up to 3 s, every transaction waited behind the idle advances of two or three streams. Advances now pause after a slow one. This fix has no directed test, and one hold for all streams was not tried. |
| -47454 | False report | The scenario restored a dropped query's abandoned rebuild without its end. |

## What a seed draws in release 0.4.0

| Part | Drawn from |
| --- | --- |
| Cluster | 1 to 3 coordinators, 1 to 4 workers, and small random step, buffer and checkpoint settings; in every third seed, so little memory that state is evicted; in one seed of eight, a state limit of at most 8 KiB per thread |
| Feed | About 300 records in 20 s over 1 to 5 partitions, with a frequent key, ties, heartbeats, open and aborted transactions, and late and invalid records |
| Statements | Up to 13 that create, replace, resume, drop or purge a query, create up to 4 in a batch, reload a table, or advance the watermark |
| Lifecycle | In half of the seeds, a query that is dropped while it catches up; up to 2 queries with up to 7 replacements and resumptions in 6 s. The output of dropped queries is verified too, with the partitions and reference rows that they had. |
| Changing results | In the last third of each 300 seeds, such as 200 to 299, two thirds of the queries have `EMIT CHANGES`, most with `LATEST` |
| Groups | In a fifth of the seeds, most new queries start a [group](../docs/scale.md#parallelism) of their own |
| Table options | In a third of the seeds, up to 3 changes of `'idle-timeout'` and of `'checkpoint-interval'`, from 50 ms to 1 h |
| Plan changes | Up to 4 that split keys and switch windows between `key` and `two-phase` |
| Catalog | In half of the seeds, up to 5 snapshots that truncate its topic; independently in half, up to 5 marks that remove watermark advances |
| Faults | Up to 11: kills, pauses, SIGTERM, one-way link failures, zombie writers, lost responses, slow commits and markers, silent or added partitions, new partition leaders, transactions that are committed in only some partitions, statements during a recovery, added workers. In a quarter of the seeds, the leader is also killed within 100 ms of the final statement |
| Standbys | In odd seeds, up to 3 spare workers, changes of `'parallelism'` and `'replicas'`, and up to 6 further faults aimed at the copies. Takeovers meet lagging or killed standbys, killed leaders, statements and plan changes. A standby must commit nothing and catch up in the end, and no generation number is used twice. |
| Replicas | In one seed of four, up to 10 more workers in 2 or 3 zones, and up to 9 faults that kill, pause, cut off or slow one worker, two or a zone |
| Slowness | In two seeds of seven, each action of a task takes 50 to 500 µs. Up to 4 times, for up to 20 s at once or in episodes, a node is throttled, shares its cores or has slow ones, or its links, one link or a broker add up to 400 ms. |
| Checkpoint store | In three seeds of seven, a blob store instead of the log. Up to 3 times per phase it is slow, unreachable, or full so that writes are torn |
| Isolation | A task stops a random query in the middle of a step; up to 30 times in seeds from 500,000,000 to 999,999,999 and their negatives |
| Streams | In negative seeds, three feeds, two pauses of a whole stream for up to 12 s, and queries on any set of them: unions, `ASOF` and interval joins, and the other queries over those |
| Result topics | In half of the seeds, up to 3 are deleted or refuse writes, and their queries are resumed |
| Retention | In a quarter of the seeds, the feed or one partition then stops, retention removes every source record once all statements have ended, and a worker is killed, among up to 4 more faults |

One seed in eight begins with a stall of 40 s under load.
