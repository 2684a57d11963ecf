# K8: A query whose checkpoint fits neither memory nor disk loses its state

- State: fixed
- Test: `MemoryLimitTest.resumesFromACheckpointThatOnceFitNeitherTheMemoryNorTheDisk`, `MemoryLimitTest.keepsTheSavedStateIfAResumptionHasNoRoomEither`
- Found by: the project's own record

The tasks saved a failed query's state by restoring it into operators and writing it again. When that failed too, the coordinator dropped the state, so
`RESUME` had to rebuild it from the source, and was refused once retention had removed the first records.

A query that fails for lack of room is now marked `copiedAtEnd`. Its state is not restored. Before their next checkpoint, the tasks stream its nodes
from the files that hold them into the query's own topic, a few records at a time. Those files are the dataflow's checkpoint, that of a merged dataflow,
or the saved state of a `RESUME` that had no room either. An `OutOfMemoryError` during a restore counts as a lack of room.

Keeping the old checkpoint in place was rejected, because Kafka deletes only a prefix of a partition, so every later checkpoint would stay too.
State that fails to restore for another reason is still dropped, so that `RESUME` can rebuild it.

The cost is one more read of the checkpoint for each such query, and two stored components with defaults.
