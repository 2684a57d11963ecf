# F43: An HTTPS login with the old password outlives ALTER USER

- State: fixed
- Test: `ConsoleServerTest.refusesScriptIfPasswordChangesDuringLogin`
- Found by: the independent test of security

A `POST /api/sql` whose password was being checked while `ALTER USER` committed kept its subscription for ever.

`RequestGuard` checked the password against one version of the catalog, and the session then adopted the verifier of a later one.

The guard now reads the verifier before the check. It compares it again after the check and the throttle's delay, which covers the
`GET` requests too, and `SqlEndpoint` compares it once more after the session is open. No verifier text ever recurs, so equal
texts mean that there was no change in between. The SQL port opens its session before it authenticates, and was not affected.

The script passes: no session survived in 5 rounds.
