# K27: A rebuild whose checkpoint exceeds the merge timeout never takes effect

- State: fixed
- Test: `QueryReplacementTest.switchesAtAWindowBoundaryAlthoughTheMergeTimesOut`
- Found by: a reading of the docs and the journal

**Symptom.** With slow checkpoints, a replacement with other windows stayed `catching-up`, and the old definition kept the output.

**Cause.** A canceled merge recorded the switch only if its time happened to be a boundary of both definitions.

**Fix.** The cancellation now plans the switch for the next boundary, and both dataflows stop there. The coordinator records the switch once the old
version's output is committed. The stop ends with the rebuild, so a drop, a suspension, another replacement or a later merge needs no further change.

**Rejected.** Proposing a merge just before the boundary misses it when the watermark jumps. Recording the switch in advance lets the new writers overtake the old.

**Cost.** The primary dataflow pauses once, for a commit and a heartbeat, or until a coordinator leads. One more stored component.
