# C3: A script that is cut short looks complete

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

After Stop, a lost connection or leaving the page, the log listed 6 of the 9 statements that ran, and a stopped `SELECT` looked complete.
The editor ignored aborts, and took any end of the response for the end of the script.

The server now sends the number of statements first. The editor reports how many were confirmed and that later ones may have run, also when a
new run replaces the script. The note is kept in session storage while the script runs, so the next page or a reload shows it; a closed tab shows nothing.
A result without its command tag is marked as running or incomplete.

The bug has no script. Its cases in `fidelity.js`: the two that end in "reported as cut short", and "abandoned script is reported on the next page". They stub the response, so that the cut is at a known statement.

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
