# C2: The editor runs statements outside the selection

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

With the first of two statements selected, Ctrl+Enter also ran the second, a `DROP`. The editor always sent its whole text.

It now sends the selection, and the button reads "Run selection". An error used to select its character, which would have become the next script;
it now moves the caret. It leaves a user's selection alone, because the next run would otherwise include the statements around it.

The bug has no script. Its cases in `fidelity.js`: "editor runs only the selection".

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
