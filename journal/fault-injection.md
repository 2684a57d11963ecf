# Fault injection into real processes

The simulation replaces Kafka, TCP and the JVM by models, so it cannot show that those models are wrong. It also checked
progress only after all faults had ended. The fault test was written to cover both gaps.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| What to compare | A history that stock consumers write as records arrive | Verifying the final log, which misses a record that was visible and then vanished, and cannot tell when one appeared |
| When to repair | Only after output and statements have resumed | Fixed fault durations, which hide a cluster that recovers only because the fault ended |
| Partitions | The test routes between one namespace per node, and drops packets by `ip rule ... blackhole` | nftables, one more package; `tc` actions, which this kernel lacks |
| Cleanup | Private network and mount namespaces, and nodes that exit with their parent | Undoing each change, which a killed test cannot do |

## Defects in the system

| Symptom | Cause | Fix |
| --- | --- | --- |
| With the leader cut off from the workers, output had not resumed after 70 s | The leader activated a generation without tasks and kept its lease, so the standby never took over | A leader that has lost every worker stops renewing. Stall now 5.2 s |
| On an overloaded machine, a new dataflow started, and statements succeeded, only after about 90 s | Inferred from the code: a lease renewal was queued every second even if commits took longer | At most one renewal is pending |
| An isolated broker delayed results for 63 s | The brokers waited for Kafka's default request timeout of 30 s | 5 s between bundled brokers. Caught up after 13.5 s |
| Activating a generation took 14 and 15 s, and otherwise under 1 s | Dataflows restarted one by one, and the first waited for another's open transaction in the position topic to expire | All due dataflows are fenced before any reads |
| Tasks failed with `INVALID_TXN_STATE` after a broker was cut off | The commit went to the cached, deposed transaction coordinator | One new lookup before giving up. No regression test: it costs only a restart |
| None in a run; found by reading the client while listing faults | A broker without its controller still calls itself the leader and reports an old end offset, so recovery could repeat output, and readers could wait forever or report lost records | Leaders are confirmed with half of the replicas, and a known epoch never decreases. `DeposedLeaderTest` uses fake brokers |

For the last one, a barrier record would also give a true end, but every task would have to write one to the catalog to
confirm its generation, and readers would gain nothing.

## Defects in the test

- A statement timeout of 3 s was a hidden timing assertion. Under load the clients also repeated a timed-out
  `'earliest'` query until nine dataflows ran. The timeout now grows with the outage, and the query is sent once.
- Seed 3 (31 faults) reported a differing row and a lost `DROP`, both for one query. The audit restores removed catalog
  entries so that dropped queries are compared, and it also restored definitions that were withdrawn before their start.
  Those now count as having no output, and a query that disappears without a `DROP` is a violation.
- Seed 5 (41 faults) reported a row of the feed's last second as not final. The final watermark advance lies after a
  trailing transaction marker, but the history ended at the last data record. It now ends at the consumer's position.
  Seed 5 was not run again.
- At 100,000 trades/s the recording consumer stopped receiving a third of the partitions before any fault, while the
  engine stayed current. The likely cause is a response too large to read within the request timeout, through a 64 KB
  buffer and with 50 ms between polls. Responses are now bounded and the pause is gone.

The two audit corrections were diagnosed from the reports and the code. They were loaded, by class redefinition, into
runs that were already recording, before those reached their audits. The 72 faults of the two failed audits are not counted,
and neither are runs that were stopped to pick up a newer build.

## Runs

All have 302 initial queries at 1,000 trades/s, with up to six clusters at once on 22 cores.

| Seed | Faults | Results compared | Guarantees 1 to 4, statements | Latency between faults: p99, maximum |
| ---: | ---: | ---: | --- | --- |
| 2 | 37 | 7,203,759 | kept | not checked |
| 3 | 31 | 5,076,964 | kept | not checked |
| 4 | 37 | 6,802,184 | kept | not checked |
| 6 | 41 | 6,871,220 | kept | 1,834 ms, 2,867 ms: **failed** |
| 7, eight kinds without broker faults | 56 | 6,749,320 | kept | not checked |

The rate is low because the partitions, not the trades, set the cost: each broker used about one core. Ten pauses of a
flapping worker caused 8 generations, and a worker that ran 20% of the time caused none.

A later run of seed 11, with 9 faults on a busy machine, kept guarantees 1 to 4, had a p99 of 2,779 ms, and stalled for
35.9 s after a broker was cut off. `kafka-client.md` has the work on such stalls.

## Why latency failed

The suspects were holds, graph rebuilds and topic creation. The audit got a timeline with each second's highest latency,
and the cluster got 8 cores of its own and the default compiler. The **unchanged** engine then passed at ten times the
rate, with a maximum of 1,726 ms. So the earlier failures most likely came from shared cores and the C1-only JVMs; the two
were not separated.

The guess about rebuilds was wrong: in a 20 s profile, a worker spent 0.46 s on all of its rebuilds, for about 14 changes.
Its compiler threads used 2.6 s. Latency was 0.5 to 1.7 s in the first half minute, and 0.3 to 0.8 s after 90 s, with or
without a statement. Each broker used a core, 11% of it in `searchForOffsetFromPosition`, because the bundled index
interval of 64 KB made every fetch scan many small batches. It is Kafka's 4 KB again.

The feed had never split a key or left a partition idle. It now has a moving symbol with half of the trades, and there is
an `idle-partition` fault. For that, the audit dates a watermark advance by its catalog record.

| Seed | Trades/s | Faults | Guarantees 1 to 4 | Between faults: p50, p99, maximum in ms |
| ---: | ---: | ---: | --- | --- |
| 21 | 20,000 | 32 | **1, 2 and 3 failed** | 239, 1,078, **2,097** |
| 22 | 10,000 | 32 | kept | 230, 1,434, **2,599** |
| 23, after the fixes below | 20,000 | 32 | kept | 252, 722, 1,104 |
| 24, the same; only link faults and kills | 20,000 | 18 | kept | 423, 1,333, 1,772 |

In seed 22, a worker returned from its exclusion after a link fault. The previous generation had lived 4 s, less than a
checkpoint interval, so all tasks replayed at least 7 s. Seed 21's maximum was not located. Tasks are now added right
after a checkpoint. The same sequence is the maximum of seed 24, in JVMs that had run for 25 s.

A restarted worker spent 0.8 s of its first steps on planning and building graphs, so it now builds one when it starts.
With both changes its return stalls output for 1.2 to 3.3 s, against 2.1 to 3.9 s. They were not measured apart.

## Kafka committed half of a transaction

After `kill-cluster` in seed 21, one task's last step appeared twice: 1,494 rows in the counting query. The first suspects
were that day's changes, the truncated position topic and the explicit addition of partitions.

The history has each record's write time and arrival time. The task's last transaction had arrived in 25 partitions,
8 s before any coordinator of ours ran, and two markers followed it there. In the task's other partitions the same
transaction was aborted. So two Kafka transaction coordinators had decided it differently.

The broker logs show how. After a crash of the whole quorum, the new controller considers every broker alive for one
session timeout, and each broker publishes that metadata before it has registered. The broker that was killed first thus
became coordinator again for a moment. A coordinator loads its log up to the end and not the high watermark, so it
completes a commit that was never replicated. That this log held such a commit is inferred; the data was deleted.

An experiment with stock clients paused two brokers, sent a commit to the third, and killed all. It showed the stale
coordinator loading the transaction and queueing its markers, but **did not reproduce** the partial commit: the 7 results
that were read were all or nothing, as were 7 with the fix. It exposed a second defect. The coordinator logged that
partitions without a leader were "likely deleted", and skipped their markers.

| Option | Finding |
| --- | --- |
| Write the position last, and let recovery commit a transaction that has one | One more round trip per commit, and the transaction timeout would still abort. Not built |
| Start the broker role only after its old registration is fenced | Kept. The first metadata is then from after the fence, and a restart of the quorum takes 10 s instead of 8 s |
| Report a leaderless partition to the coordinator as having an unknown leader | Kept. Its test in `BrokerFailureTest` had not ended after 55 s without this, and passes with it |

Seven kills of the whole cluster have passed since. That alone is weak evidence, because such kills also passed before.

## Open

- Stock Kafka still has both defects, and a coordinator that fails right after taking over can still cause the first.
  Recovery has since learned to [repair both](kafka-safety.md).
- Adding a worker whose JVM is new can delay results by more than 2 s. The audit counts that as part of the fault, unless
  the worker was excluded for longer than its restart took.
- A restart of all nodes takes about 30 s on 8 cores: 14 s for the brokers, 7 s more for the coordinators, and 3 s for the
  old lease.

## The fault test in release 0.4.0

| Command | Checks |
| --- | --- |
| `scripts/fault-test --seed 1 --duration 10m` | Real processes under the faults above and Kafka's three client quotas; `--faults N`, `--kinds` and `--rate` select others, see `--help` |
| `scripts/fault-test --workers 4 --replicas 2` | The same with a [standby](../docs/scale.md#copies), which must be current again before each fault |
| `scripts/fault-test --automatic --interval-join` | The same with the default `'parallelism'` and `'replicas'`, a view and an interval join |
| `scripts/fault-test --kafka-libraries "$(scripts/download-kafka 3.9.1)"` | The same against unmodified brokers of another Kafka release |
| `scripts/simulate 0 1000` | 1,000 seeds of the [deterministic simulation](../docs/testing.md#deterministic-simulation) |
| `scripts/test` | Among the rest, a fixed set of simulated seeds and six faults on real processes |

The fault test needs Linux and about 6 GB of memory. As root, with `ip`, `tc`, `unshare` and `nsenter`, it gives each node a
private network namespace; otherwise it skips network and disk faults and says so. The feed has late and invalid records,
aborted transactions and rows that divide by zero. Two clients create, replace and drop queries and update sectors
throughout. One symbol has half of the trades and changes every 20 s, so keys are split and the plan changes.
An `ASOF JOIN` and a union read a second stream. Four further faults pause that stream, delete its archived records and restart all workers, delete a result topic, and drop another table's only query just after a worker is paused.
Output must resume while each fault lasts, unless all nodes are down. At half of the bandwidth that the workers need, no dataflow may restart, and output may stall for at most 10 s.

Stock Kafka clients record each acknowledgement and each committed record as it arrives, and the audit checks that
history, not the brokers' final contents. On a small or busy machine pass `--ignore-latency`. A seed fixes the trades and
the order of the faults, but not their timing. `timeline.txt` in the run's directory lists the faults, the statements and
the highest latency of each second.
