# C4: A result omits its first rows, and charts omit rows silently

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

`ORDER BY volume DESC LIMIT 1000` showed rows 501 to 1,000, because every result was treated as a subscription, whose newest rows matter.

Other results now keep their first 10,000 rows, and the table shows 1,000. A note names each omission: rows, candles, keys, and rows without a time or a finite value.

The bug has no script. Its cases in `fidelity.js`: "result starts with its first row and names omissions".

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
