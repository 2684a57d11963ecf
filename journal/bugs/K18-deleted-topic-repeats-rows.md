# K18: A query that is resumed after its topic was deleted repeats its last seconds

- State: fixed
- Test: `QueryFailureTest.repeatsNoRowOfADeletedTopic`
- Found by: a reading of the docs and the journal

**Symptom.** The old and the new topic together had more results than the source had rows.

**Cause.** The failure discarded the committed positions, so that the new topic began at the checkpoint with whole windows.

**Fix.** The positions are kept, as for any other failure. A replacement now creates the topic again too, and the old definition completes its partitions there.
The verifier omits exactly the rows that are below the position of their key's partition.

**Cost.** The first windows of the new topic can lack the keys that are in the old one.
