# F47: A new leader that reaches no worker keeps its lease

- State: fixed
- Test: `AvailabilityTest.replacesLeaderThatHasNeverHeardFromAWorker`
- Found by: the independent test of histories

A leader lets its lease expire when all of its workers have fallen silent. Each term begins with an empty membership, so one that was cut
off from its start never had workers to lose, and output ended beside a healthy standby.

A leader whose catalog has a dataflow now also stops renewing if no worker has reported within 4 s. It leads on unless a standby takes over.

**Cost.** While no worker runs at all, two coordinators take turns, and each change closes the SQL sessions. The timeout therefore doubles with
each such term, up to 64 s; `changesLeadersEverLessOftenWhileNoWorkerRuns` checks that.

The tests failed before the change, and the reproduction passes on real processes after it.
