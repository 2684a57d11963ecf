# F15a: A restored data directory uses the original's credentials

- State: fixed
- Test: `MovedDirectoryTest.movesOnlyThePathsInsideTheDataDirectory`
- Found by: an independent test of the operator's tools, as a lead

`cluster.json` had absolute paths, so a backup that contained its credentials still needed the original directory. Paths inside the data directory are now stored relative to it.
The file of an earlier release keeps its absolute paths until the next `cluster start`.
