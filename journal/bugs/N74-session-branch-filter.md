# N74: A replacement that filters one of two SESSION branches omits or repeats a session

- State: fixed
- Test: `DefinitionStatementsTest.comparesTheSessionsOfEachBranchInAReplacement`
- Found by: the independent test of the fixes of statements

50 rows were in no session, or in two. N50's check compared the sets of the sessions' inputs. Two equal inputs were one element, so a changed branch counted as an added one, and swapped filters as no change.

The check now compares the gap, the rows and the keys of each branch in order, like the check of join delays. Adding or removing a branch still works.

Cost: reordering branches with different sessions needs `'state' = 'empty'`.

The script passes after the fix.
