# C9: Small errors of the console

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

| Symptom | Cause | Fix |
| --- | --- | --- |
| No line and column for a reused or unknown name | Catalog errors have no position | An error without one gets the start of its statement |
| Stale panel of tables | It was loaded only after the page's own statements | It is polled |
| A link destroys the draft | One stored draft | Replaced drafts are kept, and a button restores them |
| A hidden legend entry blanks the next chart | The chart kept its state | A new result or display gets a new chart |
| `#sql/SELECT 5 % 2` throws, and `/` cuts the text | Strict decoding, and a split at each `/` | Lenient decoding of the whole argument |

The bug has no script. Its cases in `fidelity.js`: "reused or unknown name has a line and column", "panel follows changes of other clients", "link keeps its text and the previous draft" and "hidden series is shown in the next result".

- A line break in a literal split a line of `EXPLAIN`, and so broke the diagram. The plan now shows it as `\n` or `\r` (`ExplainTest.keepsLiteralWithLineBreakOnLineOfItsOperator`).
- Rates were integers, and lag summed only the tasks that reported. Rates now keep their fraction, and lag is unknown while a report is missing
  (`RateHistoryTest`, whose existing expected rates became doubles). A standby records no samples, which would have been zeros after a takeover.

The SQL page now polls, so a slow answer can turn it gray for a moment. The last check of each browser test therefore waits for an empty failure banner.

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
