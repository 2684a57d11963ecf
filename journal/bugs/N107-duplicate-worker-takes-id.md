# N107: After a change of leader, a duplicate worker takes the ID of the healthy one

- State: fixed
- Test: `ForeignClusterTest.keepsTheIdOfAWorkerWhoseDuplicateReachesANewLeaderFirst`
- Found by: reading the code

A new leader gave an ID to the first process that it heard. If that was a duplicate, the dataflows restarted, and the healthy worker was told to exit.

For the first 2 s of a term, which is the timeout of a heartbeat, an ID is now reserved for the address that has its tasks in the catalog.
The cost: a worker that restarts at another address during a change of leader joins up to 2 s later.
