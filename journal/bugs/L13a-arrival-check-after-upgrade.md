# L13a: ArrivalCheck ignores the end offsets of an upgrade

- State: fixed
- Test: `FastClockTest.boundsNoRecordThatPrecedesTheUpgradeFromTheFirstRelease`
- Found by: reading the code

This is [N23](N23-upgrade-rejects-old-future-records.md), and needed no further change. `ArrivalCheck` rejects only within a recorded bound, and asks for none below `ReadFrontier`, which includes
the upgrade's end offsets. The bounds of [K20](K20-future-record-read-late.md) also begin at that frontier.
