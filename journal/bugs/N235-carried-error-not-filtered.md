# N235: an error in a LOCF value does not remove its row from later operators

- State: fixed for new queries
- Test: `WindowExamplesTest.removesARowWhoseCarriedValueIsAnErrorFromALaterWindow`
- Found by: `RandomQueryTest`, after new productions had changed its queries

The planner did not count a carried column as one that can hold an error, so a later window, frame or join got no error filter. The row was counted, with an arbitrary value. 0.3.0 has the same code.

The filter is part of the name of the state that follows it, so a stored query would have lost that state. It keeps the old plan until it is replaced with `'state' = 'empty'`.
The other operators that create columns mark theirs.
