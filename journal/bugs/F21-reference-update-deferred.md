# F21: A reference change stays deferred to the time of a dropped query

- State: fixed
- Test: `ReferenceChangeTest.appliesAChangeAtOnceAfterTheQueryThatWasAheadIsDropped`
- Found by: the independent test of the query lifecycle

An acknowledged `UPDATE` was valid from next year, because each change was at least as late as the previous one.

A change now applies at the cut of the remaining readers. It edits the newest version, so applying it moves earlier changes that lie beyond that cut
to the cut, which no remaining query has passed. No stored transaction has a decreasing time, so old catalogs replay as before.

Two more cases had the same effect. A replaced or suspended version counted with its dataflow's position, and now counts with its end, or its last commit
after a failure. A query that was just dropped remains until a checkpoint, so the statement first waits for that, as `DROP TABLE` does.

A change that was rightly deferred keeps its time until the next change.

This first version moved too much, which caused [N27](N27-reference-history-rewritten.md) and [N28](N28-reference-change-backdated.md). Those files have the final rule.

Cost: a change directly after the drop of a dataflow's last joining query waits for one checkpoint.

The script passes after the fix.
