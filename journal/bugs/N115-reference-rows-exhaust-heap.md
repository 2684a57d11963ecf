# N115: Loading reference rows ends coordinators and workers

- State: fixed
- Test: `ReferenceMemoryTest`
- Found by: reading the code, for K32

Nothing limited the size of reference tables. A `COPY` of a million short rows ended a coordinator with 400 MiB, and so did nine of 100,000 rows. Six ended a worker with 200 MiB.
Each worker also cached the last 16 versions, each a copy of the table's index. With 200,000 rows and 250 MiB, `UPDATE`s of one row exhausted the heap and failed the joining query.

An edit now reserves an estimate of each row while it is parsed, and fails with `54000` above the limit of the leader or of a worker. Workers cache a version only while a graph uses it,
and `DESCRIBE` parses one table at a time.

On real processes, the three loads are now refused and the updates pass. A table at 95% of the limit was loaded by one `COPY`, updated, and read by a restarted coordinator.

The cost is a lower capacity: 400 MiB allow 570,000 of those rows, and held 800,000 before. Heartbeats now carry a worker's memory. Other coordinators, and workers that join later, must have room for the tables.
