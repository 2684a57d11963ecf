# L4: A source or registry that is down delays other tables through shared loops and queues

- State: partly fixed
- Test: `SourceOutageTest.recordsOtherUpdatesWhileOneWaitsForItsSource`; expected failure `runsOtherStatementsWhileOneWaitsForItsSource`
- Found by: the independent test of connectors, by reading

`ADVANCE WATERMARK`, `ADD COLUMN`, idle advances and the handover of side outputs list a source's offsets under a hold, inside the
leader's one `UpdateQueue`. If that source's cluster stopped answering, no other transaction was recorded for 60 s, so another table's new
partition joined late, as in [F7](F7-remote-outage-delays-new-partition.md). The simulation reproduced it.

The offsets cannot be listed before the hold, because a reader could then pass them. A fixed timeout would fail every such update
on a slow but working cluster. Instead, an update that has waited 1 s for its changes gives way to any update that has not been slow,
and then begins again. Slow updates do not displace each other, since two would otherwise restart each other forever.

`MarkRecorder` polls each table by itself now.

**Open.** Statements also pass through `CatalogEditor`'s queue, where one that waits for an unreachable source delays the later ones for up
to 60 s. No record is lost or made late by that.
