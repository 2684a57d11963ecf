# Bugs

F, C and N are finds of independent tests: C in the console, and N after 0.2.0 was released. L are their leads, and K come from the project's own record.
A letter after the number marks a related bug that was found during a fix. The test of an open bug is an expected failure.

| Number | Bug | State | Test | Journal |
| --- | --- | --- | --- | --- |
| F1 | A replacement with a union over the same EMA fails every query of the table | fixed | `QuerySuccessionTest.rebuildsAnOperatorWhosePlacementAUnionChanges` | [F1-union-replacement-fails-table](F1-union-replacement-fails-table.md) |
| F2 | A query that is suspended at its merge never saves its state | fixed | `DataflowMergeTest.savesTheStateOfAQueryThatIsSuspendedAtItsMerge` | [F2-suspension-at-merge-loses-state](F2-suspension-at-merge-loses-state.md) |
| F3 | Dropping a slow query loses the side outputs of a faster one | fixed | `SideOutputOwnershipTest.commitsWhatAMergedQueryHasSkippedBeforeASlowOwnerReadsIt` | [F3-dropped-catch-up-loses-late-records](F3-dropped-catch-up-loses-late-records.md) |
| F4 | A union hides a changed join delay | fixed | `QuerySuccessionTest.refusesToChangeTheJoinDelayOfAnyBranch` | [F4-union-hides-changed-join-delay](F4-union-hides-changed-join-delay.md) |
| F5 | A first query with a future start delays 'latest' | fixed | `QueryStartTest.startsAtLatestBesideAQueryWithAFutureStart` | [F5-future-start-delays-latest](F5-future-start-delays-latest.md) |
| F6 | The outage of one stream's Kafka cluster stops the archive of another | fixed | `RetentionTest.keepsTheRecordsOfAStreamWhileAnotherIsUnreachable` | [F6-remote-outage-stops-archive](F6-remote-outage-stops-archive.md) |
| F6a | A partition without a leader stops the archive of all others | fixed | `RetentionTest.keepsTheRecordsOfAPartitionWhileAnotherHasNoLeader` | [F6a-offline-partition-stops-archive](F6a-offline-partition-stops-archive.md) |
| F7 | The outage of another table's Kafka cluster makes a new partition's records late | fixed | `SourceOutageTest.noticesANewPartitionOfAnotherTable` | [F7-remote-outage-delays-new-partition](F7-remote-outage-delays-new-partition.md) |
| F8 | Records behind an open transaction are not archived | fixed | `RetentionTest.keepsTheRecordsBehindAnOpenTransaction` | [F8-open-transaction-defeats-archive](F8-open-transaction-defeats-archive.md) |
| F9 | Compacted records are skipped once the topic is no longer compacted | fixed | `TopicSafetyTest.failsAReplayOfCompactedRecords` | [F9-reverted-compaction](F9-reverted-compaction.md) |
| F10 | RESUME AFTER GAP restarts below compacted records | fixed | `GapEndTest.resumesAboveTheLastCompactedRecord` | [F10-gap-before-compacted-records](F10-gap-before-compacted-records.md) |
| F11 | RESUME AFTER GAP ignores a partition without remaining rows | fixed | `GapEndTest.resumesAboveAPartitionWithoutRemainingRecords` | [F11-gap-ignores-emptied-partition](F11-gap-ignores-emptied-partition.md) |
| F12 | The archive hides a truncation of the source | fixed | `RetentionTest.replacesTheCopiesOfTruncatedRecords` | [F12-archive-hides-truncation](F12-archive-hides-truncation.md) |
| F13 | `bench` deletes the results of queries that it did not create | fixed | `ClusterOwnershipTest.benchDeletesOnlyItsOwnResults` | [F13-bench-deletes-user-results](F13-bench-deletes-user-results.md) |
| F14 | Commands on a stopped cluster reach another one on the same ports | fixed | `ClusterOwnershipTest.refusesStoppedClusterWhosePortsAnotherUses` | [F14-stopped-directory-reaches-other-cluster](F14-stopped-directory-reaches-other-cluster.md) |
| F14a | A running node uses another cluster's broker at its broker's address | fixed | `ForeignClusterTest.exitsWhenCatalogTopicIsReplaced` | [F14a-node-adopts-foreign-catalog](F14a-node-adopts-foreign-catalog.md) |
| F15 | Commands on a copy of a running cluster's directory act on the original | fixed | `ClusterOwnershipTest.findsNoProcessThroughCopiedDirectory` | [F15-stop-on-copy-kills-original](F15-stop-on-copy-kills-original.md) |
| F16 | A starting copy of a cluster forwards SQL to the original | fixed | `ForeignClusterTest.forwardsNoConnectionFromCopyToOriginal` | [F16-restored-copy-forwards-sql](F16-restored-copy-forwards-sql.md) |
| F17 | COPY drops blank rows, and stores escapes undecoded | fixed | `ReferenceStatementsTest.reloadsBlankValuesAndValuesThatResembleMarkers` | [F17-copy-silent-changes](F17-copy-silent-changes.md) |
| F18 | Saved state goes to the wrong branch of a union | fixed | `QuerySuccessionTest.restoresSavedStateIntoReorderedOrFewerBranches` | [F18-saved-state-restored-by-position](F18-saved-state-restored-by-position.md) |
| F19 | Replacing a suspended or failed join or union with other windows repeats rows | fixed | `QuerySuccessionTest.changesTheWindowsOfAStoppedQueryWithoutGapOrDuplicate` | [F19-suspended-replacement-repeats-rows](F19-suspended-replacement-repeats-rows.md) |
| F19a | A replacement omits a window whose result a join delays | fixed | `QuerySuccessionTest.omitsNoWindowThatAJoinHolds` | [F19a-delayed-window-omitted](F19a-delayed-window-omitted.md) |
| F20 | A replacement undoes an earlier 'state' = 'empty' | fixed | `QuerySuccessionTest.countsNoRowFromBeforeAResetAgain` | [F20-empty-state-start-forgotten](F20-empty-state-start-forgotten.md) |
| F21 | A reference change stays deferred to the time of a dropped query | fixed | `ReferenceChangeTest.appliesAChangeAtOnceAfterTheQueryThatWasAheadIsDropped` | [F21-reference-update-deferred](F21-reference-update-deferred.md) |
| F22 | A google.type.Money field is read as NULLs | fixed | `ProtobufInputTest.readsStandardTypesWhoseFilesTheRegistryOmits` | [F22-protobuf-standard-imports](F22-protobuf-standard-imports.md) |
| F23 | An Avro decimal whose scale exceeds its precision is read as text | fixed | `AvroInputTest.readsDecimalWhateverItsPrecision` | [F23-avro-decimal-read-as-text](F23-avro-decimal-read-as-text.md) |
| F24 | A second ROW_NUMBER breaks ties by the first one's ranking | fixed | `WindowExamplesTest.breaksTiesOfEachRankingByEventOrder` | [F24-second-ranking-ties](F24-second-ranking-ties.md) |
| F25 | FILTER does not guard an aggregate's second argument | fixed | `WindowExamplesTest.evaluatesNoArgumentOfARowThatFilterExcludes` | [F25-filter-second-argument](F25-filter-second-argument.md) |
| F26 | A RANGE frame over window_start measures window_end | fixed | `WindowExamplesTest.measuresARangeFrameInItsSortKeyAcrossClockChanges` | [F26-range-over-window-start](F26-range-over-window-start.md) |
| F27 | ILIKE is FALSE for strings for which LIKE is TRUE | fixed | `WindowExamplesTest.foldsEachCharacterOfIlikeByItself` | [F27-ilike-case-folding](F27-ilike-case-folding.md) |
| F28 | A prepared statement returns values under its old columns | fixed | `PreparedStatementTest.makesTheDriverPrepareAgainAfterTheColumnsHaveChanged` | [F28-prepared-stale-columns](F28-prepared-stale-columns.md) |
| F29 | A subscription on a deposed leader returns Avro rows with exchanged values | fixed | `ChangedResultsTest.refusesRowsOfAReplacementThatAnotherLeaderRecorded` | [F29-deposed-leader-misreads-avro](F29-deposed-leader-misreads-avro.md) |
| F30 | A whole NUMERIC parameter divides as an integer | fixed | `PreparedStatementTest.keepsTheDeclaredType`, `keepsTheDeclaredTypeInAnUpdate`, `keepsTheInferredType` | [F30-numeric-parameter-integer-division](F30-numeric-parameter-integer-division.md) |
| F31 | A NULL parameter loses its declared type | fixed | `PreparedStatementTest.keepsTheDeclaredType` | [F31-null-parameter-loses-type](F31-null-parameter-loses-type.md) |
| F32 | An open transaction in one partition truncates a time range in the others | fixed | `CompleteAnswersTest.refusesAnOpenRangeWhoseRowsATransactionHides` | [F32-open-range-truncated-by-transaction](F32-open-range-truncated-by-transaction.md) |
| F33 | A time bound in a zone or with an optional parameter runs as a preview | fixed | `CompleteAnswersTest.derivesARangeFromAnIndirectBound` | [F33-time-bound-becomes-preview](F33-time-bound-becomes-preview.md) |
| F34 | A burst of late records makes a preview omit rows after its start | fixed | `CompleteAnswersTest.previewsEveryWindowAfterItsStartDespiteLateRecords` | [F34-preview-starts-in-late-burst](F34-preview-starts-in-late-burst.md) |
| F35 | A time range lacks removed rows if the oldest retained record is late | fixed | `CompleteAnswersTest.refusesARangeWithRemovedRowsBeforeALateRecord` | [F35-removed-range-without-notice](F35-removed-range-without-notice.md) |
| F36 | `bullpen sql` prints no notice of a COPY | fixed | `ClientDriversTest.printsNoticesOfCopyApartFromItsData` | [F36-copy-omits-notices](F36-copy-omits-notices.md) |
| F37 | `verify` passes without a late record if the table's only query is suspended or not sampled | open | none yet |  |
| F38 | `verify` fails on right output after a dropped query's late record has expired from the source | open | none yet |  |
| F39 | After a replacement or `RESUME`, `bullpen reference` prints only the later rows | open | none yet |  |
| F40 | After a replacement, `audit --from --to` of a final range hashes 3,545 rows instead of 399 | open | none yet |  |
| F41 | `bullpen test` ignores a row of NULLs, so it passes a wrong query and fails a right one | open | none yet |  |
| F42 | With 8% of a joined table's records late and 8% rejected, neither alert fires | open | none yet |  |
| F43 | An HTTPS login with the old password outlives ALTER USER | fixed | `ConsoleServerTest.refusesScriptIfPasswordChangesDuringLogin` | [F43-console-login-outlives-password](F43-console-login-outlives-password.md) |
| F44 | A queued statement runs after its user was dropped or demoted | fixed | `QueuedAuthorizationTest` | [F44-dropped-user-creates-objects](F44-dropped-user-creates-objects.md) |
| F45 | A dropped user's client that does not read keeps its cursors | fixed | `SecuredClientTest.closesCursorsOfDroppedUserWhoseClientDoesNotRead`, `ConsoleServerTest.endsScriptOfDroppedUserWhoseClientDoesNotRead` | [F45-unread-session-outlives-user](F45-unread-session-outlives-user.md) |
| F46 | A case-insensitive pattern never compiles | fixed | `WindowExamplesTest.compilesCaseInsensitiveClassesOfAllCharacters` | [F46-regex-case-folding-loop](F46-regex-case-folding-loop.md) |
| F47 | A new leader that reaches no worker keeps its lease | fixed | `AvailabilityTest.replacesLeaderThatHasNeverHeardFromAWorker` | [F47-leader-never-heard-workers](F47-leader-never-heard-workers.md) |
| F48 | Statements hang if the leader cannot connect to a worker whose heartbeats arrive | fixed | `AvailabilityTest.recordsStatementsWhileTheLeaderCannotConnectToWorkers` | [F48-leader-to-worker-cut](F48-leader-to-worker-cut.md) |
| F49 | Two processes with one worker ID stall the cluster | fixed | `AvailabilityTest.endsASecondProcessWithTheIdOfARunningWorker`, `endsAPausedWorkerThatHasBeenReplaced` | [F49-duplicate-worker-id](F49-duplicate-worker-id.md) |
| F50 | Connections through a standby hang on a paused leader | fixed | `JdbcClientTest.standbyClosesForwardedConnectionWhenLeaderChanges` | [F50-forwarded-session-outlives-leader](F50-forwarded-session-outlives-leader.md) |
| F51 | A start during a reassignment sets `min.insync.replicas=3` | fixed | `TopicCorrectionTest.keepsMinimumOfInSyncReplicasDuringReassignment` | [F51-reassignment-raises-min-isr](F51-reassignment-raises-min-isr.md) |
| F52 | One query's unavailable result topic stalls the table's other queries, and `DROP QUERY` fails | open | none yet |  |
| F53 | A live query merges into a primary that is far behind | fixed | `DataflowMergeTest.keepsALiveQueryOutOfAPrimaryThatIsBehind` | [F53-merge-into-slow-primary-stalls](F53-merge-into-slow-primary-stalls.md) |
| F54 | Plain Avro records on an avro-confluent topic stall the table | partly fixed | `SchemaEvolutionTest.keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog` | [F54-unframed-records-stall-table](F54-unframed-records-stall-table.md) |
| F55 | A preview of a join with `LIMIT 10` ends the coordinator with `OutOfMemoryError` | open | none yet |  |
| F56 | So does `ORDER BY` on 99,000 rows of 43 columns | open | none yet |  |
| F57 | Archiving a compressed backlog exhausts the coordinator's heap | fixed | `RetentionTest.limitsTheDecompressedSizeOfATransaction` | [F57-archive-exhausts-heap](F57-archive-exhausts-heap.md) |
| F58 | The write-ahead log restores deleted segments | fixed | `WriteAheadRecoveryTest.restoresNoDeletedSegment` | [F58-wal-restores-deleted-segments](F58-wal-restores-deleted-segments.md) |
| F59 | An interrupted purge leaves a hidden query | fixed | `DataflowMergeTest.leavesNoHiddenQueryIfTheLeaderFailsDuringAPurge` | [F59-interrupted-purge-leaves-hidden-query](F59-interrupted-purge-leaves-hidden-query.md) |
| F60 | On an idle stream, a suspended query can be neither replaced nor resumed from 'latest' | fixed | `QuerySuccessionTest.succeedsAQueryThatWasSuspendedOnAnIdleStream` | [F60-suspended-on-idle-stream](F60-suspended-on-idle-stream.md) |
| F61 | apply cannot replace a failed query | fixed | `QuerySuccessionTest.replacesAFailedQueryInADryRun` | [F61-apply-cannot-replace-failed-query](F61-apply-cannot-replace-failed-query.md) |
| F62 | `apply --prune` never drops a renamed reference table | open | none yet |  |
| F63 | A refused option of `cluster start` is stored | fixed | `LocalClusterTest.storesNoOptionOfFailedFirstStart` | [F63-failed-start-keeps-bad-option](F63-failed-start-keeps-bad-option.md) |
| F64 | After a JSON column's type changes, every `SELECT` of the query fails with `XX001` | open | none yet |  |
| F65 | Describe answers NoData, and rows follow | fixed | `PreparedStatementTest.describesAStatementWhoseParameterNeedsACertainForm`, `reportsTheErrorOfAQueryThatCannotBeDescribed` | [F65-describe-reports-no-columns](F65-describe-reports-no-columns.md) |
| F66 | A FETCH with a protocol row limit closes its cursor | fixed | `PreparedStatementTest.continuesACursorAfterAFetchWithARowLimit` | [F66-fetchrow-closes-cursor](F66-fetchrow-closes-cursor.md) |
| N1 | A replacement that changes the gap of SESSION omits or repeats sessions | fixed | `QuerySuccessionTest.refusesToChangeTheGapOfSessions` | [N1-session-gap-replacement-loses-rows](N1-session-gap-replacement-loses-rows.md) |
| N2 | Changing the size of windows that a join delays omits or repeats windows | fixed | `QuerySuccessionTest.omitsNoWindowThatAJoinHolds` | [N2-window-before-delayed-join-replacement](N2-window-before-delayed-join-replacement.md) |
| N3 | A replacement moves result keys to other partitions | fixed | `ResultRoutingTest.keepsEachKeyInItsPartitionAfterAReplacement` | [N3-replacement-moves-key-partition](N3-replacement-moves-key-partition.md) |
| N4 | Adding an unused column makes apply replace every join of the stream | fixed | `ApplyStatementTest.keepsJoinsUnionsAndRankingsWhenTheirStreamGainsAnUnusedColumn` | [N4-added-column-replaces-join](N4-added-column-replaces-join.md) |
| N5 | Windows after an inner interval join are partial at the start | fixed | `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow` | [N5-inner-join-partial-windows](N5-inner-join-partial-windows.md) |
| N6 | A window over other windows is partial at the start | fixed | `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow` | [N6-stacked-windows-partial-at-start](N6-stacked-windows-partial-at-start.md) |
| N7 | A join with a delayed right input omits its first windows | fixed | `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow` | [N7-delayed-right-input-omits-windows](N7-delayed-right-input-omits-windows.md) |
| N8 | An ASOF JOIN below a stacked window matches rows that violate its condition | fixed | `WindowExamplesTest.joinsWindowResultsByTheirOwnTimeBelowAnotherWindow` | [N8-asof-below-stacked-window](N8-asof-below-stacked-window.md) |
| N9 | After ADD COLUMN, a view over a SELECT * query loses its column list | fixed | `DefinitionStatementsTest.hidesAnAddedColumnFromAViewOverAQuery` | [N9-view-over-query-loses-columns](N9-view-over-query-loses-columns.md) |
| N10 | A query with a newly ambiguous name no longer protects its functions and views | fixed | `DefinitionStatementsTest.protectsTheDependenciesOfAQueryThatAnAddedColumnMakesAmbiguous` | [N10-dependents-not-detected](N10-dependents-not-detected.md) |
| N11 | An added column changes what the name of a running query means | fixed | `DefinitionStatementsTest.keepsTheMeaningOfAQueryWhoseNameAnAddedColumnHas` | [N11-added-column-changes-read-query](N11-added-column-changes-read-query.md) |
| N12 | A schema that the catalog has is recorded as missing | fixed | `RegistryClientTest.neverRecordsAStoredSchemaAsMissing` | [N12-stored-schema-recorded-as-missing](N12-stored-schema-recorded-as-missing.md) |
| N13 | One "not found" answer rejects valid records | fixed | `SchemaEvolutionTest.rejectsNoRecordWhoseSchemaEitherLookupFinds` | [N13-one-answer-rejects-records](N13-one-answer-rejects-records.md) |
| N14 | COPY in CSV with a backslash as ESCAPE decodes control characters | fixed | `ReferenceStatementsTest.appliesCsvEscapeOnlyToQuotedQuotesAndEscapes` | [N14-copy-escape-changes-values](N14-copy-escape-changes-values.md) |
| N15 | A query whose columns once changed refuses valid positions during a recovery | fixed | `ChangedResultsTest.resumesAfterAChangeOfColumnsWhileNoTaskReports` | [N15-recovery-refuses-valid-position](N15-recovery-refuses-valid-position.md) |
| N16 | A refused replacement registers its schema | open | none yet |  |
| N17 | A result in early 2262 makes its query unreadable | open | none yet |  |
| N18 | A configured cluster overrides the flag `--data-dir` | fixed | `ConfiguredDefaultsTest.prefersClusterOfFlagToConfiguredCluster` | [N18-data-dir-flag-loses-to-variable](N18-data-dir-flag-loses-to-variable.md) |
| N19 | `verify --query` fails once retention has passed another query's start | open | none yet |  |
| N20 | `audit --from --to` ends before the range does, and passes | open | none yet |  |
| N21 | `audit` omits the records that only a merged dataflow has read, and passes | open | none yet |  |
| N22 | `audit` hashes every row whose first timestamp is NULL into each range | open | none yet |  |
| N23 | After an upgrade from 0.1.0, arrival bounds reject records that it would have accepted | open | none yet |  |
| N24 | After an upgrade from 0.1.0, `apply` refuses an unchanged table with a quoted column | open | none yet |  |
| N25 | `apply --prune` cannot turn a view into a query of the same name | open | none yet |  |
| N26 | After a timeout, a portal's next fetch reports a successful end | fixed | `SocketClientTest.refusesToContinueAPortalThatHasFailed` | [N26-failed-portal-reports-end](N26-failed-portal-reports-end.md) |
| C1 | A text selection freezes the console's updates without a mark | open | none yet |  |
| C2 | The editor runs every statement although one is selected | open | none yet |  |
| C3 | A script or `SELECT` that is cut short looks complete | open | none yet |  |
| C4 | Tables and charts omit rows without a note | open | none yet |  |
| C5 | Charts round values, and read text as markup | open | none yet |  |
| C6 | Candles choose the wrong columns, and different keys share a series | open | none yet |  |
| C7 | A subscription looks current while the coordinator is paused | open | none yet |  |
| C8 | The filter and the order of late records are wrong | open | none yet |  |
| C9 | Stale panels, lost drafts, and rates and lag that are shown as 0 | open | none yet |  |
| L1 | A query that is suspended after two pending replacements resumes with a gap | fixed | `QuerySuccessionTest.resumesAtTheSuspensionAfterTwoPendingReplacements` | [L1-gap-after-two-pending-replacements](L1-gap-after-two-pending-replacements.md) |
| L2 | Further faults of replacements, merges and side-output ownership | open | none yet |  |
| L2a | Merges during a purge, a failed primary, and saved state from two dataflows | fixed | `DataflowMergeTest.readsTheSavedStateThatWasWrittenLastWhateverItsGeneration` | [L2a-merges-between-removals-and-saves](L2a-merges-between-removals-and-saves.md) |
| L3 | Leads about the archive and saved state | partly fixed | `RetentionTest.keepsTheRecordsThatExpireDuringARecovery` | [L3-archive-leads](L3-archive-leads.md) |
| L3t | Topics keep too few replicas if brokers register late | fixed | `JoiningBrokerTest.replicatesTopicsToBrokerThatRegistersLate` | [L3t-too-few-replicas-while-brokers-register](L3t-too-few-replicas-while-brokers-register.md) |
| L4 | A source or registry that is down delays other tables through shared loops and queues | partly fixed | `SourceOutageTest.recordsOtherUpdatesWhileOneWaitsForItsSource`; expected failure `runsOtherStatementsWhileOneWaitsForItsSource` | [L4-shared-queues](L4-shared-queues.md) |
| L4r | The registry client does not try the next URL after a 5xx answer | fixed | `RegistryClientTest.triesTheNextUrlAfterAServerError` | [L4r-registry-failover](L4r-registry-failover.md) |
| L5 | The nodes of `demo`, or of a copy, join a real cluster | fixed | `ConfiguredDefaultsTest.selectsNoClusterForDemoOrBenchFromGeneralSettings` | [L5-foreign-nodes-join](L5-foreign-nodes-join.md) |
| L6 | `audit` counts records twice, and passes or hashes what it could not check | open | none yet |  |
| L7 | Wrong results of `LOG`, `REGEXP_REPLACE` and `COMPARE QUERY`; parameters that select the wrong rows or fail | open | none yet |  |
| L7a | LOG is inexact at powers, and REGEXP_REPLACE differs from RE2 | fixed | `WindowExamplesTest.computesExactLogarithmsOfPowers` | [L7a-logarithm-and-empty-matches](L7a-logarithm-and-empty-matches.md) |
| L8 | Other omitted imports, map entry indexes and arrays of empty items | fixed | `AvroInputTest.readsArraysOfItemsWithoutBytes` | [L8-other-schema-types](L8-other-schema-types.md) |
| L9 | Time ranges, subscriptions and cursors end wrongly after a gap, a drop or retention | open | none yet |  |
| L10 | The SQL client ignores PGSSLMODE, and prints passwords | fixed | `SqlUrlTest`, `ConsoleServerTest.logsAndDelaysFailedLogins`, `SystemTablesTest.refusesFilesAndJavaObjects` | [L10-client-trust-and-passwords](L10-client-trust-and-passwords.md) |
| L11 | The bundled broker is open although the cluster has credentials; a demoted administrator's queued change runs | open | none yet |  |
| L12 | A large statement ends the coordinator, and a wide query ends small workers | open | none yet |  |
| L13 | Stalls after a partial cut from the brokers, a reverted topic setting or a full disk | open | none yet |  |
| L14 | `APPLY` is limited to 1 MiB, the list of ACLs is incomplete, and `sql --url` refuses several hosts | open | none yet |  |
| K1 | Retention removes records that the archive does not protect | partly fixed | `RetentionTest.keepsTheRecordsThatExpireWhileNoCoordinatorRuns` | [K1-archive-limits](K1-archive-limits.md) |
| K2 | The records of a side-output pass expire | fixed | `SeveralStreamsTest.keepsTheRecordsOfASideOutputPassWhileNoWorkerRuns` | [K2-side-output-pass-expires](K2-side-output-pass-expires.md) |
| K3 | Late records after a first query's look-back scan are missing | fixed | `QueryStatementsTest.latestFindsTheWatermarkBeforeALookBackOfLateRecords` | [K3-inexact-start-watermark](K3-inexact-start-watermark.md) |
| K4 | A failed query that is dropped or replaced can leave its partitions ending at different times | partly fixed | `QueryFailureTest.refusesADropUntilEveryPartitionIsComplete` | [K4-failed-query-partial-output](K4-failed-query-partial-output.md) |
| K5 | Three bundled brokers on one machine do not sync | fixed | `BrokerPropertiesTest.syncsEachWriteOfReplicatedBroker` | [K5-bundled-quorum-does-not-sync](K5-bundled-quorum-does-not-sync.md) |
| K6 | A crash of all brokers committed half of a transaction (seed 21: 1,494 duplicates), or omits a marker | open | none yet |  |
| K7 | `ADVANCE WATERMARK` on a truncated partition that has had no record since hides the truncation | open | none yet |  |
| K8 | A query whose checkpoint fits neither memory nor disk loses its state | open | none yet |  |
| K9 | A producer just beyond `'max-future-skew'` fills a partition's 512 arrival bounds in minutes | open | none yet |  |
| K10 | Simulation seed 9500282 lacks a rejected record | cannot happen | `SideOutputOwnershipTest.commitsEachRecordOnceAcrossCatchUpsMergesAndDrops` | [K10-seed-9500282](K10-seed-9500282.md) |
| K11 | After a broker's restart, 'idle-timeout' makes a punctual producer's records late | fixed | `IdleTimeoutTest.waitsForTheBackoffOfAStockProducer`, `waitsForTheRequestTimeoutOfAProducerWhoseBrokerFellSilent`, `waitsForProducersAfterAnOutageThatNoLeaderSaw` | [K11-outage-counts-as-idleness](K11-outage-counts-as-idleness.md) |
| K12 | Stored queries keep an earlier release's wrong results | partly fixed | `DefinitionStatementsTest.correctsThePlanOfAnEarlierReleaseWithoutAStatement` | [K12-outdated-stored-plans](K12-outdated-stored-plans.md) |
| K13 | Time zone rules come from each node's JDK | fixed | `WindowExamplesTest.takesZoneRulesFromTheReleaseInsteadOfTheJdk` | [K13-zone-rules-of-the-jdk](K13-zone-rules-of-the-jdk.md) |
| K14 | A lost record can lie after the declared gap | fixed | `GapEndTest.resumesAboveALostRecordThatWasAheadOfItsTimestamp` | [K14-gap-end-is-an-estimate](K14-gap-end-is-an-estimate.md) |
| K15 | 'latest' trusts the coordinator's clock | fixed | `QueryStartTest.startsAboveTheNewestEventWhenTheClockIsSetBack` | [K15-latest-trusts-the-clock](K15-latest-trusts-the-clock.md) |
| K16 | Clients outside UTC read shifted timestamps | open | expected failure `PreparedStatementTest.returnsTheSameInstantToAClientOutsideUtc` | [K16-timestamps-without-zone](K16-timestamps-without-zone.md) |
| K17 | A time range assumes that removed records do not matter | fixed | `CompleteAnswersTest.refusesARangeWithRemovedRowsBeforeALateRecord` | [K17-range-assumes-removed-records](K17-range-assumes-removed-records.md) |
| K18 | A query that is resumed after its topic was deleted repeats its last seconds | fixed | `QueryFailureTest.repeatsNoRowOfADeletedTopic` | [K18-deleted-topic-repeats-rows](K18-deleted-topic-repeats-rows.md) |
| K19 | A partition that is added after a drop makes the reference disagree with the dropped query's output | open | none yet |  |
| K20 | On a `CreateTime` topic, a record that is dated in the future but first read much later makes punctual records late | open | none yet |  |
| K21 | Parse, Bind and ReadyForQuery deviate from PostgreSQL; history, status and bench omit entries | partly fixed | `SocketClientTest.refusesASecondStatementOrPortalWithTheSameName`; expected failure `reportsAFailedTransactionBlock` | [K21-protocol-and-history-details](K21-protocol-and-history-details.md) |
| K22 | Overload ends all output | open | none yet |  |
| K23 | Under a fetch quota, lag adds readers, which adds lag | open | none yet |  |
| K24 | Under a request quota on a loaded machine, output and statements had not resumed after four minutes | open | none yet |  |
| K25 | A link between two workers that stays broken stalls output at every retry | open | none yet |  |
| K26 | Queries stay suspended after a failed worker returns | fixed | `MemoryLimitTest.resumesQueriesThatTheSurvivorsOfAFailureCouldNotHold` | [K26-suspended-after-worker-failure](K26-suspended-after-worker-failure.md) |
| K27 | A rebuild whose checkpoint exceeds the merge timeout never takes effect | fixed | `QueryReplacementTest.switchesAtAWindowBoundaryAlthoughTheMergeTimesOut` | [K27-rebuild-never-switches](K27-rebuild-never-switches.md) |
| K28 | A failed spill disk restarts the dataflow until the disk works | open | none yet |  |
| K29 | Garbage with ever new registry IDs holds the watermark and grows the catalog | fixed | `SchemaEvolutionTest.keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog` | [K29-ever-new-schema-ids](K29-ever-new-schema-ids.md) |
| K30 | With slow transaction markers, statements queue behind holds for 70 to 120 s | open | none yet |  |
| K31 | Unexplained stalls after broker faults, and recoveries without a fault | open | none yet |  |
| K32 | Buffers and key caches lie outside the memory account, so a query can exhaust the heap | open | none yet |  |
| K33 | One step can be of any size: all rows of one timestamp with several streams or a `RANGE` frame, a large window that feeds another, or one group's distinct values | open | none yet |  |
| K34 | After an upgrade from 0.1.0, a Kafka leader change just before the stop can look like a truncation, and fail the queries | open | none yet |  |
| K35 | Versions of reference tables and replaced queries, and side-output ranges, grow without bound in every node's catalog | open | none yet |  |
| K36 | `verify` ran out of a 400 MB heap on 30 million events | open | none yet |  |
| K37 | A SQL administrator can make every node read its files and variables, and connect to any address | open | none yet |  |
| K38 | Results take over 2 s between faults | open | none yet |  |
| K39 | With default options, 200 workers began with too few tasks, had three false takeovers and a p99 of 17 s | open | none yet |  |
| K40 | The default local cluster had a p99 of 4.6 s in one run of three, and brokers with logs on disk 2.7 s at 400,000 events/s | open | none yet |  |
| K41 | One query's failure restarts its whole dataflow and the standby, for 2 to 7 s | open | none yet |  |
| K42 | Recovery has become slower | open | none yet |  |
| K43 | Memory tests were given larger heaps and less input | open | none yet |  |
| K44 | The simulation omits comparisons and faults that it once had | open | none yet |  |
| K45 | Several tests accept more than they once did | open | none yet |  |
| K46 | CI runs 3 of 41 fault kinds on real processes, with no standby | open | none yet |  |
| K47 | The documents contradict each other in the places that end `PROMISES.md` | open | none yet |  |
