# N105: A topic policy leaves a new topic without a safe setting

- State: fixed
- Test: `BrokerRestrictionTest.refusesATopicOnlyIfThePolicyLeavesAnUnsafeDefault`
- Found by: reading the code

If a policy refused three replicas, `min.insync.replicas`, `flush.messages` or `unclean.leader.election.enable`, the topic got the cluster's default and a log line.
A broker failure could then lose its records, and only the next coordinator to start noticed.

A coordinator now judges the effective settings, which the validating request returns, and refuses the creation. A safe default passes.
The cost: such a cluster needs another policy, or `--unsafe-topics keep`, even if it would permit a later change of the setting.
