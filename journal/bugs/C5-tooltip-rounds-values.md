# C5: Tooltips round values and read names as markup

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

9007199254740993 was shown as ...992, microseconds were lost, and `{a|b} {c}` was parsed. The chart library formatted its own doubles as rich text.

Every data item now carries its text, and all tooltips are built from text nodes. The existing case "subscription is drawn as candlesticks"
waited for the library's label `highest`, and now waits for `high_price=` and a digit.

The bug has no script. Its cases in `fidelity.js`: "tooltip has the text of the row".

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
