# N27: A reference change moves earlier ones back to the position of a replay

- State: fixed
- Test: `ReferenceChangeTest.keepsTheTimesOfChangesThatAReplayHasYetToReach`
- Found by: the independent test of the lifecycle fixes

The first fix of [F21](F21-reference-update-deferred.md) caused this, and was never released. After the live query was dropped, an unrelated `INSERT`
during a replay gave 3,597 of 4,497 rows the newest revision. The cut of the remaining readers cannot tell a deferred change from one that a slow reader has yet to reach.

A change is now never moved below the newest event time of the readers' streams. Comparing with the wall clock would need no scan, but fails for a feed of past times.

That fix had changed `ReferenceStatementsTest.changeTimeDependsOnTheReaders`, which guarded against this. Its assertions are restored. Its stream now has a
record after the cut that the test claims.

The test failed before the change, and the reproduction passes on real processes after it.
