# C1: Selected text freezes a page of the console

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

With a word selected, the overview still said "All queries are running" 13 s into a stall. The list of queries and live tables froze too.
`updateChildren` replaced all nodes, and skipped the update to protect a selection or a click.

It now always updates, and replaces only the nodes that differ. Every page uses it. The cost: a selection in text that changes is lost,
so to copy from a live table, scroll up or stop it. Also, a tab that becomes visible refreshes at once, and a request of the previous page
no longer clears the next page's failure.

The bug has no script. Its cases in `fidelity.js`: "banner is updated while its text is selected".

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
