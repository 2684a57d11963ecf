# C6: Charts use the wrong column and merge keys

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

`open_interest` became the open, because the first name with the word won. Only text columns were keys, and joining them made NULL and `''` equal.

Candles now prefer four names that differ only in the word, refuse other ambiguous names, and name their columns. Keys are quoted where they could be confused.
A result does not say which numbers are keys, so check boxes show the default (see [the rule](../console-and-audit.md#live-results)) and change it. A note counts rows that repeat a time within
a series, which is how a missing key shows.

The bug has no script. Its cases in `fidelity.js`: "candles use columns with matching names" and "distinct keys have distinct series".

A failed attempt took every integer before the time column for a key, which split a result whose time column is last.

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
