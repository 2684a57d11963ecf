# The pause of a checkpoint, paging and small heaps

With all operators in the [store](state-store.md), its targets were still missed. Unless a figure says otherwise, it is one run on an AMD EPYC.

## The pause

A checkpoint of 2.5M keys paused its shard for 74 to 337 ms. The target is 10 ms.

| cause | change |
| --- | --- |
| The journal of each directory was written at the cut, and now and then whole | It is appended 512 changes at a time, as they occur. A rolling pass replaces the rewrite. A word takes about 5 bytes in place of 8 to 24. |
| Up to 16,384 new keys per table | 1,024 |
| The flush of the windows' buffers | It yields between buckets of keys |
| Listing all pages, at about 250 ns each, and the headers of 100 operators: 11 to 29 ms for 1 GB of the options workload | Work items of 2,048 pages |

Listing pages on another thread needs a snapshot of their live bytes, and so arrays in place of page objects. It was not built: the step is delayed by
those 11 to 29 ms, which is little beside its own duration, and the thread is free in between.

A first journal kept its old entries as long as they were valid. A restore then needed old files for four keys, which `PagedFrameTest` noticed. A small directory that has
mostly changed is now written whole. Journals and keys have files of their own, which a restore fetches first. That pinned a prefix of Kafka's partition even for a tiny state, so one below 4 KiB is always rewritten.

`max_snapshot_millis` used to include the wait for a thread. It is now the longest work item, by the clock, so it includes a garbage collection that falls into one.

In mix 42864, the longest item took 9.7 ms of CPU time, in the first checkpoint of a cold process, and no later one took 3 ms. So the higher figures are collections and waits for a core.

## The tail of a log

Each checkpoint repeated the last page of each changed log, up to 64 KiB for a few new bytes.

| option | verdict |
| --- | --- |
| Upload only the new part of the page | Not built. A page would be in several files, each of which a restore must fetch whole. |
| Close the page at each checkpoint | Not built. A slow log of a day would have 17,000 pages, and their list would exceed the page. |
| **Close it above 8 times the square root of the log's bytes** | Chosen. That balances the repeated bytes and the list. |

With compression, the two cases of `GroupMemoryTest` upload 3,498 and 531 bytes in place of 43,808 and 884. Release 0.3.0's bounds were 1,300 and 300. The rest is the key's record, which lists all its chunks.

## Paging

The queries of `large-state` read a preloaded log of 5M symbols with two threads on four cores. The state ends at about 1.1 GB, and the small worker has 300 MB of pages. The file is in the kernel's cache; a real disk has not been measured.

| | Zipf | in memory, events/s | paged, at the end | ratio |
| --- | --- | ---: | ---: | ---: |
| before | 0.9 | 1,010,000 to 1,250,000 | 290,000 to 470,000 | about 0.35 |
| after; two runs on an idle machine | 0.978 | 1,352,000 and 1,070,000 | 552,000 and 721,000 | 0.41 and 0.67 |
| mix 42867, four threads, 3.3 GB in 950 MB; 12M events from a cold start | its own | 34 s | 37 s | 0.9 |

The changes were not timed separately, and the first row has another skew. In the profile before them:

| share of the pool's time | change |
| --- | --- |
| 6% loaded whole pages, because reads of their records were counted without end | They count only while a quarter of the memory turns over |
| 10% read deques, and then read them again to append | The first read moves an evicted record |
| 8% cleaned tables, a third of it in cache misses on page objects | An array marks the sparse pages |
| 8% interned strings one cache miss after another | They are prefetched |

Half of the time is now one `pread` per record, about four per cold key. Such small records also leave little to evict: directories and the index of keys take about 60 bytes per key, and so 60% of those 300 MB.
Mapping the file would hide the system calls only while the kernel caches it, and was not tried.

The threads of a batch also contended for the lock of one `FileChannel`, which took 7% of a paging worker. With seven channels that is gone from the profile, and `pread` itself is 23%.

Cleaning at a third instead of half of a page, while memory is ample, would halve the moved bytes. A table then exceeded twice its live bytes, so that was dropped.

## Key tables

A table was swept only after 2 MiB of growth, because a sweep reads all segments of its windows. That growth is now a 64th of the shard's state, from 32 KiB on.
`ExpiringStateTest` and `KeyTimeoutTest` have the bounds of 0.3.0 again.

## Small heaps

With four threads and 600 MB, 61 queries of mix 88011 exhausted the heap twice in 140 s. A dump had 332 MB live in an old generation of 360 MB. The account had noticed, but these did not yield:

| MB | owner | change |
| ---: | --- | --- |
| 44 | the caches of short strings, and the dictionaries of readers | The caches follow the heap's size, and the dictionaries what is available |
| 44 | free arrays of exchanges, output and readers | The pools empty as unreserved objects approach half of the account |

The same case then ran for 120 s without exhaustion, and caught up to a delay of 1.3 s. It had four idle cores, and the first run three busy ones.

## The stress cases

One run each on an idle machine, at 3e2de170, and `many-groups` at 58fcdf2c. The delay is sampled twice a second, from the end of the warm-up on, and is that beyond a long lateness.

| case | highest delay, s | after a fault |
| --- | --- | --- |
| `range-frame`, for 160 s | 1.2 | |
| `long-hop`, on three shared cores | 0.9 | |
| `long-frames` | 1.2, also while a worker is added | 5.0 s after the kill, and normal within 15 s |
| `long-lateness`, 10 s at 1M events/s | 0.9 | |
| `long-lateness`, 60 s | 0.8 | 18 s after the kill, for reading those 60 s again |
| `large-state` | 1.4 | 20.5 s after the kill, and normal after 35 s; it was 47 s |
| `many-groups` | 1.1, but 2.2 for the bars and 2.6 for the distinct symbols by venue | |

A kill of the only worker cannot stay within 2 s: its restart takes 4 s. In `large-state`, a cold JVM on two cores then needs about 7 s to restore, a third of it for compiling, and replays at two to three times the feed's rate.
The distinct symbols spent a fifth of their time in cache misses while interning decoded sets, and 15% renumbering values that were all in use. Without both, one run peaked at 1.6 s.
The bars emit 4.6M rows at one instant with two threads, and peaked at 2.2, 2.5 and, on a busy machine, 3.8 s.

## Where the seconds after a kill go

A kill of the only worker includes the start of a process, so these runs have survivors and one copy. The machine was busy, and each figure is one run.
The queries of `large-state` had 2 GB in four shards on two workers, with the whole cluster on four cores.

| seconds | at first | with the first two changes below |
| --- | ---: | ---: |
| from the exit to the next generation | 0.15 | 0.16 |
| keys and directories, beside the fetches | 4.6 | 2.6 |
| the first step, which needs every file of records | 3.9 | 0.9 |
| the replay, of 2.8 s and 7.5 s of events | 3.5 | 1.2 |
| the highest latency of a result | 12.8 | 6.4 |

The cores were saturated throughout. The first restore took 14 CPU-seconds: 5.3 to decode and fill pages, 3.5 to compile that code, 2.5 in the Kafka client, and 2 for directories and the index of keys.
I had expected the replay to dominate.

| cause | change |
| --- | --- |
| **The survivor restored its own shards too.** A plain filter orders its output by time slices, and every plan with slices was excluded from resumption, from moves of single shards and from division. | Only slices that reach state count. |
| Directories grew by a quarter at a time while their journals were read | A checkpoint has their capacity. |
| All files were fetched at full speed, although few of logs are needed soon: 3.3 of the 6 s of the one core that restored 1.4 GB of frames | Those of logs are fetched at 40 MB/s, and faster only while operators wait for some. |
| The decoder ran for the first time: 2.3 s of compiling on that core | A shard with 256 MB also decodes the first 96 MB that it uploads. |

### A second copy of large state

With 5.5 GB on four workers of one thread, a kill left four shards on three threads, so a standby began to divide the keys again. That ended in a delay of 41 s, and of 7.3 s after these changes.

| cause | change |
| --- | --- |
| The standby started 0.4 s into the replay, on the same cores | A successor waits for the end of a replay, unless a worker is leaving. |
| A status waits for every shard, and one that copies keys answers none. The last status said that the standby was current, so it took over without having run a step. The takeover failed, and the dataflow restarted with another number of shards. | The age of an overdue status is added to its lag. |
| A shard copied about 55 MB/s, so the timeouts of 60 s would have restarted any dataflow with more than 3 GB per shard | They grow by 1 s per 10 MB of a shard. |

### What stands in the way

- **Random keys need all records.** The first step of `large-state` has 50,000 keys, and so touches each of a shard's 12,000 pages. Fetching single pages would not help. A restore therefore costs
  about 3 CPU-seconds per GB of records, and only logs are free.
- **Rows that wait for the watermark are in no checkpoint.** After the kill of `long-lateness`, 30M records are read again, and no step can run before the last, because any of them may be due first. A third of that
  time is compiling, and the rest is flat: 12% decoding, 10% packing, 7% classifying. A checkpoint could list the lowest time of each range of offsets. A reader would then need two positions per partition, one
  at the oldest rows and one at the newest, with their own watermarks, counts and side outputs. That was not built.
- **A promoted replica uploads all its pages.** Its pages differ from the owner's, because cleaning and eviction depend on timing. It could keep the files of its start that the owner still names, but a replica
  that has run for an hour has none. For 9 GB the upload took about 25 s and delayed no result, but no checkpoint completes and no new replica starts meanwhile.

## Full size

Each is one run on 32 vCPUs, beside other cases. [The performance page](../docs/performance.md#large-state) has the latencies.

- **One copy of 19 GB of frames.** A kill cost 1.6 s. An earlier run cost 11.4 s: its vCPUs waited 2,745 s in 360 s, and its kill came 12 s sooner after the history. The two causes were not separated.
- **The only worker of `large-state`.** It still takes 20.5 s, so nothing above helped a cold process on two cores. It starts for 5 s, compiles for 15 CPU-seconds, and needs 1.1 cores for the feed alone.
  `long-frames` took 4.1 s. The bars of `many-groups` emit 4.6M rows at once on two cores; the other four shapes stayed within 1.9 s. The peak of `range-frame` was not located, and that of a 10 s lateness was in its first 21 s.
- **Memory before paging.** 19.7 GB of frames took 20.5 GB of pages in 24 GiB. The heap has a sixth, the headroom a 32nd of the rest, and garbage 4%. With 8 threads and 32 GiB the heap takes 10 GiB, so 69% is the most.
- **Mix 42867** has 500,000 keys. With 8 threads it read 650,000 events/s, and had 9.5 GB after 200M events. Its heap of 5.5 GiB had 4 GB live, and 251 full collections in 320 s; the heap has since been enlarged, and this was not repeated.
  The operators take 10 µs per event where the target allows 4. Checkpoints are 8% of that profile, writes of records 6% and keys 4%, and no method has over 4%.
- **Thirty minutes of that mix** are 3.6 billion events, and were not run. `bench-graph` with a 20th of its keys and rate had 588, 983 and 1,369 MB after 100, 600 and 1,800 s; the last run had two shards and the others one.
  So the state still grows then, and would be 22 to 27 GB, where pages have 22 GiB.
- **Paging** at four times the memory ran at about 600,000 events/s. It was not compared again with a run in memory.
- **Eight clients of a reference table** got 685 and 749 updates a second, and the coordinator used 1.3 to 1.5 cores. Each waits about 11 ms for a round. In a profile, parsing and binding were a fifth, and nothing else stood out.

## Uploads to busy brokers

On separate machines, a checkpoint of the options workload took up to 92 s. Four shards took turns with one transaction of 1.4 MB, which needed 100 ms. A checkpoint that is 2 s old now takes no turns.

## Changes of a reference table

A table of 2M rows took 476, 723 and 1,336 single-row updates a second from 4, 8 and 16 clients, with the whole cluster on four cores and a delay of at most 1.1 s. The target is 1,000 from several.
Each client waits for its commit. On a busier machine, a round took 12 ms: 4.5 for Kafka's transaction, 1.8 for the hold, 0.7 in the leader's queue, and 5 for the clients, parsing and binding. Four clients would
need 4 ms, which is less than the transaction alone. Clients that do not wait for each row reach the rate with multi-row statements, or with [a topic](reference-tables.md#rows-from-a-topic).
