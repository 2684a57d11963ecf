# N52: A reference change moves earlier ones back to the time of a delayed feed

- State: fixed
- Test: `ReferenceChangeTest.keepsTheTimesOfChangesThatADelayedFeedHasYetToReach`
- Found by: the independent test of the core

After the live reader was dropped, an unrelated `INSERT` moved an `UPDATE` back by the 15 minutes that the remaining feed was delayed. N27's rule took every change beyond
the remaining readers' records for a deferred one.

A change that the clock has reached now never moves. Only one in the future of both the clock and those records does, as in F21.

**Cost.** Changes keep their order, so a delayed feed sees a new one only when it reaches the time of the previous one.

**Script.** It passes after the fix.
