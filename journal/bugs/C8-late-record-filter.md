# C8: The filter and order of late records are wrong

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

`partition=1` matched 10 and 11, and `rejected` matched nothing, because the filter searched for substrings in a text that had only the specific reason.
`name=value` now matches a whole value or its first word, and `late` and `rejected` choose the side output. The page says that it has only the last 200 offsets.

The bug has no script. Its cases in `fidelity.js`: "filter matches whole values and kinds of records".

The records were listed topic by topic. They are now sorted by the time at which they were written, which has a column
("newest record of all side outputs comes first" in `running.js`).

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
