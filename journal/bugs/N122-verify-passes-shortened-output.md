# N122: `verify` exits with 0 although retention has removed output of a compared query

- State: fixed
- Test: `OutputVerifierTest.failsIfRetentionHasRemovedADuplicateOfAComparedQuery`
- Found by: a review of the changes since 0.2.0

A regression of F38 and L6. A shortened topic failed only if an expected record was missing. A removed duplicate passed, and so did the removed rows of keys outside a sample.

A shortened result, late or rejected topic fails again, as in 0.2.0, unless its removed records can precede the compared queries. Those cases of F38 and L6 stay named omissions, and still need every expected record:

- a `'topic'`, which may have been emptied before its query began, if all keys are compared. The catalog does not record its first offsets;
- a late or rejected topic whose source has expired records, or records that no query requires;
- the error topic, which all earlier queries share.

`acceptsAResultTopicThatWasEmptiedBeforeItsQueryBegan` used a default topic, which is always created with its query. It now uses a `'topic'`, as L6 describes.
