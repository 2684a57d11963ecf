# K45: Several tests accept more than they once did

- State: partly fixed
- Test: `GrowthTest`, `TableOptionsTest`, `StatusTest`, `KeySplitChooserTest`, `QueryIsolationTest`, `BenchCommandTest`, `DocumentedExamplesTest`; expected failure in `QuotaTest`
- Found by: a reading of the history

| Test | Old assertion on today's engine | Now |
| --- | --- | --- |
| `BenchCommandTest` | Passes, because a run no longer waits for the queries of another | Restored, with the paced feed, the pause and the latency |
| `StatusTest` | Depends on the phase of the last answer | Exactly 9 s again. The outage begins at a fixed phase |
| `QueryIsolationTest` | Depends on how far the checkpoint was | Exactly offset 500 again, after a checkpoint there |
| `GrowthTest`, messages | Passes: 337 per worker against 391, and 584 against 646 for the busiest | Restored |
| `GrowthTest`, 5 links per worker | Fails with 28.35. Each worker exchanges bundles with all its neighbors in the grid, as documented | The neighbors plus 2, for both sizes |
| `KeySplitChooserTest`, over 50 keys | Passes with 128 | Restored |
| `KeySplitChooserTest`, 8% on 4 tasks ends a split | Fails. A split begins at a gain of 10% and ends at none, by design | Asserts both sides of that hysteresis, and the end at 2% |
| `TableOptionsTest`, 3 s | Fails. The new tasks exist after 1.1 s, but first keep up for 2 s as a standby | The tasks and the checkpoint within 3 s, and the takeover within 4 s instead of 5 |
| `MergeDeferralTest` | The documented limit became 3 minutes | Unchanged. It still bounds the limit from both sides, within 10 s |
| `DocumentedExamplesTest` | Fails. Since F33, a preview with a filter on the time of day is refused, with an upgrade step | Runs each example as written again. That example now computes a column, and its old form has a test of its own |

**Open:** `QuotaInjector` allows 80% of the measured rate, where its first guess came to 46%. With 46%, seed 51804's output did not reach the time of the check
within three minutes. Two groups of queries and five readers of the catalog share that quota, which leaves each group less than a quarter of the feed's pace.

An independent reading found the seven changed unit and cluster tests at least as strict as before the change. The links, the takeover time and the end of a split remain looser than at first.

The fault `low-fetch-quota` applies 46% for two minutes and requires a commit every 10 s. It fails, without a restart or wrong output:

| Seed | Trades/s | Quota per broker | Longest stall | With responses limited to 0.25 s of the reader's recent rate |
| --- | ---: | ---: | ---: | ---: |
| 8101, `basic.sql` | 20,000 | 103 kB/s | 28.6 s | 37.5 s |
| 8100, `standard.sql` | 2,000 | 14 kB/s | 43.2 s | 46.2 s |

That limit was dropped. A third run with it, of seed 8101 on a loaded machine, stalled for only 7.8 s; it exempted the archive from the limit, had `--ignore-latency`, and was stopped during its audit.
**The cause of these stalls is not established.** The expected failure `QuotaTest.advancesEveryPartitionWithinTenSecondsUnderAFetchQuota`
shows one way to stall: a broker fills a response from its first partition, while the others hold the watermark.
Two suspects are unmeasured: readers of small batches may starve those of large ones, and the queries that the test creates meanwhile add dataflows that share the quota.
The next step is the broker's request log (`-Dorg.slf4j.simpleLogger.log.kafka.request.logger=debug`), which has the offsets, size and delay of each fetch.
