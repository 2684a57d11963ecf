# N44: During a long stall, a coordinator outage shorter than the retention loses records

- State: fixed
- Test: `RetentionTest.copiesALargeBacklogOnceTheStallHasLasted`
- Found by: the independent test of the fixes of gaps and the archive

The fix of [K1](K1-archive-limits.md) caused this, and was never released. Beyond 128 MiB, a record was copied only in its last 10 minutes, so any longer outage of the coordinators lost it.
With 60 s of retention and an outage of 46 s, 16,484 of 18,365 rows were missing.

The limits on early copies now end after two minutes of waiting, or a tenth of the retention if that is less.

**Cost.** A cluster that stays stalled for longer copies its whole backlog again, as 0.2.0 did, which may prolong an overload (K22).
