# N57a: Sorting a small reference table fails beside open cursors

- State: fixed
- Test: `ReadMemoryTest.sortsASmallReferenceTableWhileOtherReadersHoldTheBudget`, `ReadMemoryTest.reservesAMebibyteForAReferenceCursorThatRetainsLess`
- Found by: the independent test of readers

N57's fix gave a reader of a reference table the fixed reservations of a topic reader, 32 MiB with a sort. Beside two range cursors on a coordinator with 400 MB, sorting 24 rows failed with `54000`.

Its keys, sorted rows and last batch are all measured, so it now reserves only those, rounded up to a mebibyte beyond the first 64 KiB. Rounding down would leave almost 1 MiB of each cursor uncounted.
No script shows the bug.
