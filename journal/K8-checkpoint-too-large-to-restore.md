# K8: A query whose checkpoint fits neither memory nor disk loses its state

- State: open
- Test: expected failure `MemoryLimitTest.resumesFromACheckpointThatOnceFitNeitherTheMemoryNorTheDisk`
- Found by: the project's own record

The query fails, and the dataflow's next checkpoint lacks its state. `RESUME` must rebuild it from the source, and is refused once retention has
removed the first records. No fix has been tried. Keeping that checkpoint's files until the query is resumed or dropped would preserve the state.
