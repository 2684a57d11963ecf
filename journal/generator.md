# Dividing the feed among threads and hosts

Instances must together write the same log as one. Two things make that hard. A price depends on all earlier trades of
its symbol, and whether a record is late depends on the order within its partition.

| option | outcome (by reasoning; only the last was built) |
| --- | --- |
| divide by symbol | Prices are local, but with the scattered layout every thread writes every partition. Preloading threads drift apart by more than the allowed lateness, so the late records depend on the scheduler. |
| one thread creates trades, others encode | Deterministic, but does not extend to several hosts. |
| divide by partition, and let every thread simulate all prices | No communication, and threads and hosts are one mechanism. The symbol, price and partition draws are repeated in every thread. |

Everything except the price is a hash of the seed and the trade ID, so a thread computes it only for its own trades.

## Measurements

`GeneratorBenchmark`, process CPU per trade, Avro. Single runs on a shared 8-core machine at a load average of 12 to 15.

| version | 40,000 symbols | 1,000,000 symbols |
| --- | --- | --- |
| one loop for all draws | 362 ns | 554 ns |
| symbols in a branch-free pass of their own, and no division in the delay ring (not timed separately) | 336 ns | 402 ns |

Four threads cost 385 ns per trade in all, so the repeated work is about 16 ns per trade and extra thread. They
reached 8.8 million trades per second on that machine; 10 million has not been shown.

A paced run of 30 million trades in 15 s into a real broker, with lz4 and two threads, used 30 CPU-seconds including
JVM start and compilation. In a profile of a similar run, the two generator threads used 0.66 of a core together.
