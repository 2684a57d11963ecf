# The main job and its target

**Job.** Keep the 300 queries of `workloads/standard.sql` current over a 64-partition feed in which every symbol spans
all partitions, with exactly-once output in Kafka that equals a single-node reference.

**Target.** The fewest worker cores that hold 2,000,000 events/s for 10 minutes with the worst query's p99 commit
latency within 2 s. The goal is four cores, and 1,000,000 events per CPU-second on a preloaded log.

**What that allows.** Four cores at 2M events/s are 2,000 ns per event, and the efficiency goal is 1,000 ns. The job
emits about 2.6 rows per event. So no design can afford a call to a stock Kafka client per record, an object per row,
or any work per (query, event): 300 queries at 3 ns each would use the whole budget.

## The design that follows

| Constraint | Decision | Entry |
| --- | --- | --- |
| Cost must follow distinct work, not the query count | One hash-consed operator tree for all queries | `shared-plan.md` |
| Per-row cost of a few nanoseconds per operator | Column vectors of 64-bit words for every type | below |
| State of 40,000 keys does not fit the cache | Large steps, grouped by key, so state is visited once per key | `steps.md` |
| Commits within 2 s, checkpoints of hundreds of megabytes | Output commits carry a position and never wait for a checkpoint | `positions-and-generations.md` |
| Faults must be testable by the hundred thousand | All protocol code runs on an injected scheduler, transport and log | `simulation.md` |

## One vector class

The usual layout has one vector class per type. Every operation that only moves values (gather, exchange, hash,
snapshot, ring) is then written once per type. Here every type is a `long[]`: doubles as their bits, strings as
dictionary codes, decimals unscaled with a second array only while some value needs 128 bits. A boolean or a code
takes 8 bytes where 1 or 4 would do. A batch then had at most 4,096 rows, so the extra bytes stayed in the L2 cache. This
choice was made by reasoning; the typed layout was not built. Batches later grew to 16,384 rows (`operator-speed.md`).

Timestamps are nanoseconds at every precision, which removes unit conversions from every operator. The price is a range
of the years 1678 to 2261, so a sentinel such as 9999-12-31 is rejected.
