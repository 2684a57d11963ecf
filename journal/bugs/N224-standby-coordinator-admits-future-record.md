# N224: With a standby coordinator, a future record is admitted during an outage of all workers

- State: fixed
- Test: `FastClockTest.makesNoRecordLateWhileTheWorkersAreDownBesideAStandbyCoordinator`
- Found by: the independent test of the core

**Symptom.** A record 75 s ahead arrived while the only worker was down. It was admitted, and made 685 punctual records late. With one coordinator it was rejected.

**Cause.** A leader without workers lets its lease expire ([F47](F47-leader-never-heard-workers.md)). Its successor had only its own clock, with which it records no bound ([K20](K20-future-record-read-late.md)).

**Fix.** A standby's inquiry about the lease now has its time. A leader uses that as the second clock until a worker has answered.

**Cost.** One number in an existing message. No search runs during a change of leader, or before its first inquiry, which widens the margin of K20 during such an outage.
