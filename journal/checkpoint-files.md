# The files of checkpoints

## Problem

At 2c594c4d a task serialized, compressed and committed its state on its own thread, and rewrote all of it in every six checkpoints,
because Kafka deletes only a prefix. Task 0 deleted old files while a standby was reading them (N125). Kafka was the only store.
[The manual](../docs/memory.md#checkpoint-storage) describes the result.

## Pages get files of their own

| option | verdict |
| --- | --- |
| New pages inside the state file | Least code. But a page that lives an hour would keep a snapshot that lives 30 s, and a restore would read that garbage. |
| A file per log and checkpoint | A mix has hundreds of logs per task, so thousands of requests per second. |
| **Files of up to 64 pages, shared by the logs of a stage** | Chosen. Pages that are not full go to a separate file, because the next checkpoint supersedes them. |

A file is read whole, so a store needs no ranges and no multipart uploads, and one checksum covers it. A blob's checksum includes its key.

Freezing visits every page and copies none: a median of 5 to 6 ms for 2 to 2.5 GB in one task. The first time, with every page new and the code not compiled, it
took 40 to 58 ms. A checkpoint then had 1.006 times the appended bytes. **Above 4 GB per task, freezing exceeds 10 ms**; locations per range
instead of per page would fix that. Taking a file's 4 MB from its pages stays on the task's thread, and took up to 5 to 18 ms.

Operators have since moved into pages, so a state file has only headers and locations, and all structures of a shard share its page files.

## Upload volume

[checkpoint-compression](checkpoint-compression.md) has replaced the zeros, and the rule for the interval.

`standard.sql` at 2M events/s uploaded 110 MB per checkpoint: 51 MB of chunks of frames, half of them already dead, 25 MB of their records, and 20 MB of flushed panes.

| option | verdict |
| --- | --- |
| Zeros for the garbage in new pages | Chosen; Kafka's compression removes them. Blobs are not compressed yet. |
| An interval that follows the superseded bytes | Chosen. Hot keys are in every checkpoint, so only a longer interval saves them. It lengthens a recovery. |
| Four shards at a time | Chosen, so that a commit of results does not queue behind all uploads. |
| zstd instead of lz4 | 10% fewer bytes. Not worth its time. |

## Cleaning

A file is kept whole while one page of it lives. So a task retires files, whose pages the next checkpoint writes again, once its garbage exceeds
its live pages plus 8 MB. In a blob store those are the sparsest files. In Kafka they are the oldest, and the garbage is estimated from
offsets, because other tasks share the partition. The first idea counted only the task's own bytes; an idle task would then have kept a busy one's garbage forever.
Page files take partitions 8 to 15, so up to eight tasks keep them apart from snapshots. A sliding log is never rewritten (`PageUploaderTest`).

## Who deletes

| option | verdict |
| --- | --- |
| Task 0, unless the catalog has a standby | It learns of the standby after the leader has chosen the checkpoint, so the race remains. |
| A stored count per file | Every crash between a file and its count needs a repair. |
| **The leader marks from the checkpoints in use, and sweeps** | Chosen. The leader also chooses each standby's checkpoint. A backup or a replica is one more root. |

The hard part is an unreferenced file that belongs to the open checkpoint. Step numbers in names would identify those for blobs, but not for a Kafka partition
without references. So the sweeper lists first and then reads the last checkpoint, and deletes the listed files only once a later checkpoint is complete.
It must read the last checkpoint of **any** generation: a deposed leader that asked for its own generation's would get an older one, and delete live files.

## Fetching on demand

The plan was that an operator names its pages before a step. It cannot: a rare key reads its old chunk whenever its next row arrives. So a
missing page blocks the task while its file is fetched, and a background fetch removes the missing pages in order. In the first version that background
stood still during the wait. But the first step reads the oldest chunk of every key, which can be in any file, so each wait now advances it. The fetches run off the shard's thread, so this works from Kafka too.
A standby reads all pages first. Its start stays protected for 90 s of event time, and a takeover within that time references those files instead of uploading them again.

## The URL is an option of each node

Recording it in the catalog would rule out nodes that disagree, but not the more likely mistake, a directory that is not shared. Marker files would
detect that one, at the price of a protocol across changes of leader. Instead a missing blob is no permanent failure: the dataflow waits for a node that has it, and says why.

## Checkpoints by progress

A recovery replays at the speed of the catch-up, so the clock already bounds its duration; progress bounds the event time that it covers.
A checkpoint after each interval of event time would cost a fast backfill several times the 4% of today. It is due after two intervals, and
never sooner than 2 s or the time in which the last one costs 4%.

## Backup

[`bullpen backup`](../docs/backup.md) is only a client. A root in the catalog would protect its files, but a crashed client would then keep them for good. It continues with the next checkpoint instead
if a file has been deleted. `restore` writes the catalog last, in one transaction.

## Not built

- Keeping files across a rescale or a merge. Their pages are uploaded again, in the background.
- Fetching single pages. A missing page loads its whole file.
- A restore onto a copy of the source topics, which has other offsets and IDs.

## Rules in release 0.4.0

| File | Contents | Written |
| --- | --- | --- |
| page file | the live records in up to 4 MiB of [pages](state-store.md#the-state-store), compressed to about a third | once, when the pages are new |
| state file | for each operator, a header and the locations of its pages | per shard and checkpoint |
| manifest | the page files that a shard needs | with each state file that has pages |
| index file | the state files of a row of shards | in a [grid](../docs/architecture.md#dataflows-tasks-and-steps) |

No file changes once it is written. A checkpoint serializes no key: it marks the new pages as frozen, in work items of about a millisecond, and operators continue while other threads compress,
check and send them. In Kafka, four shards take turns with their page files, so that commits of results do not queue behind all of them, until the checkpoint is 2 s old.

The leader deletes the files that neither the last checkpoint needs, nor the start of a recent standby. A page is written again
if its file would otherwise keep more garbage than there are live pages. In Kafka, which deletes only the oldest records, that includes all later files.

| Restore | Pages |
| --- | --- |
| a restart with as many shards | are fetched in the background, those of logs at 40 MB/s, and each file at once when a step needs it. None is uploaded again |
| a standby with as many shards | are read first. None is uploaded again if it takes over within 90 s of event time, as in a planned handover |
| a merge or a resumed query | are read first, and uploaded again with the next checkpoint |
| another number of shards | are read first. Each shard copies its keys, and uploads them |

To avoid window ends, a checkpoint may begin up to 0.5 s earlier or 2 s later than its interval. During a catch-up, one also follows twice as much event time, but at least 2 s.

The sequencer marks a step as a checkpoint every few seconds, away from the times at which many windows end. During a catch-up it also does so when event time has advanced by
two intervals, unless checkpoints would then take more than about 4% of the time. When a stage has run that step, it freezes its new pages, writes a header per operator,
and continues. Other threads upload both as immutable files. A shard reports when its state is durable, and when its task has committed the output up to the cut. More than 32 shards form a grid of their own, and the first shard of each
row stores the list of that row's state files as an **index file**. With all reports, shard 0 commits the checkpoint, which names the state files of its own
row and the index files. The leader only deletes the files that no checkpoint in use references.
