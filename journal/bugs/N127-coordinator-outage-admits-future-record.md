# N127: A running worker admits a record that it saw beyond the skew, if no coordinator answers in time

- State: fixed
- Test: `FastClockTest.rejectsTheFutureRecordsOfACoordinatorOutage`, `rejectsNoPunctualRecordOfACoordinatorOutageIfOneClockIsBehind`
- Found by: the independent test of the storage fixes

**Symptom.** A record 75 s ahead arrived during a coordinator outage of 16 s. It was admitted, and made 693 punctual records late.

**Cause.** The reader waited for a bound, but that bound had the time of the coordinator's answer.

**Fix.** A waiting reader samples its partition's end offset every 1 to 2 s (`EndOffsetHistory`), because a fast producer sends more than one record. After a wait of 2 s, its request
carries the samples with their ages, and each becomes a bound. The ages are subtracted from the later of the two clocks, so one slow clock still rejects nothing.
`FutureRecordMonitor` leaves a partition to a reader that has an older sample. Both tests failed before.

**Cost.** One offset listing per second and waiting task, and up to 256 bounds per partition and outage.

**Margins,** as in [K20](K20-future-record-read-late.md). The interval doubles whenever there are 256 samples, so it is at most 16 s after an hour. Samples are used only within the first
quarter of the limit of bounds. They are in the task's memory, and a partition that no reader fetches during the outage has none.
