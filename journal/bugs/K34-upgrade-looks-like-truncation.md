# K34: A leader change before an upgrade from 0.1.0 looks like a truncation

- State: cannot happen
- Test: `TruncationGuardTest.acceptsAnEpochThatTheFirstReleaseUsedWithoutStoringIt`
- Found by: reading the code

Release 0.1.0 used the records of a leader epoch before it stored that epoch. Since dddd1cef, `TruncationGuard` exempts the records below the upgrade's end offsets, so the note in
`promise-audit.md` is outdated. The new test fails without that exemption.
