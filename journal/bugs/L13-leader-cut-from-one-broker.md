# L13: A leader that is cut off from one broker stalls a recovery

- State: fixed
- Test: `AvailabilityTest.replacesLeaderThatCannotReachTheBrokerOfAWriter`; the fault `cut-leader-from-broker-then-kill-worker`
- Found by: the independent test of histories

The leader renewed its lease through the other brokers, but could not fence the failed writers. Its term ended only when that request timed out, after 80 s.

It now lets its lease expire once a preparation has taken 10 s without a quota. That time doubles with each such term, because the preparation may be as slow everywhere.
On real processes, output resumed after 20.5 s. The other parts of this lead have files of their own, and K28 covers the full disk.
