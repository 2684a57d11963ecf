# K14c: A dataflow's future start extends the gap of every resumed query

- State: fixed
- Test: `GapEndTest.endsTheGapBeforeTheStartThatAnotherDataflowAwaits`
- Found by: reading the code

The gap ended above the start of every failed dataflow, so a live query had no output for an hour. A dataflow that is still at its start has published nothing. That start now applies only to the successors
of its own queries. The test failed before.
