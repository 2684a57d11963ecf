# K47a: The documents let a consumer see rows again after a deleted result topic

- State: fixed
- Test: `QueryFailureTest.repeatsNoRowOfADeletedTopic`
- Found by: a comparison of the documents with the requirements

This is the documented form of [K18](K18-deleted-topic-repeats-rows.md), whose fix keeps each partition's position and removed the statement.
Its test requires the old and the new topic together to have one result per row, after `RESUME` and after a replacement. No further change was needed.
