# K47b: A failed side-output pass loses late records

- State: fixed
- Test: `SeveralStreamsTest.commitsTheRetainedLateRecordsOfAPassThatHasLostOthers`
- Found by: a comparison of the documents with the requirements

**Symptom.** If one offset of a pass was in neither the source nor the archive, the late and rejected records of all its offsets were missing, in every partition,
although Kafka still had them.

**Cause.** A failed pass was removed with the offsets that it owned.

**Fix.** The transaction that records the gap gives the retained, uncommitted offsets to a new pass. It is created only if a start offset rises, so the succession ends.

The first test passed without the fix. It ran `RESUME AFTER GAP`, whose new dataflow takes over unowned offsets; a dataflow that has already passed them does not.

What no longer exists cannot be classified: the lost records themselves, and a later one that only they would have made late. That is the limit of the archive ([K1](K1-archive-limits.md)),
and the recorded gap shows it. A pass that meets compacted or truncated offsets still ends there with that gap.

The test first depended on a race: if the last query fails before it has taken the future offsets from the pass, both wait for `RESUME AFTER GAP`. It now waits for that handover.

An independent reading found the replaced test stricter: it has the same assertions without `RESUME AFTER GAP`. It does not cover a failure before the handover.
