# F44: A queued statement runs after its user was dropped or demoted

- State: fixed
- Test: `QueuedAuthorizationTest`
- Found by: the independent test of security

A `CREATE QUERY` that waited behind `DROP USER` created a query without an owner, which a later user of that name inherited.

The session checked the user before the statement queue, and only some statements checked again inside it.

`CatalogEditor` now checks the user for every statement when it starts, and the role for every change of a table. A transaction also
requires that the users are those against which the statement was checked, so the fix does not depend on the queue being serial.
The `PURGE` of a `DROP` is a second statement, up to 30 s later. It had no check at all, and now needs the query's owner or an administrator.
`APPLY` passes each change through the same queue. There is no measurable cost.

The script passes: nothing was created in 3 rounds.
