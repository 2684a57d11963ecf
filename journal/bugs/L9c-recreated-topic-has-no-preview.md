# L9c: A table without queries has no preview after its topic was created again

- State: fixed
- Test: `CompleteAnswersTest.previewsATopicThatWasCreatedAgain`
- Found by: the independent test of the fixes of readers

L9's fix refuses a topic with another ID, because a time range would lack the old records. A preview needs only the newest ones. If the table has no dataflow, it now reads the new topic without the
marks, advances and bounds of the old one. A time range is still refused, and its error names the remedy. There is no script.
