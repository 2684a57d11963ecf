# K39: With default options, 200 workers began with too few tasks

- State: partly fixed
- Test: `DemandEstimatorTest.startsWithMoreTasksOnWorkersWithOneThread`; the latency has none, since it needs 200 machines
- Found by: the project's own record

Since 89986b2f, one-thread workers start `standard.sql` with a demand of 64 tasks, which the logs of the fault test confirm. That is the count at which the original run kept up.
With default options, 200 machines now [keep up from the first record](../separate-machines.md#third-round-200-one-core-workers). With all 200 in one exchange [they do not](../separate-machines.md#all-200-in-one-exchange).
