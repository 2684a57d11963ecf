# Journal

One file per design decision, with the options, their measurements and the wrong guesses. A section "Rules in release 0.4.0" has the exact thresholds
of a mechanism, which the documentation only summarizes. [bugs.md](bugs.md) lists the bugs.

## Planning and execution

- [The interfaces that execution, state and coordination share](redesign-interfaces.md)
- [One plan for all queries](shared-plan.md)
- [Statistics and the cost model](cost-model.md)
- [The operator graph and plan changes](operator-graph.md)
- [CPU time of the operator graph](operator-speed.md)
- [Encoding and merging rows between tasks](exchange.md)
- [Two hops over a grid, in place of a link per pair](shuffle.md)
- [Fewer rounds and cheaper split keys](rounds.md)
- [Hot keys](hot-keys.md)
- [Balancing the tasks of a mix](task-balance.md)
- [Decoding a heavy partition in several tasks](shared-decoding.md)
- [Expression evaluation](expression-evaluation.md)
- [Masks instead of copies, and estimates instead of exact quotients](masks-and-estimates.md)
- [What is left in the operators of a mix](flat-profile.md)
- [Long runs, prefetching and the checkpoint pause](runs-and-prefetching.md)
- [One definition per scalar function](function-library.md)
- [Java functions](java-functions.md)
- [One definition per aggregate](aggregate-definitions.md)
- [Decimal types above 38 digits](decimal-types.md)
- [Packed rows, tiles, and one row order per key set](tiles.md)
- [The passes over a tile](tile-passes.md)
- [The whole worker in steady state](worker-profile.md)
- [A pool of work items, and the task as a whole worker](work-items.md)
- [Expressions and windows on tiles, with the Vector API](vector-kernels.md)

## Operators and state

- [State for OVER frames](over-frames.md)
- [Frames for any 300 queries](lazy-frames.md)
- [CPU time of OVER, filters and record codecs](frame-and-codec-speed.md)
- [The state of window aggregates](window-state.md)
- [CPU time of panes, window merges and key tables](window-speed.md)
- [Windows with distinct filters](shared-panes.md)
- [Top rows, sessions and gap filling](expiring-rows.md)
- [Deduplication and the expiry of keys](key-expiry.md)
- [Joins and unions of streams](stream-joins.md)
- [Several streams in one dataflow](several-streams.md)
- [Windows in a time zone](time-zones.md)
- [Changing results](changing-results.md)
- [Frames that end before or after their row, and the type TIME](shifted-frames.md)
- [The state store](state-store.md)
- [One memory account, and state on disk](memory-account.md)
- [Bounding a worker's memory](worker-memory.md)
- [The files of checkpoints](checkpoint-files.md)
- [The pause of a checkpoint, paging and small heaps](state-at-scale.md)
- [Compressing page files](checkpoint-compression.md)
- [When to take a checkpoint, and how to measure its effect](checkpoint-timing.md)
- [Stored names and release fixtures](stored-formats.md)
- [Deques, packed rings and sealed chunks for long frames](frame-history.md)
- [Sliding windows with constant work per slide](sliding-windows.md)
- [Forming fewer pairs in interval joins](join-pairs.md)
- [One history per key for all filters of OVER](frame-groups.md)
- [Rings for frequent keys, and what a frame costs](frame-rings.md)
- [Frames with many keys: blocks of runs, and why that is all](frame-blocks.md)
- [The cost of each SQL construct, against release 0.3.0](sql-costs.md)
- [Window state as immutable segments](window-segments.md)
- [Many keys: deferred rows, and a dictionary per shard](deferred-rows.md)
- [Joins of streams on the state store, and aggregates without pairs](joins-in-logs.md)
- [Storing only the rows of a join that can pair](join-pruning.md)
- [Large reference tables that change often](reference-tables.md)

## Coordination

- [Steps from a sequencer, in place of a frontier per channel](steps.md)
- [Where positions and checkpoints are recorded, and who reads them](positions-and-generations.md)
- [Standbys](standbys.md)
- [Replicas of single tasks](replicas.md)
- [Where a failover's time goes](failover-stalls.md)
- [Slow workers](slow-workers.md)
- [Shards that stay, and shards that move](shard-map.md)
- [How many tasks a dataflow gets](parallelism.md)
- [From one machine to 200 and 1,000 nodes](scale.md)
- [Keeping one failure from stopping everything](failure-isolation.md)
- [Isolating a query that delays the others](query-isolation.md)
- [Latency between faults](latency-between-faults.md)
- [CPU time of a cold start](start-up-cost.md)
- [A catalog that runs for months](catalog-growth.md)
- [A status that names the cause](status.md)
- [Where the latency goes](latency-breakdown.md)
- [Which query is expensive](query-figures.md)
- [One task per worker](task-per-worker.md)

## Kafka and sources

- [Reading and writing whole record batches](kafka-client.md)
- [Safety on Kafka clusters that we did not configure](kafka-safety.md)
- [Quotas and size limits](kafka-quotas.md)
- [Brokers with a low transaction timeout, or tiered storage](broker-limits.md)
- [The cost of a commit](commit-cost.md)
- [Stalls on four cores, and compression of the output](output-compression.md)
- [Record codecs](record-codecs.md)
- [CPU time between Kafka's bytes and columns](record-path-speed.md)
- [JSON and 128-bit decimals](json-speed.md)
- [Input that we did not design](input-schemas.md)
- [Fast clocks and outages](fast-clocks.md)
- [Records that are ahead by less than the skew](clock-leads.md)
- [Backfills with old Kafka timestamps](backfills.md)
- [Added partitions](added-partitions.md)
- [What an idle input follows](idle-inputs.md)
- [When a start time is complete](expired-starts.md)
- [Keeping records that wait longer than the source's retention](waiting-records.md)
- [Detecting a truncated source](source-truncation.md)
- [What the code assumes about Kafka and PostgreSQL](assumptions.md)
- [Output without transactions](idempotent-appends.md)
- [Decoding a field of all records at a time](column-scans.md)

## SQL and clients

- [SQL front end](sql-front-end.md)
- [Syntax of other dialects](foreign-syntax.md)
- [Checking the binder against DuckDB](binder-review.md)
- [Views, functions and queries that read a query](views.md)
- [Creating and dropping queries](query-lifecycle.md)
- [Merging a catch-up dataflow into the primary](catch-up-merge.md)
- [Keeping state across replacements and suspensions](replacement-and-suspension.md)
- [Subscriptions and previews](reading.md)
- [Time ranges, lineage and comparisons](replays.md)
- [Serving PostgreSQL clients](postgresql-clients.md)
- [Settings that work or fail, and sessions that end](session-settings.md)
- [Credentials and authorization](credentials.md)
- [The console and the audit](console-and-audit.md)
- [Applying and testing SQL files](apply-and-test.md)
- [Indexes](indexes.md)
- [One reader for all subscribers](fan-out.md)
- [Read permissions and ceilings](permissions.md)
- [Ordinary SQL, and ranges on the workers](range-scans.md)
- [Estimating a query before it runs](admission.md)
- [Evaluating a function's arguments once](repeated-operands.md)
- [Totals, subtotals and approximations without new operators](window-relations.md)

## Tests

- [Checks that run in minutes](quick-checks.md)
- [Deterministic simulation](simulation.md)
- [Fault injection into real processes](fault-injection.md)
- [One random test for the engine, the reference and DuckDB](random-queries.md)
- [The reference and the verifier](reference-and-verifier.md)
- [What a sample must include](verification-samples.md)
- [The promise audit](promise-audit.md)
- [The audit of release 0.4.0](audit-0.4.0.md)
- [The structure of the code](code-structure.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [The main job and its target](main-job.md)
- [Measuring the mixes end to end](mixes-end-to-end.md)
- [Tuning the whole system](system-tuning.md)
- [Making the benchmark cases finish](measuring.md)
- [Dividing the feed among threads and hosts](generator.md)
- [Workloads with other schemas](other-schemas.md)
- [Nexmark, quotes and long strings](nexmark.md)
- [How Flink is configured for the comparison](flink.md)
- [What the fixes of 0.3.0 cost the main job](cost-of-fixes.md)
- [The baseline, and the first measurements of the whole system](baseline-and-recovery-time.md)
- [Measurements of release 0.1.0](first-release-measurements.md)
- [Measurements of releases 0.2.0 and 0.3.0](earlier-measurements.md)
- [Commits and starts on separate machines](separate-machines.md)
