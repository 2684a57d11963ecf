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

A log of every fetch response shows the causes. It is from seed 8100 on a loaded machine, with heaps of 320 MB, `--ignore-latency` and a quota of 11.5 kB/s per broker:

- A broker admits a budget of bytes per 11 s, and reports nothing before it is spent. The readers spent the first one within about 2 s, and then got almost no record from any broker for 8 to 10 s. That alone nearly reaches the test's limit.
  Whenever the oldest second leaves the window, they spend it at once, so the bursts repeat.
- The readers race for each burst: two or three per worker for `trades`, one for the second stream, and the catalog's. The leader's reads of the position topic took a fifth of one broker's bytes. A fetch waits for all its brokers, whose bursts have different phases.
- A broker fills a small response from its first partition, while the others hold the watermark (expected failure `QuotaTest.advancesEveryPartitionWithinTenSecondsUnderAFetchQuota`).

Single partitions got no record for up to 67 s. The archive fetched next to nothing during the quota.

A second attempt divided the response limit among the partitions, raised it by an eighth per answer instead of doubling it, and paused for 250 ms before every fetch, all only for 30 s after a refusal.
With 9.9 kB/s, partitions of the two shared dataflows still got no record for up to 26 s, so the run was stopped after 100 s of the quota, and the change was dropped. Neither run reached its audit.
A fix would have to pace the readers of all nodes together, and even that cannot shorten the first stall.
