# N23: Arrival bounds reject records from before an upgrade from 0.1.0

- State: fixed
- Test: `FastClockTest.boundsNoRecordThatPrecedesTheUpgradeFromTheFirstRelease`
- Found by: the independent test of the operator's tools

A fast producer's 500 unread records were rejected after the upgrade, although records below the upgrade's end offsets keep the rules of 0.1.0, which had no arrival bounds.

`ReadFrontier` now includes those offsets, so neither a reader nor a first query requests a bound for them. Bounds that 0.2.0 has recorded still apply, so no replay changes. The script was not run again.
