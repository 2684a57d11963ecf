# N67: JDBC outside UTC shifts timestamps with nanoseconds

- State: fixed
- Test: `PreparedStatementTest.exchangesInstantsWithAClientThatNamesItsTimeZone`
- Found by: the independent test of the fixes of clients

The fix of K16 changed the wire type, but timestamps with over six digits are sent as `text`. That text now ends in `+00` for the same clients.
