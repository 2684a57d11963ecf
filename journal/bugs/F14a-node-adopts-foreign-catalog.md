# F14a: A running node uses another cluster's broker at its broker's address

- State: fixed
- Test: `ForeignClusterTest.exitsWhenCatalogTopicIsReplaced`
- Found by: reading the code for F14

`CatalogLog` accepted any topic with the catalog's name. A coordinator that outlived its broker could thus fence the leader of a
new cluster on the same port, and append its own transaction to that catalog. This was not reproduced on real processes.

A node now remembers the catalog topic's ID, fetches only from that topic, and checks it before it fences the catalog's writer. It
exits if the ID has changed. The cost is one more description of the topic at a start and at a takeover. A copy of the broker's
data has the same ID, so stop all nodes before restoring one at the same address.

The added request shifted the simulation's timing, and `DataflowMergeTest.keepsALiveQueryOutOfAPrimaryThatIsBehind` failed: its query
merged at a lead of 1.1 s, which is allowed. That test now lets the primary fall 3 s behind first, with the same assertions.
It still fails if the bound on the lead is lifted.
