# N64a: `verify` treats a row that one partition omits as optional in all

- State: fixed
- Test: `OutputVerifierTest.requiresTheRowsThatOnlyAnotherPartitionHadBeforeADeletion`
- Found by: an independent test of the operator's tools, as a lead

A failure stops each result partition at its own position, and the reference does not compute the partition of a key. A row between those positions was missed only if a later row of its key followed.

Once the topic is read, such a row is now required if another row shows that its key is in a partition that must have it. For a key without any committed row, the partition stayed unknown; N121 replaces this fix.
