# Many keys: deferred rows, and a dictionary per shard

## Problem

Windows were fast with 50,000 keys and collapsed with 500,000. Each window kept a group per key in its write buffer, about 85 bytes with its index. Mix 3 on eight shards
had about 1.9 GB of them after three seconds, and `bench-graph` thrashed in a heap of 6 GB. A worker with 32 GiB overdrew its account, so every window flushed and freed its buffer after each batch, and
allocated it again. The collector took 45 to 67% of its CPU time.

The options workload had a second cliff. Its 1.5 million symbols exceed the limit of a task's dictionary, so each shard fell back to one of 512 KiB, which it replaced in every step.
Every cache by code started again with it: the join, the key tables, the predicates and the exchange's own key IDs.

## Options for windows

| option | outcome |
| --- | --- |
| A larger heap | Not built. Pages must get 80% of a worker's memory. |
| Small buffers that are flushed often | Not built. With 190,000 keys per shard nearly every row would become a stored group, in each of about 20 windows. |
| One record per key, with a vector lane per window | Not built. It has the same bytes, and more behind selective filters. |
| A slow exchange that holds rows until a pane ends | Not built. A filter's errors belong to their own step. |
| **Each row once, with a bit per window** | **Chosen** (773d9ec6). |

Filters and arguments are evaluated in their own step. The rows of keys from ID 4,096 on are then copied to the bucket of their key ID, and the windows' masks are transposed
into a word per row. A flush aggregates one bucket at a time, in the L2 cache, and can yield between two. Checkpoints hold only segments, as before.

A window starts to defer when it and three others of its scope have had 8,192 groups. The rows may take half of what the groups would, an eighth of a thread's share, and 64 MiB.

## Result

`bench --preload --pin-workers --threads 8` on 32 idle vCPUs of an AMD EPYC, three alternating runs, with both workloads and mix 42864 side by side. **All runs were stopped 88 s after their start**, so they
include the warm-up and are not verified. The new build also lost 5% to the overload detector and 7% to the compression of checkpoints, which the old one lacks.

| | 8bc207d1 | 773d9ec6 |
| --- | --- | --- |
| mix 3, 32 GiB: events read per second, millions | 0.38, 0.36, 0.26 | 0.76, 0.87, 0.85 |
| its full collections; their share of the CPU time with the young ones | 31, 70, 86; 63, 45, 67% | 7, 12, 13; 10, 9, 13% |
| options, 48 GiB: events read per second, millions | 0.56, 0.45, 0.53 | 0.57, 0.66, 0.63 |
| its collections' share | 35, 31, 25% | 26, 19, 24% |

**Deferring saves memory, and no CPU time where the groups fit.** With 47,000 contracts per shard, rows, groups and flushes cost 497 ns per event before and 495 after, in `bench-graph`.
I had expected a third less. A row costs about 5 ns per window even in the cache, and the copy, the transposition and the test of its bit take what the misses did.

## Wrong guesses

- The first version let any window defer. The rows of a lone window, and the partial aggregates behind a shared pane, are larger than their groups, and mix 3 still exhausted 4.5 GB.
- A flush for lack of memory left small panes, which switched deferring off just when it was needed. An idle window is not told of a step's end, so its rows grew to twice their limit.
  The index of the frequent keys still had an element for every key: 105 MB in two shards, and 41 without. ff2ee827 corrects all three, after the table above.
- Deriving no window from the panes of 375,000 contracts changed neither the time nor the heap: 6,475 against 6,410 ns per event.

## Strings

A shard sees only its part of the values of a routing key. From 1 MiB of strings on, it now gives them codes of its own, which are dense and outlast the task's dictionary.
That costs one array lookup per row, or one prefetched hash lookup while the task shares no dictionary. In the options runs above, the join fell from 3.5 to 5.4% of the CPU time to 1.4 to 1.7%.

A watchlist was evaluated for each new string, and stored 12 bytes per code and scope: over 200 MB in mix 3. `StringMemberships` looks the constants up in the dictionary instead, and stores a bit per code.

## What stands in the way

**Mix 3 does not reach 2M events/s.** One verified run shortly after 3fa960ec, with 60M events, six pinned threads and 14 GiB on a shared machine, read 0.71M events/s in its second half, at 6.4 µs per event. It was not profiled.

A shard with 190,000 contracts still has about 600 MB on the heap: 125 in deferred rows, 140 in the groups of shared panes and of their few consumers, 50 in indexes, and 100 in dictionaries and arrays by code.
Shared panes cannot defer, because the rule by which they emit counts their groups. Each reader also interns all 1.5 million symbols in a dictionary that it replaces when it is full.
