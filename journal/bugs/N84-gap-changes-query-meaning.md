# N84: RESUME AFTER GAP on a new topic changes what the SQL of a query means

- State: fixed
- Test: `SourceGapTest.keepsTheMeaningOfAQueryThatPrecedesAnAddedColumn`
- Found by: the independent test of operations

A reader of a query got NULL from a column that had been added with the name of an alias. The statement removed the column additions, which `QueryBindings` needs, together with their offsets.
It now keeps them with offsets of 0, and so does a preview of a new topic.
