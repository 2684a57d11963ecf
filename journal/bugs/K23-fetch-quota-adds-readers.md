# K23: Under a fetch quota, lag adds readers, which adds lag

- State: fixed
- Test: `BrokerLimitTest.addsNoReaderOfTheSourceUnderAQuota`
- Found by: the project's own record

Under a quota, a reader leaves its leading partitions unread, and output stalls for seconds. The leader answered the first with a pass for side outputs, and the second with
early copies to the archive. The brokers' request logs showed that the archive took about 30% of the quota.

The leader now starts neither while a quota is exceeded. The archive still copies what is about to expire, and the backlog of a lasting stall.

Seed 51804 passed its three faults in three runs, of which the last had both changes. Its fetch quota took 122, 175 and 153 s, so the margin is small: two groups of queries
read the source through 80% of its rate. One of the runs failed the latency check, in the feed's last second ([K38](K38-latency-between-faults.md)).

At 500 trades/s with four workers the same fault **failed**. That quota is 10 kB/s per broker, which is what the nodes' reads of the catalog alone took in another run.
