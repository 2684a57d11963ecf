# F42: A join with a larger table hides the share of late and rejected records

- State: fixed
- Test: `ConsoleServerTest.exportsTheRecordCountsOfEachJoinedTableSinceTheRecovery`
- Found by: the independent test of the operator's tools

A task had one counter for all its streams, so the rules divided the late trades by trades plus quotes.

The three counters keep their names, and have one series per table, from the partitions' totals. Installed rules therefore need no change. The totals at
the recovery's checkpoint are subtracted: Prometheus would take the fall to them for a reset, and count the whole history again.

`fetch_wait_seconds` still has the label of all tables. That hides no alert, but `BullpenSourceUnreachable` of a join does not suppress `BullpenWatermarkOld`.

The script that showed the bug passes after the fix.
