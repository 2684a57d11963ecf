# N117: Cursors retain system results and reference rows outside the read budget

- State: fixed
- Test: `ReadMemoryTest.limitsOpenCursorsOfSystemTables`, `reservesTheTextOfEachReferenceVersionOnce`, `reservesTheReferenceRowsThatAReaderJoins`
- Found by: reading the code

A cursor reserved nothing for a result of system tables, for the text of a reference table that a reload had since removed from the catalog, or for its own copy of a joined reference table.

All three now count. The cursors of one version share one reservation for its text. A system result below 64 KiB still needs none, so that drivers can connect while the budget is used up.
Cursors with 10 MB of text each ended a coordinator with 400 MiB. The eleventh is now refused with `54000`.

The cost is that a preview which joins a table near the limit of N115 is refused on a coordinator with less than about 500 MiB. `EXPLAIN RESULT` and `COMPARE QUERY` keep their fixed reservation.
