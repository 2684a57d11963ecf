# How many tasks a dataflow gets

## Problem

A dataflow had one task on every worker thread, and every stage waits for every task. So the main job, which needs under three cores, had a worst p99 of
0.9 s on 4 cores, up to 2.4 s on 200 and 2.7 s on 1,000. Too few tasks are worse, however: the dataflow lags or pages while machines are idle.

## Options

These were compared by reasoning and in `DemandEstimatorTest`, which closes the loop with a model of a dataflow. Only the last ran on real machines.

| input | why it is not enough |
| --- | --- |
| The cost model at the sampled rate | A table that is created at night meets the opening with the least count. |
| The tasks' busy share | It falls at night too. A catch-up is always busy, and a cold process several times as busy as a warm one. |
| Busy time per event, times the peak rate | At a low rate it is the fixed cost of steps: 5% of 8 tasks at 1,000 events/s would be 800 cores at 2M. |
| Busy time, times arrived over processed records | A reader learns end offsets only when it fetches, so the end of a paused partition looks like a burst. |
| **Busy time per second of event time**, stored as a peak | Chosen. It is the same during a backlog, so a catch-up even learns yesterday's opening. |

The peak is stored in units of the model's cost, so dropping half of the queries halves it without a new measurement. It starts at the planner's
assumed 2M events/s. A feed that is replayed faster than its event time defeats this measure, and a large history needs more than real time, so a backlog
adds tasks by itself. That rule must not run away when brokers or a single partition are the limit. It needs busy tasks, and each doubling must have gained 20%.

The headroom of 4 follows from the burst target. One second at five times the rate must drain within about 2 s, which needs a little over twice the load, and a
dataflow may run with half of its demand to make room for a standby. The other constants were not tuned. The model gives `standard.sql` 16 tasks.

Mistakes of the first version:

- A load that was measured just before queries were dropped was divided by the new, lower estimate, and stored as a peak for a month. A changed estimate now restarts the warm-up.
- Doubling the running tasks changed nothing if they were already half of the demand, beside a standby.
- One window of 5 s was enough for the backlog rule, so a burst, a recovery or the end of a pause could restart a dataflow that was about to catch up. I found that by reading.
- Half of the demand was taken from the start. On separate machines, the main job then ran on one of two workers, fell behind, and restarted after 8 s to get the standby's threads, with a peak of 21 s.
  A mix used 16 of 32 threads and kept 15 busy. The assumed load is now reserved until a minute of records has shown a light one. The price is that such a cluster has no standby under a heavy load.
- That reservation was first rounded up to a power of two, with the headroom of 4. The main job then took all 16 threads of four workers, and a slow worker cost 4 s instead of 1.9.

## Groups

More tasks do not divide everything. Each worker compiles every query's code, and each step calls every operator in every task, on ever smaller batches.
Groups of queries divide both, but each group reads the source again, and shares nothing with the others.

| option | finding |
| --- | --- |
| Leave a catch-up dataflow unmerged | It has a lower priority and no standby, and a replacement must merge into the dataflow of its predecessor. |
| Split a running dataflow | Not built. It needs the inverse of a merge, for operators that both halves share. It would rebalance groups, and let old queries use added machines as groups. |
| **A group number, chosen at creation** | Chosen. A group is what a set of streams already was: one primary, its catch-up dataflows, and side outputs that move if it stalls. |

Groups get equal shares of a cluster that is too small for all. Shares in proportion to the demand would differ by two for nearly equal groups, because it is a power of two.

## On real machines

[The earlier measurements](earlier-measurements.md#200-workers) have the runs. They led to three changes, none of which has been measured again:

- Sixteen one-core workers fell behind the main job (`scale.md`), and 64 held it. The assumed peak now counts four times on such workers.
- A takeover no longer restarts the observation of a backlog, because busy workers cause takeovers. I first blamed them for the slow growth, but they had ended before the backlog began.
- Three groups on 16 workers each rounded 42.7 threads up to 48, so two workers served two groups, and one of those failed first. Shares now round to the nearest worker. The run on 15 workers had the resulting 40.

The groups had 1,100, 1,000 and 900 queries. One dataflow on all 15 workers was **not run**, so the gain of groups over that is still an argument. The four workers were probably limited by
their four brokers, whose appends took 2 s, so the ratio of 3.2 describes the whole system.

**Open:** at twice the rate that 15 workers held, 16 did not degrade but collapsed. Requests took over 2 s, workers were declared lost, and the dataflows had up to 18 generations in 70 s with no output.
The coordinator meanwhile sent 24 MB/s, and had archived about 0.8 GB, since each stalled dataflow archives the whole source. I suspect that this and the restores delay further heartbeats, but have not shown it.

## Rules in release 0.4.0

A number in a table's `'parallelism'` sets the [shards](../docs/architecture.md#dataflows-tasks-and-steps) of its dataflows, up to one per worker thread. With `'auto'`, the leader takes the
largest of these figures and rounds it up to a power of two, at least 8, and then to whole workers:

| input | shards |
| --- | --- |
| peak load | 4 times the cores that the planner estimates at 2M events/s, or that the tasks have needed for 10 s to keep up with event time. The estimate counts twice on workers of two threads, and four times on those of one. A new dataflow adds a fifth. If that exceeds 8 shards, it doubles them on up to half of the workers, unless those have one thread |
| results of a new dataflow | the threads of one worker per 1.5M rows/s that the planner expects, on at most half of the workers, because one network interface would limit the commits |
| state | 2.5 times the threads whose memory it fills |
| a backlog that lasts 10 s, and would take over 15 s more to drain | twice the threads in use, if they are at least 30% busy, one thread is 70% busy, and no worker is [slow](../docs/scale.md#slow-workers); and so on, while each step gains 20% of throughput |

The catalog stores the peak, which scales with the estimated cost when queries change, and halves in 30 days. So a dataflow meets an
opening with the shards that the last one needed. The first 3 minutes of a generation or of a much changed plan do not count, because code is
being compiled. The count rises at once, and falls after 5 minutes. A dataflow runs with as few as half of these shards if that leaves room for a [standby](../docs/scale.md#copies).

If a loss of workers leaves fewer threads than shards, the dataflow keeps its shards, so that their state files need no conversion. That requires at most two
per thread, and no worker above 1.25 times the mean. Otherwise the keys are divided again.

### Groups of queries

Once a dataflow needs more than 64 shards, new queries on its streams form another **group**, with a dataflow of its own. A cluster has
at most one group per 32 threads; when all are full, the one with the fewest queries gets the next. Groups that need more threads than there
are get equal shares. A query stays in its group, also when it is replaced, so start the workers before you create thousands of queries.

A copy takes the threads with the fewest shards of other dataflows, on as few workers as possible. So a [catch-up dataflow](../docs/query-lifecycle.md) runs on idle
threads first, then beside a standby, and only then beside an active copy. It has no standby of its own.

With `'parallelism' = 'auto'`, the number of shards is rounded up to whole workers. It is reduced by up to half if only that leaves room for a standby. With
`'replicas' = 'auto'`, a dataflow first keeps 2.5 times the cores that the planner estimates for 2M events/s. It gives them up after a minute of records that kept at most an eighth of its threads busy.

### What changes with size

| | 16 | 100 | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| least step interval, by workers | 250 ms | 250 ms | 334 ms | 500 ms |
| a worker's neighbors in the [grid](../docs/architecture.md) | 15 | 18 | 27 | 62 |
| timeout of a silent link, by a node's links | 3 s | 3 s | 3 s | 12 s |
| heartbeat interval and timeout, by workers | 0.2, 2 s | 0.2, 2 s | 0.2, 4 s | 1, 20 s |

A process that exits closes its links, which is confirmed after 2.5 heartbeat intervals. Every worker reads the list of all
workers from the catalog, at the first generation and with each hourly snapshot. A recovery records only what changes.
