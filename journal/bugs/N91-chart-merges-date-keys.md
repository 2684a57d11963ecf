# N91: Charts take a `DATE` for the time axis, and cannot use it as a key

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`, case "a date is a key unless it is the only time"
- Found by: the independent test of clients

The console's API called a `DATE` column `TIMESTAMP`. It is now `DATE`, which a chart takes for a key, unless the result has no `TIMESTAMP`.
