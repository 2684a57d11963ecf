# F13: `bench` deletes the results of queries that it did not create

- State: fixed
- Test: `ClusterOwnershipTest.benchDeletesOnlyItsOwnResults`
- Found by: the independent test of the operator's tools

A paced run of over three minutes on a running cluster deleted all 1,057 committed rows of a user's query. `BenchmarkRun` took
every query of the catalog for its own.

It now truncates only the workload's queries, which it creates with a plain `CREATE QUERY`, and never a topic that `'topic'`
names. It awaits and verifies only its own queries. `BenchCommandTest` expected the second of two runs to verify the first one's
30 queries again; it now expects the second one's 15.

The same mistake elsewhere: `bench` wrote its feed into an existing empty topic, and a workload with `CREATE TABLE IF NOT EXISTS`
made it force the watermark of a user's table. It refuses both before it changes anything (`benchRefusesExistingTopicAndTable`).
It also stops, after creating its tables, if `--url` and `--kafka` belong to different clusters. The cost: a source topic can no
longer be created beforehand.

The other callers of `deleteRecords` and `deleteTopic` are in `CatalogLog`, `ArchiveWriter`, `CheckpointStore`, `RecoveryReader`,
`SourceArchiver`, `StorageCollector` and `OutputTopics`. They delete only catalog, position, checkpoint, archive, result and
side-output topics under the cluster's prefix, which cannot contain a dot. `--compare-strategies` purges a query only after
creating it.

The reproduction script passes after the fix, unchanged.
