# Stalls on four cores, and compression of the output

## Problem

A 75 s run of the main job on four cores had a worst p99 of 4.7 s, although the worker used only 2.8 cores. Garbage
collection, the spike when windows close and imbalance between tasks were all suspected. None of them was the cause.

## Diagnosis

Tasks now log every stage and commit at debug level. In an 80 s run at 2M events/s on the 32-vCPU machine (6c523cd):

| | median | p99 | maximum |
| --- | --- | --- | --- |
| longest stage | 43 ms | 180 ms | 251 ms |
| worker's collection pause | 13 ms | 109 ms | 109 ms |
| commit | 12 ms | 213 ms | **3,530 ms** |

The slow commits of all four tasks ended in the same second. In that interval the kernel wrote 585 MB/s, and 15% of the
machine's time was I/O wait. The kernel flushes hundreds of partitions' dirty pages together, and the broker blocks
until the disk has taken them.

## Options

Each row is one run.

| brokers on one disk | compression | disk, MB/s per 8 s | commit p99, maximum | latency p99 per 2 s, after warm-up |
| --- | --- | --- | --- | --- |
| 1 | none | 82 to 585 | 213, 3,530 ms | 0.4 to 4.5 s |
| 1 | lz4 | 24 to 188 | 156, 223 ms | 0.4 to 0.7 s |
| 3 | none | 218 to 1,093 | 5,632, 5,742 ms | rising to 24 s |

lz4 became the default (4737edd). It is not free: in a profile it took 11% of the worker's CPU time. A compressor that
knows the record boundaries, and matches only against the previous record, was estimated to save half of that. It was
not built, because it would replace a library with our own codec for a gain of about 5%.

## The broker's collector

With G1 and a 1 GB heap, the broker paused 536 times, for 2.9 s in all, while it took 100M events and their results. With
the parallel collector, 4 GB and lz4, it paused 33 times, for 0.25 s. The three changes were not separated.
