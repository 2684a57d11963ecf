# N61: After ADD COLUMN, a replacement of sessions over a join is refused

- State: fixed
- Test: `QuerySuccessionTest.acceptsUnchangedSessionsOverAJoinAfterAnAddedColumn`
- Found by: the independent test of the core

The check of N30 compared predicates with generated column names, which an added column renumbers. It was never released. The comparison of
[N50](N50-session-input-replacement-loses-rows.md) contains no such names.

**Script.** It passes after the fix.
