# The console and the audit

No option here was chosen by timing; neither feature is on the per-record path.

## Where the engine's counts are stored

The task metrics cannot be audited: they restart in each generation, and count replayed records again. The counts must belong to
an offset.

| Option | Outcome |
| --- | --- |
| A list of counts in `Checkpoint` | The first plan, not built. Only the last checkpoint is kept, so its counts run from the dataflow's first offset. Once retention removes that offset, nothing can be compared, and a time range is never possible. |
| Cumulative counts in `SourcePoint` | Chosen. Replay points already reach checkpoints, recoveries and the catalog's ten-minute marks, so any two points of a dataflow give counts by subtraction. The reader adds them once per fetch. Each stored point has three more numbers. |

The side outputs are compared by offset, not by count, because one missing and one repeated record would cancel.

The first version shortened a range to the retained records without saying so, and printed OK. It now warns.

## The output hash

A digest of the topic in offset order depends on how rows with different keys were interleaved, which the semantics leave open.
A digest chain per key would also check the order within a key, but needs memory for every key. The sum of record digests needs
none, and `verify` checks the order.

## Open transactions

The first simulated audit test never ended. It read up to an end offset inside an open transaction, while it blocked the simulator
that would have committed it. Stopping at the first empty fetch would have been wrong: several tasks write one side output, so a
committed record can follow another task's open transaction, and would be reported as missing. The audit still waits, and the test
lets the transactions finish.

## Live results

`EventSource` can only send GET, and a WebSocket needs its own flow control. A streamed POST response needs neither: a blocked
write stops the cursor. An idle subscription writes nothing, so the request thread sends an empty line twice a second to detect a disconnect.

## Failures that the tests found

- With `default-src 'self'` alone, every page with a chart logged policy violations and had clipped legends, because ECharts' SVG renderer sets
  `style` attributes. The policy now allows those attributes, and still no inline script or style element.
- Rates computed from the current tasks' counters lost what a replaced task had counted within the window: 0 and 200 per second where 300 and 400
  were expected. The history now accumulates the increase between consecutive reports.
