# N19: `verify --query` needs the expired input of other queries

- State: fixed
- Test: `OutputVerifierTest.needsOnlyTheInputOfTheComparedQueries`
- Found by: an independent test of the operator's tools

`SourceSnapshot` required the lowest start of all queries of the table. It now requires those of the compared queries, in `verify` and `reference`.
The scan begins at the lowest retained start of any query, so that it covers as many side outputs as it can. The earlier ones are named as not compared.

The script that showed the bug passes after the fix.
