# L7d: A reference join after a delayed join uses another time than its row's

- State: cannot happen
- Test: `CompleteAnswersTest.joinsAReferenceTableAtTheEventTimeOfItsLeftSide`
- Found by: the independent test of the core, by reading the code

A reference join after a join with a delay uses the delayed time. The observation is right, but the time is not wrong: the released semantics define the event time of that join's result as the left
row's plus the delay, and a row joins the version at its own event time. Windows follow the same rule. Joining the table before the stream gives the left row's time. The test shows both, and the
manual now says so. No code changed; using the left time would make `verify` reject what 0.2.0 committed by its manual.
