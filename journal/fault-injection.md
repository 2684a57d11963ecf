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

## Open

- The latency failure is not diagnosed. The run used only the C1 compiler, had a statement that changes the plan every
  5 s on average, and used the slow consumer described above. A shorter run on 6 cores also failed, with 2,655 ms.
- One killed broker stalled the per-trade query for 4.5 s, but some results were delayed until 30.7 s.
- With a broker cut off from the others, one run on 2 cores answered no statement for 42 s. Topic creation still uses the
  admin client, which may ask that broker.
- A worker that reaches no broker is noticed only by its catalog lag, after 10 s.
- A broken link between two workers costs two link timeouts, because the first failure excludes nobody.
