# F49: Two processes with one worker ID stall the cluster

- State: fixed
- Test: `AvailabilityTest.endsASecondProcessWithTheIdOfARunningWorker`, `endsAPausedWorkerThatHasBeenReplaced`
- Found by: the independent tests of histories and of operator tools

`Membership` took each alternating heartbeat as a restart, so generations failed and the membership never settled.

The process that has an ID now keeps it while its heartbeats continue. Another one at another address is ignored, and exits with a message
that names the owner's address once the owner has outlived it by the failure timeout. It waits instead if the owner is draining.
Preferring the higher incarnation was rejected: that is a wall-clock time, and a mistyped `--id` would end a healthy worker.

**Cost.** A worker that is restarted at another address within 2 s of its death joins only after those 2 s.

The tests failed before the change, and the reproduction passes on real processes after it.
