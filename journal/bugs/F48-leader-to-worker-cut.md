# F48: Statements hang if the leader cannot connect to a worker whose heartbeats arrive

- State: fixed
- Test: `AvailabilityTest.recordsStatementsWhileTheLeaderCannotConnectToWorkers`
- Found by: the independent test of histories

Each direction has its own connection. With only the leader's cut, the worker stayed `active`, no hold reached it, and statements and idle
advances waited until they timed out.

The leader now probes each worker once a second, and one that answers none for three failure timeouts, normally 6 s, is `failed` until it
answers. If that is every worker, the leader gives up its lease.

Counting unanswered holds was the first idea. But a long step also delays a hold, and nothing would show when the link works again. The
transport's thread answers a probe, whatever the tasks do.

The tests failed before the change, and the reproduction passes on real processes after it.
