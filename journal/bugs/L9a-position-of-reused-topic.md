# L9a: A position is accepted by a later query with the same 'topic'

- State: fixed
- Test: `ChangedResultsTest.refusesThePositionOfAnEarlierQueryOfAChosenTopic`
- Found by: a test of clients, by reading the code

A position identified only its topic, and a new query can adopt a dropped query's `'topic'` once that has no records. A position at the end of the
old rows then continued with the new query's first row.

Each version now stores the ID of its query's first version, and a position includes it. Looking that version up would not do, because `RESUME AFTER GAP` removes it
(`acceptsAPositionAfterAReplacementAndAGap`). Queries of earlier releases have the ID 0, and keep their positions.
