# N56: A starting coordinator answers 401 to valid passwords

- State: fixed
- Test: `ConsoleServerTest.judgesNoPasswordOfTheCatalogBeforeItIsLoaded`
- Found by: an independent test of the clients

Each restart ended the console's subscriptions, because `RequestGuard` looked users up in an empty or partly read catalog. The latter also accepted a replaced password for `/metrics`.

The guard now answers 503, and counts no failed login, until the catalog has been read to its end once. The built-in administrator is not in the catalog, and can still read `/metrics` without Kafka.

The 503 of a standby could name that standby as the leader: the catalog names a coordinator before its term begins and after it ends. `findVerifiedLeader` now excludes
the node itself, and the console uses it as the SQL port does (`ForeignClusterTest.neverNamesItselfAsTheLeaderOfAStandby`).

The script that showed the bug passes after the fix.
