# Frames that end before or after their row, and the type TIME

## Frames

A markout needs `RANGE BETWEEN CURRENT ROW AND INTERVAL '5' SECOND FOLLOWING`, and a baseline a frame that ends some time before its row. The frame operator evicts at one end, and emits a row when it arrives.

| Option | Outcome |
| --- | --- |
| A second cursor and a queue of waiting rows in the frame operator | Not built. Each aggregate's state, the hot keys' slices and the checkpoint layout would change. |
| A new logical node that repeats each row after a delay | Not built. About 15 analyses switch over the nodes, among them replacement, time ranges and `EXPLAIN RESULT`. |
| A rewrite to existing nodes, in `ShiftedFrames` | Chosen |

Each row becomes a result row and a value row. An outer join without matches delays one of the two, a union merges them, an ordinary `RANGE` frame aggregates the value rows, and a filter keeps the result rows.
So replacement, suspension and paging treat the frame as they treat a join. It costs 206 to 323 ns per row in `scripts/sql-costs`, about three times an ordinary `RANGE` frame, and that did not grow with a delay 50 times as long.

A plain union was wrong in two ways. Each evaluation error below it would be recorded twice, and a replacement would see two branches with different delays. So its second input is
*auxiliary*: it has no error records, and no part in the timing. Rows with an error in a key or an argument are removed before they are copied.

The reference runs the same rewritten plan, so DuckDB, which has these frames itself, is the independent check. It does not cover `FIRST_VALUE` and `LAST_VALUE`, because it orders the rows of one time arbitrarily.
`ShiftedFramesTest` has examples of `LAST_VALUE`.

Each further end or key in one `SELECT` doubles the scans of its plan, and their delays add up. The limit of 64 scans allows five.

## TIME

A TIME is a kind of timestamp, as DATE is, so vectors, comparisons, keys and aggregates need no change. Its words are those of 1970-01-01.

- **Wrong guess: mark it by a scale of 1.** `ThresholdPredicate` and the estimates of comparisons scale a literal by the operand's scale for every type, which would have given wrong answers. That was found by reading, before any test.
  The mark is a precision of 10 to 16 instead, with which a forgotten use fails at once.
- **A timestamp becomes a TIME by a function, not a cast.** Time ranges and key expiry treat a cast among timestamps as monotonic.
- **At most six digits,** as in Avro and PostgreSQL.
- **A schema's `time-millis` still gives an `INT` column** unless the table declares a TIME, because tables of earlier versions rely on that.
