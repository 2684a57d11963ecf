# K10: Simulation seed 9500282 lacks a rejected record

- State: cannot happen
- Test: `SideOutputOwnershipTest.commitsEachRecordOnceAcrossCatchUpsMergesAndDrops`
- Found by: the project's own record

The seed still fails at f3cdb23e, without the rejected record at offset 11. The only version that starts below offset 33 is an abandoned rebuild of a dropped
query. It never had any output, and its end was not yet recorded. The scenario put it back into the catalog, so the verifier took it for a running query. No result omits that record.

Commit 2784a320 has since corrected the scenario. With only that filter added to f3cdb23e, the seed passes. It also passes at 9980c942.
The named test checks side outputs without restored catalog entries, and fails without the fix of F3.
