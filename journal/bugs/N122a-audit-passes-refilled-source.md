# N122a: `audit` passes a source that was truncated and has grown again

- State: fixed
- Test: `AuditTest.failsWhenTheSourceWasTruncatedAndHasGrownAgain`
- Found by: reading the code

If the new records had the counts of the lost ones, `audit` only warned of the failed dataflow. It now fetches from each dataflow's stored read positions with their leader epochs, and fails if the log has
diverged below one. A truncation above those positions is still the warning of a failed dataflow.

Cost: one fetch for each partition and dataflow.
