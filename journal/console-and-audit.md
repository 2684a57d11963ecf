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

## The console in release 0.4.0

| Page | Shows |
| --- | --- |
| Overview | Failed workers, and every [cause](../docs/monitoring.md#status) of stalled output or missing rows with its remedy; queries that catch up or are 5 s behind the clock beyond the allowed lateness; rate, latency and lag for the last ten minutes |
| Queries | The [figures of each query](../docs/monitoring.md#figures-per-query), sorted by any column. CPU is a share of the busy time, and is noise on an idle cluster. A query's page has its SQL, and its plan as a diagram with the inputs of a join or union side by side. |
| Latency | For each dataflow, the [phases of the latency](../docs/monitoring.md#latency-and-headroom), the headroom, and the slowest worker, broker, partition and query. A query's page has them too. |
| Watermarks | Each partition's watermark, offset and lag in each dataflow. The lowest watermark is marked as blocking once it is 2 s behind or has not advanced for 2 s, and other partitions without records as silent. |
| Workers | The busy time per thread of each active task, and the [role](../docs/monitoring.md#status), rows and state of each worker |
| Late records | The rates of late and rejected records, and the [newest of them](#late-and-rejected-records) |
| SQL | An [editor](#editor) for every statement except `COPY` |

If the coordinator does not answer for 3 seconds, the page says so and turns gray. So does the SQL page if Kafka does not answer while a script runs.
During a subscription, it also shows the state of a query that is not `running`, with the cause.

Latency is the clock time minus the event time up to which all output is committed, as last reported by the workers. It
includes the table's allowed lateness. Rates are averages over five seconds, and count a record once, however many dataflows
read it. Lag is as of each partition's last fetch, and has a gap while a task is not running.
The history is in the leader's memory; use [Prometheus](../docs/monitoring.md) to keep it.

### Late and rejected records

The page reads the last 200 offsets of each [side output](../docs/semantics.md#side-outputs), and decodes the fields of each value in the table's format.
The last written record comes first. Pause, or a selection in the list, stops its updates. The page omits computed and `METADATA` columns. A value that cannot be decoded is shown as text for JSON, and otherwise in hexadecimal. Text is cut, with a mark,
after 500 characters. "Late by" is the partition's watermark minus the event time, so that much more allowed lateness would have admitted the record.

The filter keeps the records that contain all of its words, such as `late partition=3 symbol=ACME`. `late` and `rejected` choose a side output,
and `name=value` matches the whole value or its first word.

### Editor

The panel beside the editor lists tables, views and queries with their columns, and examples that use them. An example replaces the text, and Ctrl+Z restores it.
Run and Ctrl+Enter run the selected text, or else the whole script. An error names its line and column, or those of its statement.
If Stop, a lost connection or leaving the page cuts a script short, the console says how many statements were confirmed; later ones may have run.

After a link has filled the editor, "Restore the previous draft" brings back your text. The draft outlasts a reload of the tab, unless it can hold a credential: a user, a password, or Kafka or registry options.

### Live results

Run `SUBSCRIBE bars WHERE symbol = 'ACME'`, and choose a display. The browser keeps the last 10,000 rows of a subscription, and the first 10,000 of any
other result. Of a script, the last result is shown. A note above it says which statement it is from, what the display omits, and whether the result is incomplete. Each run is a new
session, which ends when you stop it or leave the page, or when your user is dropped or gets a new password.

Rows arrive as [server-sent events](../docs/reading.md#in-a-browser). After a lost connection the subscription continues from its last row, without a gap or a duplicate,
also if this coordinator is now a standby. Everything else needs the leader, which the page names. No other statement is repeated.

| Display | Uses |
| --- | --- |
| Table | The first 1,000 rows, or the last 500 of a subscription. It follows new rows, and pauses while you scroll up. |
| Line chart | The first `TIMESTAMP` column, or else `DATE` column, and a numeric column. The key columns identify a line; at most 12 are drawn. |
| Candlestick chart | The first `TIMESTAMP` column, and columns such as `open_price`, `high_price`, `low_price` and `close_price`. It draws the latest 200 candles of the first key. |

Check boxes choose the key columns. At first these are the text columns, the other dates, and the integers in the order key, time, value, or with a name
like `venue_id` or `venue_key` before another number, unless it differs in every row. A tooltip has the exact text of its row.

## The audit in release 0.4.0

Each dataflow that has read the table has its own lines, and the total counts a record once. A line with the dataflow `-` has
offsets for which the engine has kept no counts: those of a merged or removed dataflow, and the last ones before a checkpoint. It shows the
reference's counts, and only the side outputs are compared. A note counts the offsets that no query has needed or no checkpoint covers,
including the late and rejected records that one dataflow has counted and another has yet to commit.
