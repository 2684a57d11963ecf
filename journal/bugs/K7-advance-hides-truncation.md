# K7: ADVANCE WATERMARK hides a truncation

- State: fixed
- Test: `StorageFaultTest.failsWhenTheWatermarkOfATruncatedPartitionIsAdvanced`
- Found by: reading the code

A replay noticed the truncation of records above its stored position only at a record of a later epoch. If the partition had none, an advance raised the watermark past the committed
output, and the query ran on without records that its results included.

When the catalog applies an advance, it now stores a `RequiredWatermark` for each dataflow that has committed beyond its checkpoint. That output cannot rest on the new advance, so a reader
that reaches the advance below that time fails. Advances of `'idle-timeout'` take the same path. Refusing advances during a replay was considered, and would fail statements after every restart.
