# The promise audit

A model that had written none of the engine reviewed the checks and the newest recovery code, and then ran every fault
test once on one commit. The questions were whether the checks can fail, whether any had been weakened, and whether the
guarantees hold on that commit.

One question needs separate machines: is anything acknowledged lost when a machine loses power, is replaced or has a
wrong clock? A killed process keeps its page cache, and processes on one machine share a clock. Nine machines answer it.
The other machines only run independent copies of single-machine tests, to finish in 20 minutes instead of three hours.

## Can the checks fail?

No test showed that. `PromiseAuditTest` now alters a correct history in one way at a time:

| Alteration | Checks that fail |
| --- | --- |
| A result is missing, in the middle or at the end, or is repeated | exactly once, equality |
| Results of a key are reversed | order, equality |
| One value differs | equality |
| A result arrives before its watermark | order |
| A result arrives more than 2 s after it | latency |
| A late record is missing, or a rejected one is repeated | side outputs, equality |
| An acknowledged source record has other bytes | exactly once |
| An acknowledged statement is not in the catalog | statements |

All eleven were detected without a change to the audit. It has these limits:

- Latency is checked only for the initial queries, and for about 3 s after each recovery.
- Statements are checked against the final catalog log. Only records are checked against what clients saw.
- "Not before its watermark" uses a record's send time, up to 100 ms before its append. Equality covers that interval.
- The audit does not check the stall targets. It fails only if nothing resumes for 3 minutes.

## Checks that had changed since 5e233d9

| Change | Verdict |
| --- | --- |
| 4db991c: the audit reads advances after checkpoints and waits for markers; the statement check reads again | As strict. Each compared two states of different times. The predicates are unchanged |
| 4db991c: five fixed merge seeds removed | Justified. A seed's run changes with any request, and `commitsNothingAboveAPendingMerge` is a directed test |
| 20da8c6: `SourceSummary` takes an idle advance as the moment of finality | Correct. The earlier time relaxes the bound on early results, to the true one, and tightens the latency check |
| 9b364e6: generations of the main dataflow only | Stricter |
| 0b8de8f: `createsAHistoricalQueryInOneTransaction` waits for the first mark | The same assertion |
| 4737edd: the oversized record is incompressible | As strict. Kafka limits a batch's compressed size, and lz4 became the default |
| 5bc73d2: `GrowthTest` allows 30 links per worker instead of 5, and 10% more messages | **Weaker.** The grid justifies it, but its links per worker grow with the square root of the workers, so the bound holds only up to about 200 |
| `KeySplitChooserTest` starts from a split of the same key; `StorageFaultTest` expects a position of task 0 | Both follow intended changes of behavior |
| 396ef82: the replay-watermark mutation keeps the record counts | Stricter. It had been detected for an unrelated reason |
| e39f8e2: `DuckDbComparisonTest` removed | Moved into `RandomQueryTest` |

## Review of the recovery code

Kafka's side was read in stored copies of `TransactionCoordinator`, `Partition` and `LeaderEpochFileCache`, which are older
than 4.4, so the tests on the bundled broker remain the evidence for that version.

| Subject | Suspicion | Result |
| --- | --- | --- |
| Truncated position topic | A broker's start offset moves back after a crash | Safe. In any suffix that contains the last copies, an original is the newest value, and otherwise the last copy is |
| `AddPartitionsToTxn` with transaction version 2 | A delayed request enters the next transaction | Safe. The coordinator compares the epoch, and each commit raises it |
| `WriterFencer` | It returns before the markers are written | Safe. The coordinator answers `CONCURRENT_TRANSACTIONS` until then |
| Leader epochs | Retention or a clean leader change stops queries | Wrong guess. For an epoch below all that it knows, a broker answers with that epoch. A new test confirms it |
| Earlier merge | Side outputs of the merged dataflow are lost | Safe. They are checked against the merge's own checkpoint |
| Kafka timeouts | They use the wall clock | **Defect**, found by reading: setting the clock back extended each by that amount. They now use `MonotonicTime` |
| `--kafka-timeout` | None; two nodes exited in a trial on a busy machine | **Defect**: a starting node gave up after 20 s whatever the option said. Fixed in 023ff1d |

## The run at 023ff1d

Six audited runs, with 192 faults and 405,214,470 results, had no wrong row. 100,000 seeds passed,
and two of the seven fault tests failed. Neither was repeated on that commit. An eighth, started to make up for the
faults that seed 112 left unaudited, was stopped after 26 faults.

The plan for separate machines was `bullpen bench`. It has one SQL connection and its generator retries for only 20 s, so
it cannot survive these faults. The fault test's own clients and audit ran instead, with two classes replaced so that they
start no process and inject no fault.

### Seed 112: no output without a coordinator

Both coordinators were killed 0.3 s after the third plan change in three seconds, while a client sent statements. No task
failed, and no result was committed for the 3 minutes until the test gave up. The processes were gone before their state
could be read, so the cause is inferred: only a catalog transaction ends a hold or a pending merge, and nobody was left to
write one. The documentation admitted this for statements, but not for automatic plan changes and merges. The
simulation could not notice it, because it checks progress only after the faults have ended. `HoldExpiryTest` reproduces
both stalls.

| Option | Result |
| --- | --- |
| End the hold after a timeout | Not built. A paused leader could then record a change at a time that steps have passed |
| Exempt the case in the test | Not done. It weakens the test |
| The sequencer's worker fences the catalog's writer and appends a transaction, after 8 s without a lease renewal | Chosen, in 83bc2bc |

With that change 20,000 seeds passed. On real processes, one of three kills of the only coordinator left the dataflow waiting; output
resumed after 9.2 s, and the audit found no wrong row. To test its safety against live leaders, 8,000 seeds ran with a
timeout of 0.7 s instead of 8 s. Workers tried to end a hold 6,367 times, and 7,993 seeds passed. In the other seven no
statement succeeded after the faults, presumably because workers kept fencing a slow leader. So the timeout must stay
above a standby's. The auditing model wrote this fix, and another model reviewed it.

### Seed 111: 3,213 ms between faults

The slow results were the first of the first healthy interval. Latency had been 5 s just before, while the JVMs were cold
and a historical query caught up, and its merge then held the main dataflow for 927 ms. No fault had been injected yet.
This is not fixed: a merge starts even when the main dataflow is itself behind.

## The repeat at 83bc2bc

Seeds 110 to 116 ran again after the fix, with 224 faults and no wrong row among 480,953,963. Seeds 111 and 112 passed, but a seed does
not fix timing, so that proves nothing about either cause. Seed 116 missed the latency limit instead: 2,873 ms directly
after the first start, and 2,028 ms directly after all nodes were restarted. Both misses of the two rounds therefore
follow a cold start of every process on eight cores. That remains unfixed.

## The audit at 028ce24

Another model that had written none of the engine read every change since 99210c3: the lz4 compressor, the batch decoders
and encoders, the loops over long runs, the state encoding, the sink's limit, checkpoint scheduling and `ALTER TABLE ... SET`.
It found no wrong answer, but three gaps in the checks:

| Gap | Correction |
| --- | --- |
| Three mutations no longer matched the sink, so `scripts/mutation-test` could not finish | Repaired; all 15 are detected |
| No seed changed a table's options under faults | A third of the seeds do, and check that an acknowledged change stays |
| `RandomQueryTest` has 400 rows in up to 60 steps, too few for most of the loops over long runs | `-DrowCount` |

| Changed test | Verdict |
| --- | --- |
| `WindowOperatorsTest`: a snapshot exceeds 5,000 bytes instead of 10,000 | Follows the bit packing. The bound on the delta, 50 bytes, is unchanged |
| `OverOperatorTest`: a snapshot has 1,250 to 1,550 bytes instead of 5,000 to 5,300 | Follows too: 2 bits per row instead of 8. Writing all 8,000 rows, or a whole history as a delta, still fails |
| `NettyTransportTest`: pings slow down from 32 links instead of 100 | Intended. With 64 links, a broken link is detected after 12 s instead of 3 s |
| `RowDecoderTest`, `RowEncoderTest`, `BatchEncoderTest` | Stricter |

| Run | Outcome |
| --- | --- |
| Real processes, seeds 120 to 124, 160 faults | No wrong row among 352,140,107. Two runs missed the latency limit |
| 30,000 simulated seeds | All passed |
| Random queries: 600 seeds of 400 rows, 600 of 5,000 and 100 of 30,000 | The engine always equaled the reference |

DuckDB ran only the seeds of 400 rows. Seed 71011 fails there, because DuckDB cannot bind one query: "BindBuiltinScalarFunction did
not return a BoundFunctionExpression". It was isolated later; see `random-queries.md`.

Neither latency miss is fixed, and neither run was repeated:

- **Seed 121, 2,157 ms.** This is the case of seed 111 again. The row became final 67 ms into the first checked interval, and
  a merge then held the main dataflow for 673 ms. Latency had been 2,028 ms three seconds earlier, and 812 ms just before.
- **Seed 120, 3,147 ms.** The row became final 4.5 s after an isolated broker was reconnected, and 0.1 s after the test had
  declared the recovery complete. That broker's controller failed a heartbeat a second later, so Kafka had probably not settled.
  So not every miss follows a cold start.

In seed 121, output also stalled for 4.2 s after the leader was killed, about as long as a takeover. That fits a leader that
dies during a hold, but the cause was not confirmed.

A long `'checkpoint-interval'` has two further effects, both found by reading. A new worker waits only 8 s for a checkpoint,
so adding one can replay a whole interval. After a canceled merge, a catch-up dataflow with side outputs of its own waits for
a checkpoint before the next attempt; its results continue meanwhile.

## A missing row that was not lost

`WorkloadAcceptanceTest` failed once at db6c9fd: 243 of 300 queries had no matching row. It waited for `SHOW QUERIES` to report the
commit, then read up to each partition's last stable offset. A commit returns before its markers are written, so that offset can
still precede the rows. In eight instrumented runs, this was so twice, for 451 and 39 partitions. The test now reads up to
the high watermarks (63bd821), and all eight runs then equaled the reference.

## The audit at da48c21

Do four complete runs keep the latency limit on the hardware of the last audit? One 32-core machine cannot answer that: its
disk has 24 GB free, and each run records about 8 GB. So each run has an 8-core machine of its own, as it had then.

A third model that had written none of the engine reviewed the engine's changes since e304249: catalog differences and snapshots, index
files, frames and split panes, deferred merges, the standby's shorter timeout, batches of `CREATE QUERY` and the memory limits.

### Gaps in the checks

A scenario lasts 20 s, a snapshot waits for an hour, and marks are ten minutes apart. So no seed reached either, and none sent a
batch or exceeded a worker's state limit. Since 26de670 the scenario does all four, and compares the catalog from the last snapshot
with that of a follower that has read every transaction. Three new mutations remove a split key's final state, delete a snapshot's
first record, and drop advances regardless of side outputs.

The fault test still reaches no snapshot. One trial on the bundled broker, with the interval patched to 3 s, truncated the topic
to offset 41. All three nodes restarted from the snapshot, and the output equaled the reference.

### Defects

| Defect | Found by | State |
| --- | --- | --- |
| A mark dropped the advances before a rejected record. Its side output contains the watermark, so the reference gave another record | Seed 1546 of the first 600 with marks. The review had read that code and accepted its argument about late records | Fixed in e2f73dc |
| A worker's failure can put the others above the state limit, and the suspended queries need an operator | Reading; `MemoryLimitTest` reproduces it | Kept, because the alternative is a loop of out-of-memory exits. Guarantee 5 now states the condition |
| A writer can retry `CONCURRENT_TRANSACTIONS` for 20 s | The run of seed 120, below | Open at da48c21; see the next audit |

The review also missed the [leak of graphs](latency-between-faults.md#a-leak-of-graphs). Neither the simulation nor a run of all fault
kinds can find such a leak, because their generations are short.

### Changed tests

| Test | Verdict |
| --- | --- |
| `CatalogHistory` refuses a truncated topic | As strict: it fails instead of checking less. A run must now be shorter than an hour |
| The fault test's clients pass `ClusterClient` a factory | As strict. It returns the same connection, so no outage is hidden |
| `QueryLifecycleTest` expects the checkpoint's position instead of no position | Equivalent in the new representation |
| `DuckDbOracle` disables `filter_pushdown` | As strict. It changes DuckDB's plan, not the comparison |
| `MergeDeferralTest` waits 180 s instead of 60 s | Follows the intended change |
| `GrowthTest`, `LocalClusterTest`, `CatalogCompactionTest`, `StageCountTest` | Stricter |
| `ExchangeOperatorTest`, `StateFilesTest`, `StorageFaultTest`, `StatusStatementsTest`, `CorePinningTest` and the fixtures | New signatures, the same assertions |
| `Scenario` counts features in the versions that a follower sees | It can only count fewer. The auditing model wrote this change, and no other model has checked it |

### Runs

| Run | Outcome |
| --- | --- |
| Real processes, seeds 120, 121, 4417 and 9203, once each | All guarantees held. Latency between faults reached 1,245, 1,285, 1,311 and 878 ms |
| 20,000 simulated seeds | All passed |
| 19 mutations | All detected |
| Random queries: 100 seeds of 400 rows, also against DuckDB, and 24 of 30,000 rows | All equal |
| 60 seeds of 5,000 rows, at 9915518 | All equal |

Seeds 120 and 121 had missed the latency limit before. A seed does not fix timing, and the cause of the 3,147 ms was never proven,
so four passes do not show that it is gone.

In seed 120, a broker that was cut off from the others stalled output for 23.0 s. Two writers continued after 3.7 s. The third failed
after 20 s of retries with `CONCURRENT_TRANSACTIONS`, and the leader then fenced it and activated a generation within 66 ms. So the current
transaction coordinator was not busy. `TransactionCoordinatorClient` keeps its cached coordinator after that error, and a deposed one that
cannot finish its last commit would repeat it forever. That cause is inferred, not reproduced. The code is older than e304249.

In seed 4417, output stalled for 1.9 s during a leader kill. The standby led after 0.8 s, without a pause. Four seconds later it added a
worker that had had no tasks since the previous fault.

## The audit at 4f2ae4d

A fourth model that had written none of the engine reviewed the two fixes since da48c21, and the last audit's change to the simulation.

| Change | Verdict |
| --- | --- |
| ae56582 looks up a busy transaction coordinator again | No wrong answer, but incomplete, and without a test; see below |
| 4f2ae4d defers a new dataflow during `CREATE QUERY` | No wrong answer or deadlock: only a dataflow without a generation waits, and a hold skips those. A creation on any table defers it, and the 30 s restart with each query that joins. The test calls `deferNewDataflows` itself, so it covers neither the call in `CatalogEditor` nor the 30 s limit |
| 26de670 extends the simulation | As strict. No check or timeout changed, and `ScenarioTest` has only lower bounds on features, so counting fewer cannot hide a failure. The state limit suspends more queries, but compared rows per seed rose from 453 at 028ce24 to 527. The scenario truncates the catalog itself, so `CatalogCompactor` does not run under random faults |

### The repeated lookup asked the same broker

`ClientSession` does not change brokers after `CONCURRENT_TRANSACTIONS`. If its broker is the deposed coordinator, that one names itself
again. A temporary program reproduced this with three `FakeBroker`s, 60 writers and 5 s of retries:

| Client | Writers that committed |
| --- | --- |
| 4f2ae4d | 37 of 60. The others failed with the error of the 23 s stall |
| 07e4765, which asks another broker | 60 of 60, within 1.4 s |

The mock assumes the inferred behavior of a deposed coordinator, so it does not prove the cause of that stall. No regression test was added.

### Runs

| Seed, run once | Guarantees 1 to 4 | Latency between faults: median, p99, maximum | Stall of a broker cut off from the others |
| --- | --- | --- | --- |
| 120 | Held for 78,201,256 rows | 426, 1,138, 1,606 ms | 5.4 s |
| 12234 | Held for 77,291,057 rows | 395, 1,204, **2,099 ms: failed** | 5.3 s |

The slow row of seed 12234 became final 6.5 s after the cut-off broker was reconnected, and 0.5 s after the test had declared the recovery
complete. A `DROP QUERY` returned 0.5 s later. No node logged anything until the row arrived, so the cause is unknown, and it is not fixed. The 3,147 ms at
028ce24 also followed a broker's reconnection.

Builds shared the machine for about 3.5 minutes of that run, and ended a minute before the miss. They overlapped the restart of all nodes, which stalled output for
68.6 s, against 41.9 s in seed 120. Without a build, a flapping worker stalled output for 7.2 s, a leader cut off from the workers for 8.6 s, and killing both
coordinators stopped SQL for 23.4 s. The worst figures at da48c21 were 3.8, 6.5 and 14.5 s. The machines differed, so this does not show a regression, nor exclude one.

No simulated seeds ran in this audit, because two more engine changes had replaced 4f2ae4d by the end of the runs.

## The audit at f0c6555

Another model that had written none of the engine reviewed the two fixes since 4f2ae4d.

| Change | Verdict |
| --- | --- |
| f0c6555 reports state files and committed output separately | No defect found. Task 0 commits only with both reports from every subtree. They need no checkpoint number, because one checkpoint is open at a time and each task reports once |
| 07e4765 asks another broker for a busy coordinator | No defect found. It repeats the same request within the same timeout. e23ac96 adds its regression test |
| The new pattern of the mutation `checkpoint-waits-for-output` | As strict: it replaces the same future with a completed one |

The simulation detected that mutation, `checkpoint-index`, and a temporary one in which the first task of a row reports committed output without
waiting for the rest of its row. The 1,500 seeds from 8300000 passed, and 594 of them recovered from index files. The real runs have too few tasks for those.

| Seed, run once | Guarantees 1 to 4 | Latency between faults: median, p99, maximum | Stall of a broker cut off from the others |
| --- | --- | --- | --- |
| 31929 | Held for 65,954,106 rows | 259, 1,306, **2,191 ms: failed** | 8.2 s |
| 31930 | Held for 81,203,549 rows | 399, 1,051, 1,399 ms | 7.7 s |

The slow row of seed 31929 became final 36 s after the queries had started, before any fault. In the preceding 10 s, each second's maximum was 1.2 to 1.6 s.
The test declared the start complete 0.7 s before that row, and at the same moment a new plan split eight keys. Rows that became final in the next 2.2 s took
up to 4.3 s, but they overlap the first fault and do not count. A plan change on JVMs that are still compiling is a guess; nothing was profiled, and it is not fixed.

A worker kill followed by a broker kill stalled output for 11.8 and 15.1 s, against at most 8.4 s at da48c21. That difference was not investigated.

## Summary of the runs before release 0.1.0

The command above ran once for each of the seeds 120, 121, 4417 and 9203, at commit `da48c21`. All five guarantees held in each run.

The **128 faults** left no missing, repeated, misordered or differing record among 54,618,359 acknowledged
inputs, 265,560,321 results, 184,481 late, 54,722 rejected and 302,079 error records. They lost none of 7,700
acknowledged statements, and had 271 plan versions with split keys.

At `4f2ae4d`, seeds 120 and 12234 ran once each on another 8-core machine. Guarantees 1 to 4 held through 64 faults, for 32,006,504
acknowledged inputs and 155,492,313 results, and no statement was lost. Latency between faults reached 1,606 ms in seed 120.
**Seed 12234 missed the 2 s target with 2,099 ms**, 6.5 s after a broker was reconnected; the cause is unknown. Many stalls exceeded
the table's, by up to 3.4 s. A restart of all nodes stalled output for 68.6 s while a build shared the machine.

At `f0c6555`, seeds 31929 and 31930 ran once each on 8-core machines. Guarantees 1 to 4 held through 64 faults, for 31,050,034
acknowledged inputs and 147,157,655 results, and no statement was lost. Latency between faults reached 1,399 ms in seed 31930.
**Seed 31929 missed the 2 s target with 2,191 ms**, just after a plan change in its first minute of load. Several stalls exceeded the
table's: most of all a worker kill followed by a broker kill, with 11.8 and 15.1 s, and one restart of all nodes, with 55.0 s.
A broker that was cut off from the others stalled output for 8.2 and 7.7 s.

These runs are too short for a catalog snapshot, and have too few tasks for checkpoint index files. During faults, clients send one statement
at a time. Only the simulation injects random faults into those two mechanisms and into batches of `CREATE QUERY`.

Two single faults stand out:

- **One of the four leader kills missed its target** of no pause. Five seconds after it, the new leader gave tasks to a worker that
  had returned from the previous fault. The other three had stalls of at most 0.5 s. A leader that dies during a statement can
  also stall output, as above.
- **A broker that was cut off from the others stalled output for 23.0 s**, against at most 7.7 s in the other three runs. Kafka
  answered one writer with `CONCURRENT_TRANSACTIONS` until its 20 s of retries ended, and a new generation then started.
  A writer now asks another broker for its transaction coordinator after about 0.6 s of that error. This ends the stall with
  mock brokers, but its cause on real ones is inferred. Two runs at `4f2ae4d`, with only part of that fix, stalled for 5.4 and 5.3 s.

Between faults, while queries, sectors and the hot symbol changed, the four runs had a median latency of 186 to 355 ms,
a p99 of 596 to 936 ms, and a maximum of 878 to 1,311 ms. The test checks latency for about 3 s after each recovery.

## The audit after release 0.1.0

A model that had written none of the engine reviewed the changes since 8f81eaf. It read the
archive, the arrival bounds, replacement, suspension and isolation, the commit repair, the broker's write-ahead log, eviction, masks and estimates,
the shared exchange channels, and most of the new `OVER` and window code. It did not read the record formats, the SQL front end or the rings of `OVER`.

### Promises and their checks

| Promise | Checked under faults by |
| --- | --- |
| Guarantees 1 to 4, and no acknowledged statement is lost | Real processes and the simulation |
| Output resumes without an operator, and takes at most 2 s between faults | Real processes; the simulation checks only the first half |
| A deleted result topic fails one query; a statement delays no recovery; a quota causes no restart loop | Real processes and the simulation |
| Waiting records outlive retention; a replay rejects the same fast clocks; a replaced or resumed query keeps its state; a drop leaves whole windows | The simulation alone |
| State and output can exceed the memory | The simulation and the random queries; on real processes only `SmallHeapTest` |
| A cluster of 0.1.0 continues exactly | `scripts/test-upgrade` and `UpgradeTest`, without faults |
| A commit that Kafka has split is completed; a single broker loses no acknowledged record at a power loss | Not by this audit. The fault test has three brokers, and cannot cut their power |

### Findings

| Finding | State |
| --- | --- |
| **The fault tests had become blind to exceptions in operators.** Such an exception used to restart the dataflow forever. Now it suspends one query, and the reference ends that query at the same time, so the outputs agreed | Both checks now fail on it (7cd6428e), and the mutation `operator-exception` shows that the simulation does. 400 seeds passed, so nothing frequent had been hidden |
| Two mutations no longer matched the sink | Repaired, and both are detected |
| The verifier took a failed query's name from its topic, so with the option `'topic'` it missed an error record that was there | Fixed in 20ca617f, with a test |
| The replay after an upgrade classifies records by the new rules. 8f81eaf rejects the zone `+0000`, so such a record can be both rejected and counted | **Not fixed.** It needs the old decoders in the engine and the reference, selected by offset. `docs/upgrading.md` gives steps that leave nothing to replay; they were not run |
| `TruncationGuard` assumes that each leader epoch was stored before its records were used. 8f81eaf did not do that, so a leader change just before its stop can look like a truncation | Found by reading, not reproduced and **not fixed**. The same steps avoid it |

### Changed tests

| Test | Verdict |
| --- | --- |
| `SimulatedClient.dropQuery` gives a restored version the start points of its dataflow | Stricter than 8f81eaf, which did not verify dropped queries. Those that join a table, or whose topic had a fault, are still omitted |
| `SourceGapTest` continues its feed during `CREATE QUERY` | As strict: the same assertions, and one more |
| `QuotaInjector` allows 80% of the measured rate instead of a guess that was 46% | **Looser**, and changed after a failure. Accepted, because 80% is the reported case and the test still failed until the reader was fixed |
| `KeySampleTest`, `BatchEncoderTest`, `JdbcClientTest` | Stricter |
| `KeySplitChooserTest` expects more split keys on 200 tasks than on 16, instead of over 50; and no split of 2% on 2 tasks, instead of 8% on 4 | Looser. It follows a new cost model, and no result depends on it |
| `BrokerFailureTest` lost the refusal of transaction version 1, and the epoch overflow | That version is now supported. `TransactionSafetyTest` covers the last epochs, and runs by default |
| `Scenario` has three more faults and new statements | A seed draws another run than before. No limit changed |

One case of each of these fixes was run against the jars of 8f81eaf, and failed there. The authors had run those of the other fixes.

| Case | 8f81eaf gives |
| --- | --- |
| `{"p":10.5,"P":3}` | 3 for column `p` |
| Avro milliseconds in a `TIMESTAMP(6)` column with `'timestamp-unit' = 'ms'`; the option `'avro-schema'` | A time in 1970; an unknown option |
| `SET TIME ZONE 'America/New_York'` | Success |
| A new topic on three brokers whose default is one replica | One replica |
| `sendsNoRowToDroppedUser`, unchanged | No error after `DROP USER` |

The lead's later change to `StatusTest`, which accepts an outage of 9 or 10 s, is correct: the age counts from the last lease renewal.

### Runs at a63d8e68

One 32-core machine ran four sets of 8 cores for 13 minutes, which took 7.2 core-hours. [The earlier measurements](earlier-measurements.md#stall-per-fault) have the figures.

| Run | Outcome |
| --- | --- |
| Real processes, seeds 51801 to 51803: each of the 34 faults other than quotas | All guarantees held, for 70,885,454 rows |
| Seed 51805, seven faults on Kafka 3.9.1 | All guarantees held |
| Seed 51804, the three quotas | **Failed** at the fetch quota, so it did not reach the request quota |
| Seed 51806, write and request quotas | All guarantees held. The request quota had failed on a loaded machine |
| `scripts/test-upgrade` with `standard.sql` | 805,148 rows continued with 1,397,117, all equal to the reference |
| Simulation: 2,000 seeds each from 9100000 and 9300000, 1,000 from 9200000 and 3,000 from 9400000 | **10 failed** |
| Random queries: 650 seeds of 400 rows, 150 of them also against DuckDB; 120 of 5,000 rows; 7 of 30,000 | No differing row, but **11 failed** |

The faults of the first three runs, in order:

```
51801  terminate-broker,isolate-leader,fill-broker-disk,erase-worker,isolate-broker,kill-coordinators,kill-cluster,
       cut-leader-from-workers,pause-broker,pause-worker,replace-worker,cut-broker-from-brokers
51802  terminate-leader,pause-leader,kill-worker-then-broker,idle-partition,cut-worker-from-worker,slow-worker,
       cut-broker-then-kill-worker,pause-worker-then-drop-query,isolate-worker,erase-broker,delete-result-topic,
       kill-worker-then-worker,kill-worker
51803  kill-leader,kill-worker-then-leader,kill-broker,one-way-worker-to-worker,flapping-worker,cut-worker-from-brokers,
       terminate-worker,add-partitions,one-way-worker-to-coordinators
```

### Failures

The review had read the code of all three faults of the engine, and missed them. The rarest appeared in one seed of 4,000, and CI runs 150.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 9300695, 9402034 | **Wrong answer.** A query failed with output up to the middle of a timestamp. The dataflow that resumed it ended a step there, and another query's `RANGE` frame lacked its later peers. A directed test got 1,948 instead of 30,020 | No query joins or merges with such a dataflow below that timestamp. Rounding the position instead would repeat or lose rows of the resumed query |
| 9300713, 9301134 | **Endless restarts.** A query was suspended, resumed in its operators and suspended again. The collector deleted the state topic of the first suspension just after the second had created it | The collector waits until a checkpoint has passed that version. Its test is a seed, which a later change can make miss the race |
| Random queries 910092, 910122, 920472, 920494 | **A valid query failed** when a key was split and its window was derived from the panes of a finer one. The sliced half of the pane read source columns | Such a pane no longer returns split keys, so its merge gets an exchange |
| 9300049 | The verifier assumed that an equal plan repeats a failed query's rows, also after `'state' = 'empty'` | It also compares the start of their history |
| 9100129, 9301183, 9402123 | The scenario deleted the backlog of a query that was still catching up, from a topic without a retention. The query failed with the documented error | Seeds with a long stall declare the 40 s that they apply. The others still do not, so they test the archive's other two rules alone |
| 9300204, 9301978 | A mark removed the arrival bounds of expired records, which only the scenario's reference can still read | The scenario restores those bounds |
| Seven random queries | The generator wrote a negative literal start of `SUBSTRING`, which is now refused | It wraps the start in `COALESCE` |

The auditing model wrote these fixes. All 21 seeds pass with them. The runs on real processes were not repeated afterwards.

Of 3,000 further seeds from 9500000 at f3cdb23e, **seed 9500282 fails**, with a missing rejected record. The scenario restores a query that was dropped before
its first step, so the verifier expects side outputs from that query's first offset, although its dataflow was removed early. With the stored
catalog there is no difference. The scenario is not corrected yet.

**The fetch quota is not fixed.** After 3.5 minutes, the output had not passed the first 35 s of the quota, although one partition had been read for at least 75 s.
A catch-up dataflow shared the quota, and each broker has a third of it while one partition has half of the trades. The first guess was the archive, which
copies every partition once output stalls. A build that did not copy while readers advanced through a backlog failed seed 51804 in the same way, and its
simulated test still found an archive. So that trial neither confirms nor excludes the guess, and it was discarded. The next step is to measure the bytes of each reader.

A deleted result topic stalled all other queries for 7.3 and 7.8 s, of which 5 s pass until the client believes the deletion.

### After the last fixes

One real-process run at ff3458e2 (seed 87867, `standard.sql` at 5,000 trades/s, seven kills and pauses) kept guarantees 1 to 4 for 4,368,125
rows. Its latency between faults was at most 771 ms. A model that did not write the scenario change 4322b824 accepted it: Kafka removes no
record from a topic without a retention. It leaves deletion by size during a backlog untested.

## The audit of standbys and several streams

A model that had written none of the engine reviewed the changes to tests and to the verifier since d0b22b05, and ran the fault tests at 2a2761b5.
It did not review the engine's code.

### Promises and their checks

| Promise | Checked under faults by |
| --- | --- |
| Guarantees 1 to 5 and acknowledged statements, with one copy and with a standby | Real processes; the simulation checks all but latency |
| A takeover needs no restore, also with a lagging standby; both copies may fail; SIGTERM moves tasks by a takeover | Real processes and the simulation |
| A standby writes nothing; a zombie or a statement during a takeover changes no row | The simulation directly; real processes only through equality |
| A join or union waits for its lowest watermark; a silent stream holds no other query; each side output has one writer | Real processes for `ASOF` and `UNION ALL`; the simulation also for interval joins |
| A view, a function or a query that reads a query equals its SQL written out | The simulation alone |
| State and output can exceed the memory; an exhausted heap fails one query | The simulation, and `SmallHeapTest`, which this audit did not run |
| `'auto'` for `'parallelism'` and `'replicas'`, and query groups | The simulation alone. **The fault test sets both options, so it does not run the defaults** |
| `APPLY` changes nothing on a second run or a failed dry run, and the next run completes an interrupted one | Nothing; only directed tests |
| Time ranges, `EXPLAIN RESULT` and `COMPARE QUERY` compute what a standing query does | Nothing; only directed tests |
| A cluster of 0.1.0 continues exactly | `scripts/test-upgrade`, without faults |

### Changed checks

| Change | Verdict |
| --- | --- |
| `SideOutputComparison` requires a record only if a query has passed it | Right for the offsets between two queries, which the promise excludes. But **weaker without need**: it trusted the engine's start points for a query from the beginning, and required nothing if only a join still ran. Both restored in 0bc26f4f, the first with a test |
| `MergedScan` makes the side outputs of a stream that is ahead optional | As strict. One stream is unchanged, and an optional record may not differ or repeat |
| `QueryComparison` and `FailureIntervals` accept a failed query's partial rows | Stricter: such a query had been omitted silently |
| A directed test replaces seed 9301134 | As strict. It fails without the fix of dbc2bb1d |
| Odd seeds drew at most 4 general faults instead of 11 | **Weaker without need**, and restored. All 190 seeds of `ScenarioTest` pass with 11 |
| The scenario declares its retention after slow markers too, and omits a dropped query whose input a later partition extends | Looser, and needed: the first failure is documented, and the reference cannot express the second |
| `TableOptionsTest` waits 5 s instead of 3 | Follows the design: a standby keeps up for 2 s first |
| `OversizedInputTest` counts the threads of all copies | As strict per thread. The sum that it bounds includes standbys |
| `SmallHeapTest` gives 289 queries 480 MiB instead of 160 | **Weaker**, and kept: buffers are outside the account, as `docs/memory.md` says. The other cases are as strict or stricter |
| `GenerationManagerTest` expects 0 s twice instead of 1 s | Stricter: the 1 s was the test's own wait |
| `StorageFaultTest` waits for a commit instead of 200 ms | As strict. It asserts what it had assumed |
| Workers of the fault test lost `ExitOnOutOfMemoryError` | Looser, but these are the shipped options |
| `ClusterObserver` and `ResultTimeline` know standbys and several streams | As strict. The second feed's acknowledgements are not checked |
| `BenchCommandTest` preloads its new quotes case instead of pausing a stream | Looser than its first version, and no longer dependent on speed. The fault test pauses a stream |

The mutation `final-states-at-cut` no longer matched. Its pattern is repaired, but no mutation was run in the simulation.

### Runs at 2a2761b5

One 32-core machine ran four sets of 8 cores, for 14 core-hours. Eight runs with 75 faults and 386,309,001 rows kept guarantees 1 to 4.
[The earlier measurements](earlier-measurements.md#results-on-one-machine) have their figures. The upgrade from 8f81eaf continued 805,148 rows with 1,397,117, and the demo verified 3,751,942.

| Failure | Diagnosis | State |
| --- | --- | --- |
| Seed 51804 timed out under the fetch quota | The quota is 80% of one read. Four dataflows read the trades: the main one, the join, a query created under the quota, and a side-output pass that the lag caused | **Not fixed** or repeated. The request quota then ran without it |
| Seed 62206 ended with an exception in the audit | `ResultTimeline` looked up a dropped table | Fixed in 30528797, which the auditing model wrote and nobody reviewed. Seed 62203 received that class while it ran |
| Up to 3,331 ms after a restart of all nodes, up to 3,487 ms after the first start, and 2,143 ms at two `CREATE QUERY` | Presumably cold processes. The machine was 91% busy in its second minute | **Not fixed** |
| 2,075 to 2,773 ms for the join in the feed's last second, in five runs. It is the only miss of three | Inferred: the audit rounds watermarks to 1 ms, so it takes a row for final that waits for the closing `ADVANCE WATERMARK` | Unconfirmed, so they count as misses |

The faults of seed 62206 ran again in two halves, on cores that other audits shared. The first missed the 2 s several times. The audit's own limit of ten minutes ended the second half's
comparison. So these have **no compared output with a standby**: `one-way-worker-to-coordinators`, `erase-broker`, `terminate-leader`,
`kill-worker-then-worker`, `cut-broker-from-brokers` and `flapping-worker`.

A killed worker without a standby stalled output for 2.8 s, against 1.0 s at a63d8e68, and a restart of all nodes for 64.9 s, against 39.8 s. The test
now has a second dataflow, and the machine differed, so this neither shows nor excludes a regression.

The highest fully recorded rate was 200,000 trades/s plus 50,000 on the second stream; no higher one was tried. At 2,000,000 events/s, `bullpen bench` ran with a standby,
and each worker in its own network namespace. A sample of 15,453,814 rows equaled the reference. The highest latency was 5.4 s at the start, 1.7 s after a pause,
1.8 s after an isolation, **2.5 s while the next standby started, and 3.8 s after a kill**. Two audits shared the machine, and the generator was up to 1.3 s late.
A first attempt was stopped after 19 s of feed, at a latency of 12 s, because two other clusters were still running.

## After replicas and moving shards

A model that had written none of the engine ran twelve loads at ba5ccc02, under faults of workers, leaders, brokers and links, with up to 50,000 events/s. Six had table options that force several tasks.
Together they had 122 added replicas, 34 promotions and 45 generations that kept shards. No row was wrong, lost, repeated or out of order. Changing results, isolation and higher rates were not covered.

Status statements failed while a dataflow had no task, which d03a7eb5 corrects, and output once stalled for 19 s (N238).

With one of four workers at a tenth of its speed for 30 s, at 1M events/s on 32 idle vCPUs, the delay peaked at 1.17, 1.84 and 1.96 s. Alternating runs of 8bc207d1, with a standby, peaked at 1.78, 1.72 and 1.44 s.
So replicas show no gain in this case. That output was not verified.
