# K38: Results take over 2 s in healthy operation

- State: partly fixed
- Test: `LatencyEstimateTest.warmsUpFromItsFirstRecordsUntilItSettles`, `isUnsettledForTwoSecondsAfterACut`; expected failure `BenchCommandTest.commitsWithinTwoSecondsFromTheFirstRecord`
- Found by: the project's own record

**Cold start: open.** These runs had `standard.sql` at 200,000 trades/s on a new default cluster with 8 cores.

| clients | first key split | highest latency of each run, s | seconds above 2 s |
| --- | --- | --- | --- |
| on the same cores | at once | 6.8, 6.7, 3.5, 4.7 | 4 to 9 |
| on other cores | at once | 2.4, 2.2 | 1 to 2 |
| on other cores | after latency has settled | 2.1, 2.8, 3.0 | 1 to 3 |

The first split cost about a second at the worst moment, so it now waits, unless the target is already missed. That **did not lower the peak**. The JIT compilers of all
processes take 3.4 cores in the first 6 s, and every part is slow: the first graph takes 0.3 s, and a commit 0.2 to 0.8 s. The warm-up covers neither the broker, the Kafka client
nor decoding. One through a scratch topic has not been tried.

**Statements.** Once warm, the last of those runs stayed below 1.2 s while two queries were created, one merged and one dropped. Its first split took 1.8 s.

**A merge during a plan change** gave 2,047 ms in a fault run. They are now at least 2 s apart.

**The feed's last second** was an error of the audit. It rounded event times to milliseconds, so a row just above the last watermark counted as final,
although only the closing `ADVANCE WATERMARK` made it so. The audit now compares that watermark exactly, which also makes its check for early results stricter.

**Runs at 26387354.** With 16 cores for the cluster and 16 for the clients, three cold starts at 200,000 trades/s peaked at 1,632, 1,672 and 1,976 ms, with queries created and dropped.
Fault seeds 7100 to 7102, with 13 faults each at 20,000 trades/s, had 1,027, 1,978 and **6,383 ms** between faults; see [N80](N80-slow-fencing-in-planned-takeover.md). Seed 51804 passed with 910 ms.

**Runs at 8b191604.** Seeds 8301 and 8302, with `--automatic --interval-join` at 500 trades/s, had right output, but **2,643 and 2,103 ms** between faults. Other runs occupied every core of that machine.

**Runs at 660fcc76 and f34c1463.** Seeds 8400 to 8402 ran side by side on 8 cores each, beside a soak. Their output was right, with at most **2,089, 2,735** and 1,530 ms between faults.
With 16 cores for the cluster and 8 for the clients, three cold starts at 200,000 trades/s peaked at 1,317, 1,150 and 1,364 ms, with queries created and dropped.
