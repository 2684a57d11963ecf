# K46: The fault test on real processes omits defaults, standbys and long runs

- State: partly fixed
- Test: the second `scripts/fault-test` in `scripts/test`
- Found by: the project's own record

`--automatic` uses the default `'parallelism'` and `'replicas'`, and `--interval-join` adds an interval join with a view. CI runs both, with a standby and three more kinds of fault.

A run could not exceed an hour, because a snapshot then deletes the catalog's history. The test now records that topic as it is written.
The first soak (seed 7010, 75 minutes, 500 trades/s, every kind but quotas and saturation) recovered from all 136 faults. Its output was **not audited**, because the
test could not parse the key of a snapshot record. That is corrected, but the second soak ended after 62 minutes with [N167](N167-fencing-never-ends.md), also without an audit. So did the third, after 100 minutes, before the fix of that bug.
The fourth, seed 8010 at c8aa8c17, ran for two hours and recovered from all 166 faults. Its 52,641,869 rows were right, but it **failed** the latency check with 2,645 ms, on an overloaded machine.

`delete-waiting-records-then-kill-workers` makes a recovery read the archive, and passed with seeds 8100 and 8201. Its first form also deleted records that had just arrived, which no archive can hold.

The test runs neither `apply` nor an upgrade.
