# N88: `verify` fails correct output after a gap and a later deletion of the result topic

- State: fixed
- Test: `OutputVerifierTest.ignoresTheOffsetsOfAGapInATopicThatWasDeletedAfterIt`
- Found by: the independent test of operations

`RecordedGaps` skipped as many offsets of the new topic as the deleted one had at the gap. It now ignores a gap's offsets if a later failure records the topic's deletion.
