# N72: A worker that reaches no other gets all others excluded

- State: fixed
- Test: `AvailabilityTest.excludesOnlyTheWorkerThatReachesNoOther`
- Found by: the independent test of the fixes of availability

Both ends of a broken link report it, and the tie went to the lower ID. Since the fix of K25 that exclusion lasts, so the faulty worker used up one healthy partner after another.

A worker's earlier broken links now break the tie. When it is excluded, it takes over the exclusions that it had caused.
