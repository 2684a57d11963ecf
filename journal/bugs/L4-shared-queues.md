# L4: A source or registry that is down delays other tables through shared loops and queues

- State: fixed
- Test: `SourceOutageTest`, `StatementCancellationTest`
- Found by: the independent test of connectors, by reading

`ADVANCE WATERMARK`, `ADD COLUMN`, idle advances and the handover of side outputs list a source's offsets under a hold, inside the
leader's one `UpdateQueue`. If that source's cluster stopped answering, no other transaction was recorded for 60 s, so another table's new
partition joined late, as in [F7](F7-remote-outage-delays-new-partition.md). The simulation reproduced it.

The offsets cannot be listed before the hold, because a reader could then pass them. A fixed timeout would fail every such update
on a slow but working cluster. Instead, an update that has waited 1 s for its changes gives way to any update that has not been slow,
and then begins again. Slow updates do not displace each other, since two would otherwise restart each other forever.

`MarkRecorder` polls each table by itself now.

Statements also passed through `CatalogEditor`'s queue, where one that waited for a source, a registry or a worker delayed all later ones, even after
its client had canceled it. In `StatementQueue`, later statements now overtake one that has begun no write for 3 s. Each transaction already
checked that the catalog was unchanged, and restarted its statement otherwise. Statements that name the same object or result topic keep their order,
because they create and delete topics.

A cancel request or `statement_timeout` ends a statement that has recorded nothing, with `57014`. It then begins no write, and unlocks its names once
those in progress have ended.

**Other places checked.** The transaction's check now includes the IDs of the source topics. The removal of a dataflow yields to a query that was added
meanwhile. Each attempt has its stream tails to itself. `Scenario` used a statement as a barrier, and now awaits all pending ones within the same timeout.

**Cost.** Each stuck statement delays later ones by 3 s. An overtaken statement repeats its work, and the 3 s then double, up to 96 s, until the queue
is empty, so that a slow cluster returns to running them in turn.
