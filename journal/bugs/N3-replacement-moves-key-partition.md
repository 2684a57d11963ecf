# N3: A replacement moves result keys to other partitions

- State: fixed
- Test: `ResultRoutingTest.keepsEachKeyInItsPartitionAfterAReplacement`
- Found by: the independent test of the core

**Symptom.** On a table with `'partitioned-by'`, a replacement that added a join, a union or a key expression put 15 of 20 keys in a second partition.

**Cause.** Each version chose between the source's partitioner and a hash from the lineage of its own key.

**Fix.** A successor stores the `ResultRouting` of its predecessor, which also decides the writer tasks. Versions of 0.2.0 keep the routing of their own plans.

**Other places checked.** Exchanging the streams of a join changed the writers, which the stored routing prevents. Keys of different types can have
equal record keys and different hashes, which [N29](N29-other-key-column-refused.md) handles.

**Cost.** One more stored component. A successor's rows may change task on their way to the writer.

**Script.** It passes after the fix.
