# K8a: A failed query loses its state if the last checkpoint is inside a timestamp

- State: fixed
- Test: `SequencerTest.takesNoCheckpointInsideATimestamp`
- Found by: reading the code for K8

A step ends inside a timestamp that alone exceeds the row budget, and that step could be a checkpoint. A failed query ends at a whole timestamp, so no state
was saved for it, whatever the cause of the failure. This was read, and not shown on real processes.

The sequencer now postpones the checkpoint to the next step that ends at a whole timestamp. The cost is that a recovery repeats all rows of that timestamp.
