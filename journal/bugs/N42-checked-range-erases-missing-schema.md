# N42: A replay accepts records that were rejected for a missing schema

- State: fixed
- Test: `SchemaHistoryTest.keepsADecisionForTheRecordsBelowALaterCheckedRange`
- Found by: the independent test of the fixes of values

The fix of F54 caused this, and was never released. `SchemaHistory.plus` dropped an entry once anything later covered its last offset. An entry covers all lower offsets, but the new
ranges do not, so registering that schema later made replays accept rejected records. Only a later entry for the same ID now replaces one.
