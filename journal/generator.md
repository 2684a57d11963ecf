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

## The feed in release 0.4.0

The topic is created with `LogAppendTime` if it does not exist. A record's key is the symbol. The command returns when
Kafka has acknowledged every trade.

The seed, the start time and the options determine the records of each partition and their order. Pacing and the
number of threads or instances do not. `trade_id` counts from 0 in event-time order.

A trade is due in the millisecond of its event time plus its delay, and a paced feed sends what is due every 5 ms.
Without `--start`, a paced feed starts now and a preloaded one ends just before now. Late trades that are still waiting
at the end are sent at once, in order.

## Layouts

| `--layout` | partition of a trade |
| --- | --- |
| `scattered` | uniformly random |
| `keyed` | that of Kafka's Java client for the symbol; declare `'partitioned-by' = 'symbol'` |
| `by-venue` | partitions are assigned to the venues in turn; a random one of the trade's venue |
| `uneven` | partition 0 for half of the trades, and uniformly random for the others |

A partition without trades holds the table watermark. With `keyed` and few symbols, add `--heartbeat-interval`.

A paused backlog stays in the generator's heap: 40 bytes per trade in Avro and 147 in JSON. Symbols beyond the file
have no row in the `symbols` table, so an inner join drops their trades.

With `--workload DIRECTORY`, `generate` and `bench` write rows for any stream in that directory's `schema.sql`. The schedule,
disorder, seed and format options apply as for trades. Records have no key, and the other symbol, price, quantity, venue and side
options have no effect. `--layout keyed` and `--hot-interval` use the **key column**: the first `VARCHAR`, `INT` or `BIGINT` column with a skew, no NULLs
and at most 1,000,000 values. `by-venue` does not apply.

A feed fills every stream of its workload, each in the topic that its table names. `--rate` counts all of them, and they share it by weight.

| a table with the columns of | weight | rows |
| --- | --- | --- |
| `trades` | 1 | as above |
| `quotes` in `workloads/quotes` | 10 | The symbols and venues of trades. Quotes and trades move the same prices, and a bid or ask is up to 0.05% from the price. |
| `person`, `auction`, `bid` in `workloads/nexmark` | 1, 3, 46 | [Nexmark's](nexmark.md#the-script-and-the-feed-in-release-040) |
| any other | 1 | as in [other schemas](../docs/benchmark.md#other-schemas), with the distributions in `TABLE.columns.csv` |

Instance i writes the partitions whose index modulo the instance count is i. Instances do not communicate, so a paced
feed needs synchronized clocks.

`Generator.start(options, log::openAppender)` runs one instance. `getProgress()` has the acknowledged records per
partition, and how far a paced feed fell behind its schedule. `findSendTimeNanos(watermark)` returns the scheduled send
time of the record that first raises the table watermark that far, which is where commit latency starts. It covers the
instance's own partitions; with several instances, take the latest of their answers.
