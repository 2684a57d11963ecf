# Bugs

F, C and N are finds of independent tests: C in the console, and N after 0.2.0 was released. L are their leads, and K come from the project's own record.
A letter after the number marks a related bug that was found during a fix. The test of an open bug is an expected failure.

| Number | Bug | State | Test | Journal |
| --- | --- | --- | --- | --- |
| F1 | A replacement with a union over the same EMA fails every query of the table | fixed | `QuerySuccessionTest.rebuildsAnOperatorWhosePlacementAUnionChanges` | [F1-union-replacement-fails-table](bugs/F1-union-replacement-fails-table.md) |
| F2 | A query that is suspended at its merge never saves its state | fixed | `DataflowMergeTest.savesTheStateOfAQueryThatIsSuspendedAtItsMerge` | [F2-suspension-at-merge-loses-state](bugs/F2-suspension-at-merge-loses-state.md) |
| F3 | Dropping a slow query loses the side outputs of a faster one | fixed | `SideOutputOwnershipTest.commitsWhatAMergedQueryHasSkippedBeforeASlowOwnerReadsIt` | [F3-dropped-catch-up-loses-late-records](bugs/F3-dropped-catch-up-loses-late-records.md) |
| F4 | A union hides a changed join delay | fixed | `QuerySuccessionTest.refusesToChangeTheJoinDelayOfAnyBranch` | [F4-union-hides-changed-join-delay](bugs/F4-union-hides-changed-join-delay.md) |
| F5 | A first query with a future start delays 'latest' | fixed | `QueryStartTest.startsAtLatestBesideAQueryWithAFutureStart` | [F5-future-start-delays-latest](bugs/F5-future-start-delays-latest.md) |
| F6 | The outage of one stream's Kafka cluster stops the archive of another | fixed | `RetentionTest.keepsTheRecordsOfAStreamWhileAnotherIsUnreachable` | [F6-remote-outage-stops-archive](bugs/F6-remote-outage-stops-archive.md) |
| F6a | A partition without a leader stops the archive of all others | fixed | `RetentionTest.keepsTheRecordsOfAPartitionWhileAnotherHasNoLeader` | [F6a-offline-partition-stops-archive](bugs/F6a-offline-partition-stops-archive.md) |
| F7 | The outage of another table's Kafka cluster makes a new partition's records late | fixed | `SourceOutageTest.noticesANewPartitionOfAnotherTable` | [F7-remote-outage-delays-new-partition](bugs/F7-remote-outage-delays-new-partition.md) |
| F8 | Records behind an open transaction are not archived | fixed | `RetentionTest.keepsTheRecordsBehindAnOpenTransaction` | [F8-open-transaction-defeats-archive](bugs/F8-open-transaction-defeats-archive.md) |
| F9 | Compacted records are skipped once the topic is no longer compacted | fixed | `TopicSafetyTest.failsAReplayOfCompactedRecords` | [F9-reverted-compaction](bugs/F9-reverted-compaction.md) |
| F10 | RESUME AFTER GAP restarts below compacted records | fixed | `GapEndTest.resumesAboveTheLastCompactedRecord` | [F10-gap-before-compacted-records](bugs/F10-gap-before-compacted-records.md) |
| F11 | RESUME AFTER GAP ignores a partition without remaining rows | fixed | `GapEndTest.resumesAboveAPartitionWithoutRemainingRecords` | [F11-gap-ignores-emptied-partition](bugs/F11-gap-ignores-emptied-partition.md) |
| F12 | The archive hides a truncation of the source | fixed | `RetentionTest.replacesTheCopiesOfTruncatedRecords` | [F12-archive-hides-truncation](bugs/F12-archive-hides-truncation.md) |
| F13 | `bench` deletes the results of queries that it did not create | fixed | `ClusterOwnershipTest.benchDeletesOnlyItsOwnResults` | [F13-bench-deletes-user-results](bugs/F13-bench-deletes-user-results.md) |
| F14 | Commands on a stopped cluster reach another one on the same ports | fixed | `ClusterOwnershipTest.refusesStoppedClusterWhosePortsAnotherUses` | [F14-stopped-directory-reaches-other-cluster](bugs/F14-stopped-directory-reaches-other-cluster.md) |
| F14a | A running node uses another cluster's broker at its broker's address | fixed | `ForeignClusterTest.exitsWhenCatalogTopicIsReplaced` | [F14a-node-adopts-foreign-catalog](bugs/F14a-node-adopts-foreign-catalog.md) |
| F15 | Commands on a copy of a running cluster's directory act on the original | fixed | `ClusterOwnershipTest.findsNoProcessThroughCopiedDirectory` | [F15-stop-on-copy-kills-original](bugs/F15-stop-on-copy-kills-original.md) |
| F15a | A restored data directory uses the original's credentials | fixed | `MovedDirectoryTest.movesOnlyThePathsInsideTheDataDirectory` | [F15a-copy-uses-original-credentials](bugs/F15a-copy-uses-original-credentials.md) |
| F16 | A starting copy of a cluster forwards SQL to the original | fixed | `ForeignClusterTest.forwardsNoConnectionFromCopyToOriginal` | [F16-restored-copy-forwards-sql](bugs/F16-restored-copy-forwards-sql.md) |
| F17 | COPY drops blank rows, and stores escapes undecoded | fixed | `ReferenceStatementsTest.reloadsBlankValuesAndValuesThatResembleMarkers` | [F17-copy-silent-changes](bugs/F17-copy-silent-changes.md) |
| F18 | Saved state goes to the wrong branch of a union | fixed | `QuerySuccessionTest.restoresSavedStateIntoReorderedOrFewerBranches` | [F18-saved-state-restored-by-position](bugs/F18-saved-state-restored-by-position.md) |
| F19 | Replacing a suspended or failed join or union with other windows repeats rows | fixed | `QuerySuccessionTest.changesTheWindowsOfAStoppedQueryWithoutGapOrDuplicate` | [F19-suspended-replacement-repeats-rows](bugs/F19-suspended-replacement-repeats-rows.md) |
| F19a | A replacement omits a window whose result a join delays | fixed | `QuerySuccessionTest.omitsNoWindowThatAJoinHolds` | [F19a-delayed-window-omitted](bugs/F19a-delayed-window-omitted.md) |
| F19b | A query is suspended for a limit that a statement has just raised | fixed | `RandomSuccessionTest.givesEachSourceRowOneResultInEachBranch` | [F19b-suspended-for-a-raised-limit](bugs/F19b-suspended-for-a-raised-limit.md) |
| F19c | The replacement of a suspended query is suspended again before its switch | fixed | `QuerySuccessionTest.reachesADeferredSwitchAlthoughTheOldDefinitionExceedsTheLimits` | [F19c-deferred-switch-suspended-again](bugs/F19c-deferred-switch-suspended-again.md) |
| F20 | A replacement undoes an earlier 'state' = 'empty' | fixed | `QuerySuccessionTest.countsNoRowFromBeforeAResetAgain` | [F20-empty-state-start-forgotten](bugs/F20-empty-state-start-forgotten.md) |
| F21 | A reference change stays deferred to the time of a dropped query | fixed | `ReferenceChangeTest.appliesAChangeAtOnceAfterTheQueryThatWasAheadIsDropped` | [F21-reference-update-deferred](bugs/F21-reference-update-deferred.md) |
| F22 | A google.type.Money field is read as NULLs | fixed | `ProtobufInputTest.readsStandardTypesWhoseFilesTheRegistryOmits` | [F22-protobuf-standard-imports](bugs/F22-protobuf-standard-imports.md) |
| F23 | An Avro decimal whose scale exceeds its precision is read as text | fixed | `AvroInputTest.readsDecimalWhateverItsPrecision` | [F23-avro-decimal-read-as-text](bugs/F23-avro-decimal-read-as-text.md) |
| F24 | A second ROW_NUMBER breaks ties by the first one's ranking | fixed | `WindowExamplesTest.breaksTiesOfEachRankingByEventOrder` | [F24-second-ranking-ties](bugs/F24-second-ranking-ties.md) |
| F25 | FILTER does not guard an aggregate's second argument | fixed | `WindowExamplesTest.evaluatesNoArgumentOfARowThatFilterExcludes` | [F25-filter-second-argument](bugs/F25-filter-second-argument.md) |
| F26 | A RANGE frame over window_start measures window_end | fixed | `WindowExamplesTest.measuresARangeFrameInItsSortKeyAcrossClockChanges` | [F26-range-over-window-start](bugs/F26-range-over-window-start.md) |
| F27 | ILIKE is FALSE for strings for which LIKE is TRUE | fixed | `WindowExamplesTest.foldsEachCharacterOfIlikeByItself` | [F27-ilike-case-folding](bugs/F27-ilike-case-folding.md) |
| F28 | A prepared statement returns values under its old columns | fixed | `PreparedStatementTest.makesTheDriverPrepareAgainAfterTheColumnsHaveChanged` | [F28-prepared-stale-columns](bugs/F28-prepared-stale-columns.md) |
| F29 | A subscription on a deposed leader returns Avro rows with exchanged values | fixed | `ChangedResultsTest.refusesRowsOfAReplacementThatAnotherLeaderRecorded` | [F29-deposed-leader-misreads-avro](bugs/F29-deposed-leader-misreads-avro.md) |
| F29a | After RESUME AFTER GAP, earlier Avro rows are decoded with the current columns | fixed | `ChangedResultsTest.refusesRowsOfADefinitionThatAGapHasRemoved` | [F29a-gap-forgets-earlier-columns](bugs/F29a-gap-forgets-earlier-columns.md) |
| F30 | A whole NUMERIC parameter divides as an integer | fixed | `PreparedStatementTest.keepsTheDeclaredType`, `keepsTheDeclaredTypeInAnUpdate`, `keepsTheInferredType` | [F30-numeric-parameter-integer-division](bugs/F30-numeric-parameter-integer-division.md) |
| F31 | A NULL parameter loses its declared type | fixed | `PreparedStatementTest.keepsTheDeclaredType` | [F31-null-parameter-loses-type](bugs/F31-null-parameter-loses-type.md) |
| F32 | An open transaction in one partition truncates a time range in the others | fixed | `CompleteAnswersTest.refusesAnOpenRangeWhoseRowsATransactionHides` | [F32-open-range-truncated-by-transaction](bugs/F32-open-range-truncated-by-transaction.md) |
| F33 | A time bound in a zone or with an optional parameter runs as a preview | fixed | `CompleteAnswersTest.derivesARangeFromAnIndirectBound` | [F33-time-bound-becomes-preview](bugs/F33-time-bound-becomes-preview.md) |
| F34 | A burst of late records makes a preview omit rows after its start | fixed | `CompleteAnswersTest.previewsEveryWindowAfterItsStartDespiteLateRecords` | [F34-preview-starts-in-late-burst](bugs/F34-preview-starts-in-late-burst.md) |
| F35 | A time range lacks removed rows if the oldest retained record is late | fixed | `CompleteAnswersTest.refusesARangeWithRemovedRowsBeforeALateRecord` | [F35-removed-range-without-notice](bugs/F35-removed-range-without-notice.md) |
| F36 | `bullpen sql` prints no notice of a COPY | fixed | `ClientDriversTest.printsNoticesOfCopyApartFromItsData` | [F36-copy-omits-notices](bugs/F36-copy-omits-notices.md) |
| F37 | `verify` passes without a late record of a suspended or unsampled query | fixed | `OutputVerifierTest.requiresSideRecordsOfSuspendedQueries` | [F37-verify-ignores-missing-late-record](bugs/F37-verify-ignores-missing-late-record.md) |
| F38 | `verify` fails on a late record whose source record has expired | fixed | `OutputVerifierTest.namesSideRecordsOfExpiredInputAsNotCompared` | [F38-verify-old-late-records](bugs/F38-verify-old-late-records.md) |
| F39 | `reference` prints only the rows of the newest version | fixed | `ExpectedRowsTest.printsTheRowsOfEveryVersion` | [F39-reference-omits-earlier-versions](bugs/F39-reference-omits-earlier-versions.md) |
| F40 | The hash of a time range includes all rows of a replaced definition | fixed | `AuditTest.keepsTheHashOfAFinalRangeAfterAReplacement` | [F40-audit-range-hashes-replaced-rows](bugs/F40-audit-range-hashes-replaced-rows.md) |
| F41 | `bullpen test` ignores an expected row of NULLs | fixed | `TestCommandTest.expectsSavedRowsThatResemblePaddingOrTheHeader` | [F41-test-ignores-null-rows](bugs/F41-test-ignores-null-rows.md) |
| F42 | A join with a larger table hides the share of late and rejected records | fixed | `ConsoleServerTest.exportsTheRecordCountsOfEachJoinedTableSinceTheRecovery` | [F42-late-alert-diluted-by-join](bugs/F42-late-alert-diluted-by-join.md) |
| F43 | An HTTPS login with the old password outlives ALTER USER | fixed | `ConsoleServerTest.refusesScriptIfPasswordChangesDuringLogin` | [F43-console-login-outlives-password](bugs/F43-console-login-outlives-password.md) |
| F44 | A queued statement runs after its user was dropped or demoted | fixed | `QueuedAuthorizationTest` | [F44-dropped-user-creates-objects](bugs/F44-dropped-user-creates-objects.md) |
| F45 | A dropped user's client that does not read keeps its cursors | fixed | `SecuredClientTest.closesCursorsOfDroppedUserWhoseClientDoesNotRead`, `ConsoleServerTest.endsScriptOfDroppedUserWhoseClientDoesNotRead` | [F45-unread-session-outlives-user](bugs/F45-unread-session-outlives-user.md) |
| F46 | A case-insensitive pattern never compiles | fixed | `WindowExamplesTest.compilesCaseInsensitiveClassesOfAllCharacters` | [F46-regex-case-folding-loop](bugs/F46-regex-case-folding-loop.md) |
| F47 | A new leader that reaches no worker keeps its lease | fixed | `AvailabilityTest.replacesLeaderThatHasNeverHeardFromAWorker` | [F47-leader-never-heard-workers](bugs/F47-leader-never-heard-workers.md) |
| F48 | Statements hang if the leader cannot connect to a worker whose heartbeats arrive | fixed | `AvailabilityTest.recordsStatementsWhileTheLeaderCannotConnectToWorkers` | [F48-leader-to-worker-cut](bugs/F48-leader-to-worker-cut.md) |
| F49 | Two processes with one worker ID stall the cluster | fixed | `AvailabilityTest.endsASecondProcessWithTheIdOfARunningWorker`, `endsAPausedWorkerThatHasBeenReplaced` | [F49-duplicate-worker-id](bugs/F49-duplicate-worker-id.md) |
| F50 | Connections through a standby hang on a paused leader | fixed | `JdbcClientTest.standbyClosesForwardedConnectionWhenLeaderChanges` | [F50-forwarded-session-outlives-leader](bugs/F50-forwarded-session-outlives-leader.md) |
| F51 | A start during a reassignment sets `min.insync.replicas=3` | fixed | `TopicCorrectionTest.keepsMinimumOfInSyncReplicasDuringReassignment` | [F51-reassignment-raises-min-isr](bugs/F51-reassignment-raises-min-isr.md) |
| F52 | One query's unavailable result topic stalls the table's other queries | partly fixed | `BrokerFailureTest.fencesWritersWhoseMarkersAwaitTheReplicasOfOneTopic`, `QueryFailureTest.failsOnlyTheQueryWhoseTopicLacksReplicas`, `TopicIsolationTest` | [F52-unavailable-result-topic](bugs/F52-unavailable-result-topic.md) |
| F52a | A result topic that is too small for a marker stalls its table | open | expected failure `BrokerRestrictionTest.fencesAWriterWhoseTopicIsTooSmallForAMarker` | [F52a-topic-too-small-for-marker](bugs/F52a-topic-too-small-for-marker.md) |
| F53 | A live query merges into a primary that is far behind | fixed | `DataflowMergeTest.keepsALiveQueryOutOfAPrimaryThatIsBehind` | [F53-merge-into-slow-primary-stalls](bugs/F53-merge-into-slow-primary-stalls.md) |
| F53a | A live query merges into a primary dataflow that has just stalled | fixed | `DataflowMergeTest.keepsALiveQueryOutOfAPrimaryThatHasJustStalled` | [F53a-merge-into-stalled-primary](bugs/F53a-merge-into-stalled-primary.md) |
| F54 | Plain Avro records on an avro-confluent topic stall the table | partly fixed | `SchemaEvolutionTest.rejectsALargeBurstOfUnframedRecordsWithinSeconds`; expected failure `sendsFewerRequestsThanThereAreUnframedRecordsWithoutAListing` | [F54-unframed-records-stall-table](bugs/F54-unframed-records-stall-table.md) |
| F54a | A preview requests unknown schema IDs one at a time | fixed | `CompleteAnswersTest.previewsUnframedRecordsWithoutARegistryRequestForEach` | [F54a-preview-requests-each-schema-id](bugs/F54a-preview-requests-each-schema-id.md) |
| F55 | A preview of a join exhausts the coordinator's heap | fixed | `ReadMemoryTest.limitsTheOutputOfOneStep` | [F55-preview-join-crashes-coordinator](bugs/F55-preview-join-crashes-coordinator.md) |
| F55a | Computed strings of one batch can exhaust the coordinator's heap | fixed | `ReadMemoryTest.limitsTheComputedStringsOfOneBatch` | [F55a-computed-strings-exhaust-heap](bugs/F55a-computed-strings-exhaust-heap.md) |
| F56 | One ORDER BY of wide rows exhausts the coordinator's heap | fixed | `ReadMemoryTest.limitsTheBytesOfRetainedRows` | [F56-sort-exhausts-coordinator-heap](bugs/F56-sort-exhausts-coordinator-heap.md) |
| F57 | Archiving a compressed backlog exhausts the coordinator's heap | fixed | `RetentionTest.limitsTheDecompressedSizeOfATransaction` | [F57-archive-exhausts-heap](bugs/F57-archive-exhausts-heap.md) |
| F58 | The write-ahead log restores deleted segments | fixed | `WriteAheadRecoveryTest.restoresNoDeletedSegment` | [F58-wal-restores-deleted-segments](bugs/F58-wal-restores-deleted-segments.md) |
| F59 | An interrupted purge leaves a hidden query | fixed | `DataflowMergeTest.leavesNoHiddenQueryIfTheLeaderFailsDuringAPurge` | [F59-interrupted-purge-leaves-hidden-query](bugs/F59-interrupted-purge-leaves-hidden-query.md) |
| F60 | On an idle stream, a suspended query can be neither replaced nor resumed from 'latest' | fixed | `QuerySuccessionTest.succeedsAQueryThatWasSuspendedOnAnIdleStream` | [F60-suspended-on-idle-stream](bugs/F60-suspended-on-idle-stream.md) |
| F61 | apply cannot replace a failed query | fixed | `QuerySuccessionTest.replacesAFailedQueryInADryRun` | [F61-apply-cannot-replace-failed-query](bugs/F61-apply-cannot-replace-failed-query.md) |
| F62 | A reference table that a replaced definition read cannot be dropped | fixed | `QueryReplacementTest.dropsATableThatOnlyAReplacedDefinitionRead` | [F62-prune-never-drops-renamed-table](bugs/F62-prune-never-drops-renamed-table.md) |
| F63 | A refused option of `cluster start` is stored | fixed | `LocalClusterTest.storesNoOptionOfFailedFirstStart` | [F63-failed-start-keeps-bad-option](bugs/F63-failed-start-keeps-bad-option.md) |
| F64 | After a JSON column changes its type, the query cannot be read in SQL | fixed | `ChangedResultsTest.convertsEarlierJsonValuesOfAnotherType` | [F64-replaced-type-blocks-reading](bugs/F64-replaced-type-blocks-reading.md) |
| F65 | Describe answers NoData, and rows follow | fixed | `PreparedStatementTest.describesAStatementWhoseParameterNeedsACertainForm`, `reportsTheErrorOfAQueryThatCannotBeDescribed` | [F65-describe-reports-no-columns](bugs/F65-describe-reports-no-columns.md) |
| F66 | A FETCH with a protocol row limit closes its cursor | fixed | `PreparedStatementTest.continuesACursorAfterAFetchWithARowLimit` | [F66-fetchrow-closes-cursor](bugs/F66-fetchrow-closes-cursor.md) |
| C1 | Selected text freezes a page of the console | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C1-selection-freezes-page](bugs/C1-selection-freezes-page.md) |
| C2 | The editor runs statements outside the selection | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C2-editor-ignores-selection](bugs/C2-editor-ignores-selection.md) |
| C3 | A script that is cut short looks complete | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C3-interrupted-script-looks-complete](bugs/C3-interrupted-script-looks-complete.md) |
| C4 | A result omits its first rows, and charts omit rows silently | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C4-result-omits-first-rows](bugs/C4-result-omits-first-rows.md) |
| C5 | Tooltips round values and read names as markup | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C5-tooltip-rounds-values](bugs/C5-tooltip-rounds-values.md) |
| C6 | Charts use the wrong column and merge keys | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C6-chart-uses-wrong-columns](bugs/C6-chart-uses-wrong-columns.md) |
| C7 | A subscription looks current while the coordinator is paused | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C7-subscription-looks-current](bugs/C7-subscription-looks-current.md) |
| C8 | The filter and order of late records are wrong | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C8-late-record-filter](bugs/C8-late-record-filter.md) |
| C9 | Small errors of the console | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [C9-small-console-errors](bugs/C9-small-console-errors.md) |
| N1 | A replacement that changes the gap of SESSION omits or repeats sessions | fixed | `QuerySuccessionTest.refusesToChangeTheGapOfSessions` | [N1-session-gap-replacement-loses-rows](bugs/N1-session-gap-replacement-loses-rows.md) |
| N2 | Changing the size of windows that a join delays omits or repeats windows | fixed | `QuerySuccessionTest.omitsNoWindowThatAJoinHolds` | [N2-window-before-delayed-join-replacement](bugs/N2-window-before-delayed-join-replacement.md) |
| N3 | A replacement moves result keys to other partitions | fixed | `ResultRoutingTest.keepsEachKeyInItsPartitionAfterAReplacement` | [N3-replacement-moves-key-partition](bugs/N3-replacement-moves-key-partition.md) |
| N4 | Adding an unused column makes apply replace every join of the stream | fixed | `ApplyStatementTest.keepsJoinsUnionsAndRankingsWhenTheirStreamGainsAnUnusedColumn` | [N4-added-column-replaces-join](bugs/N4-added-column-replaces-join.md) |
| N5 | Windows after an inner interval join are partial at the start | fixed | `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow` | [N5-inner-join-partial-windows](bugs/N5-inner-join-partial-windows.md) |
| N6 | A window over other windows is partial at the start | fixed | `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow` | [N6-stacked-windows-partial-at-start](bugs/N6-stacked-windows-partial-at-start.md) |
| N7 | A join with a delayed right input omits its first windows | fixed | `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow` | [N7-delayed-right-input-omits-windows](bugs/N7-delayed-right-input-omits-windows.md) |
| N8 | An ASOF JOIN below a stacked window matches rows that violate its condition | fixed | `WindowExamplesTest.joinsWindowResultsByTheirOwnTimeBelowAnotherWindow` | [N8-asof-below-stacked-window](bugs/N8-asof-below-stacked-window.md) |
| N9 | After ADD COLUMN, a view over a SELECT * query loses its column list | fixed | `DefinitionStatementsTest.hidesAnAddedColumnFromAViewOverAQuery` | [N9-view-over-query-loses-columns](bugs/N9-view-over-query-loses-columns.md) |
| N10 | A query with a newly ambiguous name no longer protects its functions and views | fixed | `DefinitionStatementsTest.protectsTheDependenciesOfAQueryThatAnAddedColumnMakesAmbiguous` | [N10-dependents-not-detected](bugs/N10-dependents-not-detected.md) |
| N11 | An added column changes what the name of a running query means | fixed | `DefinitionStatementsTest.keepsTheMeaningOfAQueryWhoseNameAnAddedColumnHas` | [N11-added-column-changes-read-query](bugs/N11-added-column-changes-read-query.md) |
| N12 | A schema that the catalog has is recorded as missing | fixed | `RegistryClientTest.neverRecordsAStoredSchemaAsMissing` | [N12-stored-schema-recorded-as-missing](bugs/N12-stored-schema-recorded-as-missing.md) |
| N13 | One "not found" answer rejects valid records | fixed | `SchemaEvolutionTest.rejectsNoRecordWhoseSchemaEitherLookupFinds` | [N13-one-answer-rejects-records](bugs/N13-one-answer-rejects-records.md) |
| N14 | COPY in CSV with a backslash as ESCAPE decodes control characters | fixed | `ReferenceStatementsTest.appliesCsvEscapeOnlyToQuotedQuotesAndEscapes` | [N14-copy-escape-changes-values](bugs/N14-copy-escape-changes-values.md) |
| N15 | A query whose columns once changed refuses valid positions during a recovery | fixed | `ChangedResultsTest.resumesAfterAChangeOfColumnsWhileNoTaskReports` | [N15-recovery-refuses-valid-position](bugs/N15-recovery-refuses-valid-position.md) |
| N16 | A refused replacement registers its schema | fixed | `SchemaEvolutionTest.registersNoSchemaForARefusedReplacement` | [N16-refused-replacement-registers-schema](bugs/N16-refused-replacement-registers-schema.md) |
| N17 | A result with a timestamp in 2262 makes its query unreadable in SQL | fixed | `RowEncoderTest.readsBackTimestampsOutsideTheRangeOfInput` | [N17-year-2262-blocks-reading](bugs/N17-year-2262-blocks-reading.md) |
| N18 | A configured cluster overrides the flag `--data-dir` | fixed | `ConfiguredDefaultsTest.prefersClusterOfFlagToConfiguredCluster` | [N18-data-dir-flag-loses-to-variable](bugs/N18-data-dir-flag-loses-to-variable.md) |
| N18a | A configuration file's `url` overrides `BULLPEN_DATA_DIR` | fixed | `ConfiguredDefaultsTest.prefersLocalClusterOfVariableToClusterOfFile` | [N18a-file-overrides-data-directory-variable](bugs/N18a-file-overrides-data-directory-variable.md) |
| N19 | `verify --query` needs the expired input of other queries | fixed | `OutputVerifierTest.needsOnlyTheInputOfTheComparedQueries` | [N19-verify-query-needs-unrelated-history](bugs/N19-verify-query-needs-unrelated-history.md) |
| N20 | `audit` ends before the end of a range that was read as a backlog | fixed | `AuditTest.coversRecordsThatWereFetchedTogetherWithLaterOnes` | [N20-audit-range-ends-early](bugs/N20-audit-range-ends-early.md) |
| N21 | `audit` omits what only a merged dataflow has read | fixed | `AuditTest.coversRecordsThatOnlyAMergedDataflowHasRead` | [N21-audit-omits-merged-history](bugs/N21-audit-omits-merged-history.md) |
| N22 | The hash of every time range includes the rows with a NULL time | fixed | `AuditTest.assignsARowToOneRangeOrNamesItIfItsTimeIsNull` | [N22-audit-hash-includes-null-times](bugs/N22-audit-hash-includes-null-times.md) |
| N23 | Arrival bounds reject records from before an upgrade from 0.1.0 | fixed | `FastClockTest.boundsNoRecordThatPrecedesTheUpgradeFromTheFirstRelease` | [N23-upgrade-rejects-old-future-records](bugs/N23-upgrade-rejects-old-future-records.md) |
| N24 | After an upgrade from 0.1.0, `apply` refuses an unchanged table with a quoted column | fixed | `ApplyStatementTest.acceptsAColumnAsAnEarlierReleaseStoredIt` | [N24-apply-refuses-upgraded-table](bugs/N24-apply-refuses-upgraded-table.md) |
| N25 | `apply --prune` cannot turn a view into a query of the same name | fixed | `ApplyStatementTest.turnsAViewIntoAQueryOfTheSameName`, `changesTheKindOfAnObjectThatOthersRead` | [N25-apply-cannot-change-object-kind](bugs/N25-apply-cannot-change-object-kind.md) |
| N26 | After a timeout, a portal's next fetch reports a successful end | fixed | `SocketClientTest.refusesToContinueAPortalThatHasFailed` | [N26-failed-portal-reports-end](bugs/N26-failed-portal-reports-end.md) |
| N27 | A reference change moves earlier ones back to the position of a replay | fixed | `ReferenceChangeTest.keepsTheTimesOfChangesThatAReplayHasYetToReach` | [N27-reference-history-rewritten](bugs/N27-reference-history-rewritten.md) |
| N27a | A reference change just after RESUME AFTER GAP applies to earlier times | fixed | `GapEndTest.keepsTheReferenceHistoryOfPublishedResults` | [N27a-reference-change-after-gap](bugs/N27a-reference-change-after-gap.md) |
| N28 | A reference change applies from the suspension of its only reader | fixed | `ReferenceChangeTest.appliesAChangeAtTheCurrentTimeWhileItsOnlyReaderIsSuspended` | [N28-reference-change-backdated](bugs/N28-reference-change-backdated.md) |
| N29 | A replacement with other key columns is refused | fixed | `ResultRoutingTest.acceptsAReplacementThatReordersItsKeyColumns`, `keepsEachRecordKeyInItsPartitionWhenItsTypeChanges` | [N29-other-key-column-refused](bugs/N29-other-key-column-refused.md) |
| N30 | A replacement that changes the keys of SESSION omits or repeats sessions | fixed | `QuerySuccessionTest.refusesToChangeWhichRowsFormASession` | [N30-session-key-replacement](bugs/N30-session-key-replacement.md) |
| N31 | Replacing a stored ranking over a join keeps its partial first windows | fixed | `QuerySuccessionTest.distinguishesAStoredRankingThatBeginsWithPartialWindows` | [N31-stored-ranking-not-replaced](bugs/N31-stored-ranking-not-replaced.md) |
| N32 | A rebuild does not take effect while the primary dataflow awaits a later start | fixed | `QueryStartTest.switchesToARebuildWhileThePrimaryAwaitsItsStart`, `switchesToARebuildWhileThePrimaryIsBehind` | [N32-rebuild-waits-for-future-primary](bugs/N32-rebuild-waits-for-future-primary.md) |
| N33 | Frequent updates starve one whose source is slow | fixed | `SourceOutageTest.completesAnUpdateWithASlowSourceAmongFrequentOthers` | [N33-slow-update-starves](bugs/N33-slow-update-starves.md) |
| N34 | `cluster stop` through a symbolic link misses the nodes of an earlier release | fixed | `NodeProcessTest.findsProcessThroughSymbolicLink` | [N34-stop-misses-release-nodes](bugs/N34-stop-misses-release-nodes.md) |
| N35 | A second failed start does not store the size of the quorum that it created | fixed | `LocalClusterTest.storesSizeOfQuorumThatSecondFailedStartCreates` | [N35-second-failed-start-forgets-quorum](bugs/N35-second-failed-start-forgets-quorum.md) |
| N36 | An outage counts as idleness if the coordinator fails with the broker | fixed | `IdleTimeoutTest.waitsForTheRequestTimeoutIfTheCoordinatorFailedWithTheBroker` | [N36-leader-fails-with-broker](bugs/N36-leader-fails-with-broker.md) |
| N37 | `cluster start --data-dir` joins the cluster of a configured prefix | fixed | `ConfiguredDefaultsTest.keepsTheStoredPrefixOfAnExplicitDataDirectory` | [N37-start-takes-configured-prefix](bugs/N37-start-takes-configured-prefix.md) |
| N38 | After an upgrade, `apply` refuses an unchanged computed column | fixed | `ApplyStatementTest.acceptsAColumnAsAnEarlierReleaseStoredIt` | [N38-apply-refuses-computed-column](bugs/N38-apply-refuses-computed-column.md) |
| N39 | An upgrade that changes a time zone's rules commits one overlapping, partial window | fixed | `ZoneDatabaseTest.keepsTheJdksRulesForAnIdThatAnEarlierReleaseStored` | [N39-upgrade-changes-zone-rules](bugs/N39-upgrade-changes-zone-rules.md) |
| N40 | Long NUMERIC parameters fail beside a DECIMAL, and `LOG(10, 1e29)` is below 29 | fixed | `PreparedStatementTest.multipliesByAFloatThatIsSentAsNumeric`, `computesTheLogarithmOfEveryPowerOfTenExactly` | [N40-float-parameters-and-logarithms](bugs/N40-float-parameters-and-logarithms.md) |
| N41 | The readers of a `SELECT *` query lose its added columns | fixed | `DefinitionStatementsTest.exposesAnAddedColumnThroughAQueryWithAnOutdatedPlan` | [N41-added-column-hidden-from-readers](bugs/N41-added-column-hidden-from-readers.md) |
| N41a | An unnamed column after `*` hides added columns from a query's readers | fixed | `DefinitionStatementsTest.exposesAnAddedColumnThroughAQueryWithAnUnnamedColumn` | [N41a-unnamed-column-hides-additions](bugs/N41a-unnamed-column-hides-additions.md) |
| N42 | A replay accepts records that were rejected for a missing schema | fixed | `SchemaHistoryTest.keepsADecisionForTheRecordsBelowALaterCheckedRange` | [N42-checked-range-erases-missing-schema](bugs/N42-checked-range-erases-missing-schema.md) |
| N43 | `ORDER BY $1` with a BIGINT parameter does not sort | fixed | `PreparedStatementTest.sortsByThePositionInABigintParameter` | [N43-bigint-position-does-not-sort](bugs/N43-bigint-position-does-not-sort.md) |
| N44 | During a long stall, a coordinator outage shorter than the retention loses records | fixed | `RetentionTest.copiesALargeBacklogOnceTheStallHasLasted` | [N44-short-outage-loses-waiting-records](bugs/N44-short-outage-loses-waiting-records.md) |
| N45 | A query that starts above every compacted record fails | fixed | `CompactedStartTest.readsEveryRowOfAStartAboveTheCompactedOffsets` | [N45-start-above-compacted-offsets](bugs/N45-start-above-compacted-offsets.md) |
| N46 | A constant false filter in a union turns a preview into a replay | fixed | `ReplayStatementsTest.previewsTheNewestRowsBesideAnEmptyBranch` | [N46-constant-filter-becomes-replay](bugs/N46-constant-filter-becomes-replay.md) |
| N47 | A fast stream without a standing query has no preview | fixed | `ReadStatementsTest.previewsAStreamWithoutMarksAtTheRecordLimit` | [N47-fast-stream-has-no-preview](bugs/N47-fast-stream-has-no-preview.md) |
| N48 | A recent time range is refused on a CreateTime topic that has lost any record | partly fixed | `ReplayStatementsTest.returnsARecentRangeAfterOldRecordsHaveExpired`, `CompleteAnswersTest.returnsARangeThatBeginsAfterTheArrivalOfTheRemovedRecords`; expected failure `ReplayStatementsTest.returnsARecentRangeAfterOldRecordsWereDeleted` | [N48-recent-range-refused](bugs/N48-recent-range-refused.md) |
| N49 | Under a retention below ten minutes, a preview starts late and a recent range is refused | fixed | `CompleteAnswersTest.startsAtARecentCheckpointAfterRetentionHasPassedTheMarks`, `RecentOffsetsTest` | [N49-preview-skips-retained-rows](bugs/N49-preview-skips-retained-rows.md) |
| N50 | A replacement that changes a join or union below SESSION omits or repeats sessions | fixed | `QuerySuccessionTest.refusesToChangeAJoinOrUnionBelowASession` | [N50-session-input-replacement-loses-rows](bugs/N50-session-input-replacement-loses-rows.md) |
| N51 | A reference change just after RESUME applies from the suspension | fixed | `ReferenceChangeTest.appliesAChangeAtTheCurrentTimeWhileItsOnlyReaderResumes` | [N51-reference-update-after-resume-backdated](bugs/N51-reference-update-after-resume-backdated.md) |
| N52 | A reference change moves earlier ones back to the time of a delayed feed | fixed | `ReferenceChangeTest.keepsTheTimesOfChangesThatADelayedFeedHasYetToReach` | [N52-reference-history-lost-for-delayed-feed](bugs/N52-reference-history-lost-for-delayed-feed.md) |
| N53 | `audit` calls the records of a re-created topic accepted | fixed | `AuditTest.countsNoRecordOfARecreatedSourceTopic` | [N53-audit-passes-recreated-topic](bugs/N53-audit-passes-recreated-topic.md) |
| N54 | `RESUME AFTER GAP` changes the hash of a final range | fixed | `AuditTest.keepsTheHashOfAFinalRangeAfterAGap` | [N54-gap-changes-final-hash](bugs/N54-gap-changes-final-hash.md) |
| N55 | One click on Run executes a script twice | fixed | `ConsoleServerTest.acceptsAScriptTokenOnceAndNotAfterARestart` | [N55-console-repeats-statement](bugs/N55-console-repeats-statement.md) |
| N56 | A starting coordinator answers 401 to valid passwords | fixed | `ConsoleServerTest.judgesNoPasswordOfTheCatalogBeforeItIsLoaded` | [N56-restart-refuses-valid-password](bugs/N56-restart-refuses-valid-password.md) |
| N57 | Cursors on a reference table or a wide query exhaust the coordinator's heap | fixed | `ReadMemoryTest.keepsABatchWithinTheReservationOfItsReader` | [N57-cursors-exhaust-heap](bugs/N57-cursors-exhaust-heap.md) |
| N57a | Sorting a small reference table fails beside open cursors | fixed | `ReadMemoryTest.sortsASmallReferenceTableWhileOtherReadersHoldTheBudget`, `ReadMemoryTest.reservesAMebibyteForAReferenceCursorThatRetainsLess` | [N57a-small-reference-sort-refused](bugs/N57a-small-reference-sort-refused.md) |
| N58 | A `DATE` parameter becomes the previous day east of UTC | fixed | `PreparedStatementTest.takesTheWrittenDayOfADateParameter` | [N58-date-parameter-previous-day](bugs/N58-date-parameter-previous-day.md) |
| N59 | `DISTINCT ON ($1)` with a BIGINT position returns one row | fixed | `PreparedStatementTest.selectsDistinctRowsByThePositionInABigintParameter` | [N59-distinct-on-parameter](bugs/N59-distinct-on-parameter.md) |
| N59a | An expression in `ORDER BY` prefers an alias to the input column | fixed | `ReadStatementsTest.prefersAnInputColumnToAnAliasWithinASortExpression` | [N59a-sort-expression-uses-alias](bugs/N59a-sort-expression-uses-alias.md) |
| N59b | One alias in a sort expression makes all of its names aliases | fixed | `ReadStatementsTest.resolvesEachNameOfASortExpressionSeparately` | [N59b-sort-expression-mixes-names](bugs/N59b-sort-expression-mixes-names.md) |
| N60 | A prepared `FETCH` refuses a new cursor of the same name | fixed | `SocketClientTest.fetchesOtherColumnsOnlyForAClientThatDescribesThePortal` | [N60-prepared-fetch-new-cursor](bugs/N60-prepared-fetch-new-cursor.md) |
| N61 | After ADD COLUMN, a replacement of sessions over a join is refused | fixed | `QuerySuccessionTest.acceptsUnchangedSessionsOverAJoinAfterAnAddedColumn` | [N61-unchanged-session-replacement-refused](bugs/N61-unchanged-session-replacement-refused.md) |
| N62 | `audit` passes a time range whose records are all lost | fixed | `AuditTest.failsWhenAllRecordsOfTheTimeRangeAreLost` | [N62-audit-passes-lost-range](bugs/N62-audit-passes-lost-range.md) |
| N63 | A stalled join hides a missing late record from `verify` | fixed | `OutputVerifierTest.requiresSideRecordsThatOneJoinHasReadWhileAnotherIsStalled` | [N63-stalled-join-hides-missing-late-record](bugs/N63-stalled-join-hides-missing-late-record.md) |
| N64 | `verify` passes output that it could not compare | fixed | `OutputVerifierTest.failsIfAnOpenTransactionHidesStoredOutput` | [N64-verify-passes-unread-output](bugs/N64-verify-passes-unread-output.md) |
| N64a | `verify` treats a row that one partition omits as optional in all | fixed | `OutputVerifierTest.requiresTheRowsThatOnlyAnotherPartitionHadBeforeADeletion` | [N64a-verify-optional-in-all-partitions](bugs/N64a-verify-optional-in-all-partitions.md) |
| N65 | Valid records are rejected if the registry's listing omits their schema | fixed | `SchemaEvolutionTest.rejectsNoRecordOfAnUnlistedSchemaAboveManyUnknownIds` | [N65-listing-rejects-registered-schema](bugs/N65-listing-rejects-registered-schema.md) |
| N66 | A past start skips compacted rows that were dated ahead of their arrival | fixed | `CompactedStartTest.failsIfACompactedRecordCanFollowTheStart` | [N66-start-skips-compacted-rows](bugs/N66-start-skips-compacted-rows.md) |
| N67 | JDBC outside UTC shifts timestamps with nanoseconds | fixed | `PreparedStatementTest.exchangesInstantsWithAClientThatNamesItsTimeZone` | [N67-jdbc-shifts-nanosecond-timestamps](bugs/N67-jdbc-shifts-nanosecond-timestamps.md) |
| N68 | A time range fails for an evaluation error in a row that no result uses | fixed | `RangeErrorsTest.failsOnlyIfASelectedResultUsesTheRow` | [N68-range-fails-for-unrelated-error](bugs/N68-range-fails-for-unrelated-error.md) |
| N68a | A time range over nested frames can fail for an error that no result uses | partly fixed | `RangeErrorsTest.ignoresAnUnusedErrorBelowNestedFramesWithANewKey`, `ignoresAnUnusedErrorIfManyKeysAreNew`, `ignoresAnUnusedErrorWhoseKeyCombinesTheColumnsOfNewKeys` | [N68a-unused-error-below-nested-frames](bugs/N68a-unused-error-below-nested-frames.md) |
| N69 | RESUME AFTER GAP takes a deletion for an expiry, and ends the gap too early | fixed | `GapEndTest.resumesAboveDeletedRecordsThatPrecedeABackfillAcrossTheRetention` | [N69-gap-takes-deletion-for-expiry](bugs/N69-gap-takes-deletion-for-expiry.md) |
| N70 | After an upgrade, a replacement with daily windows in a revised zone waits for months | fixed | `RevisedZoneTest.refusesASwitchThatOutdatedRulesWouldDefer` | [N70-zoned-replacement-waits](bugs/N70-zoned-replacement-waits.md) |
| N71 | A first query that waits for a worker accepts a record from the future | fixed | `FastClockTest.makesNoRecordLateIfTheFirstQueryWaitsForAWorker` | [N71-first-query-accepts-future-record](bugs/N71-first-query-accepts-future-record.md) |
| N72 | A worker that reaches no other gets all others excluded | fixed | `AvailabilityTest.excludesOnlyTheWorkerThatReachesNoOther` | [N72-isolated-worker-excludes-others](bugs/N72-isolated-worker-excludes-others.md) |
| N73 | verify runs out of heap if the rows within the lateness have long strings | fixed | `OrderedScanTest.countsTheLengthOfStringsTowardsTheLimitOfWaitingRows` | [N73-verify-long-strings](bugs/N73-verify-long-strings.md) |
| N74 | A replacement that filters one of two SESSION branches omits or repeats a session | fixed | `DefinitionStatementsTest.comparesTheSessionsOfEachBranchInAReplacement` | [N74-session-branch-filter](bugs/N74-session-branch-filter.md) |
| N75 | A replacement that lengthens a join delay and adds or removes a branch repeats rows | fixed | `DefinitionStatementsTest.refusesADelayChangeThatResemblesAnAddedOrRemovedBranch` | [N75-longer-delay-with-other-branches](bugs/N75-longer-delay-with-other-branches.md) |
| N76 | A canceled replacement leaves its schema in the registry | fixed | `SchemaEvolutionTest.completesAReplacementThatHasRegisteredItsSchema` | [N76-canceled-replacement-registers-schema](bugs/N76-canceled-replacement-registers-schema.md) |
| N77 | A transaction that a recovery skipped can block its result topic for good | fixed | `QueryFailureTest.endsATransactionWhoseMarkerWasDroppedWhileItsTopicLackedReplicas` | [N77-skipped-transaction-hangs-topic](bugs/N77-skipped-transaction-hangs-topic.md) |
| N78 | A stalled join hides a missing late record from `audit` | fixed | `AuditTest.requiresALateRecordThatAStalledJoinHasCommitted` | [N78-stalled-join-hides-late-record-from-audit](bugs/N78-stalled-join-hides-late-record-from-audit.md) |
| N79 | Another table hides a lost time range from `audit` | fixed | `AuditTest.failsForALostRangeWhenALaterTableBeginsWithARejectedRecord` | [N79-other-table-hides-lost-range](bugs/N79-other-table-hides-lost-range.md) |
| N80 | Fencing can stall a planned takeover for 6 s | fixed | `TransactionSafetyTest.readsNoResultPartitionOfAWriterThatContinuesDuringTheFencing`, `completesATransactionThatIsSplitBetweenTopicsDuringTheFencing` | [N80-slow-fencing-in-planned-takeover](bugs/N80-slow-fencing-in-planned-takeover.md) |
| N81 | An undeclared parameter takes the type of the first operand, and is truncated | fixed | `PreparedStatementTest.infersTheCommonTypeOfTheOtherOperands` | [N81-parameter-takes-first-operand-type](bugs/N81-parameter-takes-first-operand-type.md) |
| N82 | A preview has filled windows that have not begun, and left rows whose join is still open | fixed | `CompleteAnswersTest.returnsNoRowsThatDependOnTimesAfterTheNewestRecord` | [N82-preview-invents-future-rows](bugs/N82-preview-invents-future-rows.md) |
| N83 | RESUME AFTER GAP after a truncation changes the outcome of retained records | fixed | `SourceGapTest.keepsTheOutcomesOfRecordsThatSurviveATruncation` | [N83-gap-erases-stream-history](bugs/N83-gap-erases-stream-history.md) |
| N84 | RESUME AFTER GAP on a new topic changes what the SQL of a query means | fixed | `SourceGapTest.keepsTheMeaningOfAQueryThatPrecedesAnAddedColumn` | [N84-gap-changes-query-meaning](bugs/N84-gap-changes-query-meaning.md) |
| N85 | Rows above a gap are missing if the new topic has more partitions | fixed | `SourceGapTest.startsWithAllPartitionsOfARecreatedTopic` | [N85-gap-omits-added-partitions](bugs/N85-gap-omits-added-partitions.md) |
| N86 | Reference changes during a source failure apply to earlier rows | fixed | `SourceGapTest.appliesAReferenceChangeToNoRowOfTheBacklog` | [N86-reference-change-during-failure-backdated](bugs/N86-reference-change-during-failure-backdated.md) |
| N87 | A source broker that returns with an old disk is not detected | partly fixed | `RetentionTest.failsIfARestoredBrokerHasReplacedRecordsThatWereRead`, `KafkaLogServiceTest.refusesAPositionWhoseBatchDiffersInTheSameLeaderEpoch`; expected failure `RetentionTest.failsIfTheReplacedRecordsOfARestoredBrokerHaveExpired` | [N87-restored-source-undetected](bugs/N87-restored-source-undetected.md) |
| N88 | `verify` fails correct output after a gap and a later deletion of the result topic | fixed | `OutputVerifierTest.ignoresTheOffsetsOfAGapInATopicThatWasDeletedAfterIt` | [N88-verify-uses-gap-offsets-of-deleted-topic](bugs/N88-verify-uses-gap-offsets-of-deleted-topic.md) |
| N89 | Outside UTC, JDBC's `setDate` means UTC midnight beside a timestamp | partly fixed | `PreparedStatementTest.appliesTheOffsetOfADateInAZonedTimestampParameter`; expected failure `comparesADateWithLocalMidnightWithoutACast` | [N89-jdbc-date-bound-is-utc-midnight](bugs/N89-jdbc-date-bound-is-utc-midnight.md) |
| N90 | `ROLLBACK` succeeds, but a `SET` of its block stays in force | fixed | `PreparedStatementTest.restoresTheSettingsOfABlockThatIsRolledBack` | [N90-rollback-keeps-settings](bugs/N90-rollback-keeps-settings.md) |
| N91 | Charts take a `DATE` for the time axis, and cannot use it as a key | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`, case "a date is a key unless it is the only time" | [N91-chart-merges-date-keys](bugs/N91-chart-merges-date-keys.md) |
| N92 | A canceled CREATE QUERY leaves its schema in the registry | fixed | `SchemaEvolutionTest.completesACreationThatHasRegisteredItsSchema` | [N92-canceled-creation-registers-schema](bugs/N92-canceled-creation-registers-schema.md) |
| N93 | A reference change applies to old rows if its reader is the stream's only query | fixed | `SourceGapTest.appliesAReferenceChangeToNoRowOfTheBacklog` | [N93-only-query-backdates-reference-change](bugs/N93-only-query-backdates-reference-change.md) |
| N94 | Under a request quota, waiting records expire before they are archived | partly fixed | `RetentionTest.keepsTheRecordsThatExpireUnderARequestQuota`, `QuotaTest.exemptsAPriorityReaderFromTheRequestBackoff`; expected failure `keepsTheRecordsThatExpireWhileARequestQuotaRefusesFetches` | [N94-request-quota-defeats-archive](bugs/N94-request-quota-defeats-archive.md) |
| N95 | A replacement that changes a failing aggregate argument repeats or omits a session | fixed | `DefinitionStatementsTest.refusesToChangeAnErrorThatRemovesRowsFromSessions` | [N95-session-argument-error](bugs/N95-session-argument-error.md) |
| N96 | A replacement that moves a union branch to another position repeats or omits rows | fixed | `DefinitionStatementsTest.refusesToMoveABranchWhoseLabelsRecurInAnotherColumn`, `refusesToMoveRowsBetweenBranchesWithDifferentTiming`, `QuerySuccessionTest.exchangesTheWindowsOfBranchesAtACommonBoundary` | [N96-union-positional-branches](bugs/N96-union-positional-branches.md) |
| N97 | `'latest'` in a new dataflow publishes a late record after the waiting records have expired | fixed | `ExpiryDuringCreationTest.startsANewDataflowAtLatestAboveExpiredRecords` | [N97-latest-after-expiry](bugs/N97-latest-after-expiry.md) |
| N98 | A hexadecimal escape in a pattern counts as a repetition | fixed | `FunctionResultsTest.computesScalars` | [N98-regex-hex-escape](bugs/N98-regex-hex-escape.md) |
| N99 | `verify` fails after the topic of a failed or suspended query is deleted | fixed | `QueryFailureTest.recordsATopicDeletionAfterTheFailure`, `QuerySuspensionTest.recordsATopicDeletionDuringTheSuspension` | [N99-verify-misses-deletion-after-failure](bugs/N99-verify-misses-deletion-after-failure.md) |
| N100 | A merge that keeps timing out prevents all other merges | fixed | `DataflowMergeTest.mergesADataflowWhileTheMergesOfAnEarlierOneTimeOut` | [N100-failing-merge-starves-others](bugs/N100-failing-merge-starves-others.md) |
| N101 | A new `'earliest'` query fails if its first records expire before it reads them | not a bug | `ExpiryDuringCreationTest.failsOnlyTheNewQueryIfItsFirstRecordsExpire` | [N101-earliest-start-expires](bugs/N101-earliest-start-expires.md) |
| N105 | A topic policy leaves a new topic without a safe setting | fixed | `BrokerRestrictionTest.refusesATopicOnlyIfThePolicyLeavesAnUnsafeDefault` | [N105-policy-leaves-unsafe-topic](bugs/N105-policy-leaves-unsafe-topic.md) |
| N106 | A query stays failed after the replicas of its topic return | fixed | `QueryFailureTest.failsOnlyTheQueryWhoseTopicLacksReplicas` | [N106-query-stays-failed-after-replicas-return](bugs/N106-query-stays-failed-after-replicas-return.md) |
| N107 | After a change of leader, a duplicate worker takes the ID of the healthy one | fixed | `ForeignClusterTest.keepsTheIdOfAWorkerWhoseDuplicateReachesANewLeaderFirst` | [N107-duplicate-worker-takes-id](bugs/N107-duplicate-worker-takes-id.md) |
| N108 | Running nodes accept an older copy of their broker | fixed | `ForeignClusterTest.exitsWhenCatalogTopicIsAnOlderCopy` | [N108-older-copy-under-running-nodes](bugs/N108-older-copy-under-running-nodes.md) |
| N109 | Each refusing result topic costs the healthy queries another restart | fixed | `QueryFailureTest.failsTheQueriesOfSeveralRefusingTopicsInOneRestart`, `BrokerRestrictionTest.namesEveryTopicThatRefusesACommit` | [N109-one-restart-per-refusing-topic](bugs/N109-one-restart-per-refusing-topic.md) |
| N115 | Loading reference rows ends coordinators and workers | fixed | `ReferenceMemoryTest` | [N115-reference-rows-exhaust-heap](bugs/N115-reference-rows-exhaust-heap.md) |
| N116 | A highly compressed batch ends the coordinator | fixed | `CompressedBatchTest` | [N116-compressed-batch-ends-coordinator](bugs/N116-compressed-batch-ends-coordinator.md) |
| N117 | Cursors retain system results and reference rows outside the read budget | fixed | `ReadMemoryTest.limitsOpenCursorsOfSystemTables`, `reservesTheTextOfEachReferenceVersionOnce`, `reservesTheReferenceRowsThatAReaderJoins` | [N117-cursors-outside-read-budget](bugs/N117-cursors-outside-read-budget.md) |
| N120 | `verify` ignores late and rejected records below the queries' start | fixed | `OutputVerifierTest.comparesSideRecordsOfRetainedInputBelowAllQueries`, `requiresSideRecordsAboveARetainedMarkOfAnUnselectedQuery` | [N120-verify-ignores-retained-side-records](bugs/N120-verify-ignores-retained-side-records.md) |
| N121 | `verify` passes a key that has lost all its rows around a failure | fixed | `OutputVerifierTest.requiresTheRowsOfAKeyWithoutCommittedRowsAfterADeletion` | [N121-verify-passes-key-without-rows](bugs/N121-verify-passes-key-without-rows.md) |
| N122 | `verify` exits with 0 although retention has removed output of a compared query | fixed | `OutputVerifierTest.failsIfRetentionHasRemovedADuplicateOfAComparedQuery` | [N122-verify-passes-shortened-output](bugs/N122-verify-passes-shortened-output.md) |
| N122a | `audit` passes a source that was truncated and has grown again | fixed | `AuditTest.failsWhenTheSourceWasTruncatedAndHasGrownAgain` | [N122a-audit-passes-refilled-source](bugs/N122a-audit-passes-refilled-source.md) |
| N123 | `ORDER BY` accepts an alias of two different columns | fixed | `CompleteAnswersTest.refusesToSortByAnAliasOfTwoExpressions` | [N123-ambiguous-sort-alias](bugs/N123-ambiguous-sort-alias.md) |
| N124 | A time condition in the `FILTER` of a `COUNT` gives a preview instead of an error | fixed | `CompleteAnswersTest.refusesAPreviewWhoseAggregateFiltersByTime` | [N124-filtered-count-becomes-preview](bugs/N124-filtered-count-becomes-preview.md) |
| N125 | A starting standby reads a checkpoint that was just deleted | fixed | `CheckpointStorageTest.keepsTheFilesOfAStandbyUntilItHasReadThem` | [N125-standby-reads-deleted-checkpoint](bugs/N125-standby-reads-deleted-checkpoint.md) |
| N126 | No arrival bound is recorded while the workers are down and the checkpoint's offset is only in the archive | fixed | `FastClockTest.boundsAFutureRecordIfTheCheckpointOffsetIsOnlyInTheArchive`, `boundsAFutureRecordIfTheCheckpointOffsetIsLost` | [N126-archived-checkpoint-prevents-arrival-bound](bugs/N126-archived-checkpoint-prevents-arrival-bound.md) |
| N127 | A running worker admits a record that it saw beyond the skew, if no coordinator answers in time | fixed | `FastClockTest.rejectsTheFutureRecordsOfACoordinatorOutage`, `rejectsNoPunctualRecordOfACoordinatorOutageIfOneClockIsBehind` | [N127-coordinator-outage-admits-future-record](bugs/N127-coordinator-outage-admits-future-record.md) |
| N128 | The catalog's snapshot ends a coordinator with large reference tables | fixed | `CatalogCompactionTest.splitsTheReferenceRowsOfASnapshotAndIgnoresAnIncompleteOne`, `ReferenceMemoryTest.countsTheBytesOfNonAsciiText` | [N128-snapshot-of-reference-rows-ends-coordinator](bugs/N128-snapshot-of-reference-rows-ends-coordinator.md) |
| N129 | Refreshes of a small reference table use up its memory limit | fixed | `ReferenceMemoryTest` | [N129-reference-history-blocks-changes](bugs/N129-reference-history-blocks-changes.md) |
| N130 | A batch that the leader may not decompress stops the archive | fixed | `OversizedBatchTest` | [N130-oversized-batch-stops-archive](bugs/N130-oversized-batch-stops-archive.md) |
| N135 | `LAST_VALUE` over the committed results of several keys is not the newest | fixed | `CompleteAnswersTest.refusesTheLastValueOfSeveralResultKeys` | [N135-last-value-of-several-result-keys](bugs/N135-last-value-of-several-result-keys.md) |
| N136 | A console subscription looks current while Kafka is paused | fixed | `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection` | [N136-subscription-hides-kafka-outage](bugs/N136-subscription-hides-kafka-outage.md) |
| N140 | `id IN ($1, 1E0)` matches a neighbor of a large `BIGINT` | fixed | `PreparedStatementTest.comparesAParameterExactlyBesideADoubleCandidate` | [N140-double-candidate-rounds-parameter](bugs/N140-double-candidate-rounds-parameter.md) |
| N143 | A later `$1::date` removes the time from an earlier use of `$1` | fixed | `CompleteAnswersTest.keepsTheTimeOfAParameterThatALaterUseCastsToADate` | [N143-later-cast-truncates-parameter](bugs/N143-later-cast-truncates-parameter.md) |
| N144 | Outside UTC, JDBC's `setDate` no longer equals `DATE_TRUNC('day', ts)` | fixed | `PreparedStatementTest.comparesADateWithMidnightUtcWithoutACast` | [N144-jdbc-date-misses-daily-window](bugs/N144-jdbc-date-misses-daily-window.md) |
| N145 | `NULLIF($1, 0)` is text | fixed | `PreparedStatementTest.givesNullIfTheInferredTypeOfItsParameter` | [N145-nullif-parameter-is-text](bugs/N145-nullif-parameter-is-text.md) |
| N146 | `ORDER BY` accepts a name that two select items have | not a bug | none | [N146-sort-accepts-repeated-name](bugs/N146-sort-accepts-repeated-name.md) |
| N147 | A range without an end omits the matched rows of a `LEFT JOIN` | fixed | `OpenEndStatementsTest.returnsMatchedRowsWhoseIntervalIsOpen` | [N147-open-range-omits-matched-left-rows](bugs/N147-open-range-omits-matched-left-rows.md) |
| N148 | A preview reports unmatched left rows while the right stream lags | fixed | `OpenEndStatementsTest.omitsUnmatchedRowsBeyondALaggingRightStream` | [N148-preview-join-ignores-lagging-stream](bugs/N148-preview-join-ignores-lagging-stream.md) |
| N149 | A `CUMULATE` preview has filled windows that have not begun | fixed | `OpenEndStatementsTest.fillsNoOverlappingWindowsThatBeginAfterTheNewestRecord` | [N149-cumulate-preview-has-future-windows](bugs/N149-cumulate-preview-has-future-windows.md) |
| N150 | A query omits rows if its source was truncated while the table had no query | partly fixed | `IdleTableTruncationTest.readsTheRecordsThatReplaceTruncatedOnes`, `readsTheRecordsOfARestoredAndRefilledSource`, `reportsALateRecordAtATruncatedOffset`, `reportsALateRecordAtAnOffsetThatARestoredBrokerUsesAgain`, `SourceGapTest.appliesNoArrivalBoundOfReplacedRecordsToTheRefill`, `appliesNoColumnAdditionOfReplacedRecordsToTheRefill`, `keepsTheArrivalBoundOfARecordThatSurvivesARestore`; expected failures `appliesNoArrivalBoundToARefillThatBeginsWithinIt`, `IdleTableTruncationTest.reportsALateRecordWithAnOldTimeThatBeginsARefill` | [N150-idle-truncation-misleads-start](bugs/N150-idle-truncation-misleads-start.md) |
| N160 | Fencing a stalled writer one topic at a time commits aborted rows | fixed | `QueryFailureTest.repairsAllTopicsOfAStalledWriterInOneFencing`, `TransactionSafetyTest.abortsATransactionThatHangsInTwoTopics` | [N160-stalled-topics-fenced-separately](bugs/N160-stalled-topics-fenced-separately.md) |
| N161 | A split transaction is not reported if `retention.bytes` removed its records | fixed | `TransactionSafetyTest.reportsASplitTransactionWhoseResultsExceededRetentionBytes`, `reportsNoTopicWhoseRetainedRecordsAllPrecedeTheTransaction` | [N161-split-report-ignores-retention-bytes](bugs/N161-split-report-ignores-retention-bytes.md) |
| N165 | An idle reader backdates a reference change for a failed one | fixed | `SourceGapTest.appliesAReferenceChangeToNoRowOfTheBacklogIfAnotherReaderIsIdle` | [N165-idle-reader-backdates-reference-change](bugs/N165-idle-reader-backdates-reference-change.md) |
| N166 | After a restored source, a query with a past 'start' skips retained rows | fixed | `SourceGapTest.startsANewQueryAtNoMarkOfRecordsThatARestoredBrokerHasReplaced` | [N166-restored-source-keeps-history](bugs/N166-restored-source-keeps-history.md) |
| N167 | After a worker and a broker fail together, the fencing may not end | fixed | `TransactionSafetyTest.completesTwoSlowConcurrentFencings`, `stopsACanceledFencing`, `fencesAnUncheckedWriterWithoutARoundTripPerPartition`, `completesASplitTransactionThatExceedsOneFetchResponse`, `AvailabilityTest.cancelsTheFencingOfAFormerLeader`, `recoversAlthoughEveryCoordinatorFencesSlowly` | [N167-fencing-never-ends](bugs/N167-fencing-never-ends.md) |
| N170 | Fencing beside a topic that denies access erases an abort | fixed | `TransactionSafetyTest.abortsATransactionThatHangsInATopicThatDeniedAnEarlierFencing`, `abortsATransactionThatHangsInADeniedTopicAfterARepairOfItsPredecessor`, `reportsASplitTransactionInADeniedTopicAndCompletesItLater`, `reportsNoDeniedTopicWithoutAChangeOfCoordinator`, `completesASplitTransactionInADeniedTopicAfterTheRepairOfAnotherTopic` | [N170-denied-topic-loses-abort](bugs/N170-denied-topic-loses-abort.md) |
| N170a | A transaction that hangs in a denied topic is not ended when the access returns | open | expected failure `TransactionSafetyTest.reportsATransactionThatHangsInADeniedTopic` | [N170a-denied-topic-stays-blocked](bugs/N170a-denied-topic-stays-blocked.md) |
| N171 | After a renewal of the certificate, a node of a secured local cluster cannot restart | fixed | `BrokerLoginTest.trustsARunningBrokerAfterARenewalOfTheCertificate`, `refusesABrokerWithAnotherKey` | [N171-renewed-certificate-rejects-broker](bugs/N171-renewed-certificate-rejects-broker.md) |
| N175 | A replacement moves a branch to another join delay by exchanging windows, or while it renames columns | fixed | `QuerySuccessionTest.refusesToExchangeTheWindowsOfBranchesWithDifferentDelays`, `DefinitionStatementsTest.refusesToMoveABranchWhoseLabelsRecurInAnotherColumn` | [N175-branches-differ-only-in-windows](bugs/N175-branches-differ-only-in-windows.md) |
| N176 | `verify` fails after another client has created a deleted result topic again | fixed | `QueryFailureTest.recordsTheDeletionOfATopicThatAnotherClientHasCreatedAgain`, `recordsNoDeletionOfATopicThatNeverHadARow`, `QuerySuspensionTest.recordsTheDeletionOfATopicThatAnotherClientHasCreatedAgain`, `QueryFailureTest.writesEachRowOnceIfATopicIsCreatedAgainWhileNoWorkerRuns` | [N176-result-topic-created-again](bugs/N176-result-topic-created-again.md) |
| N177 | After a truncation, 'latest' includes rows from before its statement | fixed | `SourceGapTest.startsAtLatestWithoutTheScanOfTruncatedRecords` | [N177-cached-tail-survives-gap](bugs/N177-cached-tail-survives-gap.md) |
| N178 | A node accepts an older copy of its broker whose catalog has grown beyond the node's offset | fixed | `ForeignClusterTest.exitsWhenAnOlderCopyOfTheCatalogHasGrownBeyondItsOffset`, `stopsATaskWhoseGenerationHasOtherWorkers` | [N178-older-catalog-has-grown](bugs/N178-older-catalog-has-grown.md) |
| N179 | A standby accepts the steps of another cluster, and its takeover loses rows | fixed | `StandbyTest.ignoresTheStepsOfAnotherCluster` | [N179-task-accepts-other-cluster](bugs/N179-task-accepts-other-cluster.md) |
| N180 | A lagging partition, or a record within the lateness, contradicts a preview's join | fixed | `OpenEndStatementsTest.omitsRowsThatALaggingPartitionCanContradict`, `omitsRowsThatARecordWithinTheLatenessCanContradict`, `startsAPreviewBeforeTheWatermarkOfTheRightStream`, `ignoresIdlePartitionsUnlessAStandingQueryRecordsTheirAdvances` | [N180-preview-join-ignores-watermark](bugs/N180-preview-join-ignores-watermark.md) |
| N181 | asyncpg truncates a fractional bound on `EXTRACT(EPOCH ...)` | fixed | `PreparedStatementTest.describesABoundOnExtractedSecondsAsNumeric` | [N181-epoch-bound-is-truncated](bugs/N181-epoch-bound-is-truncated.md) |
| N182 | A preview or range fails at a registry error for a record that it does not need | fixed | `CompleteAnswersTest.failsAtARegistryErrorOnlyIfItNeedsTheRecord` | [N182-registry-error-of-later-record](bugs/N182-registry-error-of-later-record.md) |
| N183 | A console subscription looks current while its query is stalled | fixed | `ConsoleBrowserTest.advancesPartitionsOfPausedProducers` | [N183-subscription-hides-stalled-query](bugs/N183-subscription-hides-stalled-query.md) |
| N184 | `SELECT r.id AS z, id AS z ... ORDER BY z` is refused | fixed | `CompleteAnswersTest.sortsByAnAliasOfTwoSpellingsOfOneColumn` | [N184-sort-refuses-equal-aliases](bugs/N184-sort-refuses-equal-aliases.md) |
| N185 | Waiting records expire while the archiving node cannot reach their source | partly fixed | `RetentionTest.keepsTheRecordsThatExpireWhileTheLeaseHolderCannotReachTheSource`, `keepsTheRecordsOfAStreamWhileNoCoordinatorRunsAndNoWorkerReachesAnother`; expected failure `keepsTheRecordsThatExpireWhileOnlyTheLeaderCannotReachTheSource` | [N185-archiver-cannot-reach-source](bugs/N185-archiver-cannot-reach-source.md) |
| N186 | Under a fetch quota, the archive pauses while the records of a stalled query expire | fixed | `RetentionTest.keepsTheRecordsThatExpireUnderAFetchQuotaWhileNoWorkerRuns` | [N186-fetch-quota-defeats-archive](bugs/N186-fetch-quota-defeats-archive.md) |
| N190 | Unframed records that name low schema IDs cost registry requests despite a listing | open | expected failure `SchemaEvolutionTest.sendsFewerRequestsThanThereAreUnframedRecordsWithLowIds` | [N190-low-schema-ids-cost-requests](bugs/N190-low-schema-ids-cost-requests.md) |
| N200 | Records expire while a dataflow catches up from its archive under a fetch quota | partly fixed | `RetentionTest.keepsTheRecordsThatExpireWhileADataflowReadsItsArchiveUnderAFetchQuota`; expected failure `QuotaTest.leavesAThirdOfAFetchQuotaToAPriorityReader` | [N200-catch-up-under-quota-defeats-archive](bugs/N200-catch-up-under-quota-defeats-archive.md) |
| N210 | A pg8000 connection hangs after an invalid `SELECT` with a parameter | fixed | `SocketClientTest.runsAStatementThatFollowsTheBindOfAFailedDescription` | [N210-pg8000-hangs-after-error](bugs/N210-pg8000-hangs-after-error.md) |
| N211 | `LAST_VALUE` over committed results is stale after a replacement has changed the result key | fixed | `CompleteAnswersTest.returnsTheLastValueOnlyIfAllDefinitionsHaveOneResultKey`, `refusesTheLastValueIfTheKeyChangesDirectlyAfterAGap`, `refusesTheLastValueIfAGapInterruptsARebuildWithAnotherKey`, `ignoresTheColumnsOfAReplacementThatAGapEndedBeforeItsOutput` | [N211-last-value-after-key-replacement](bugs/N211-last-value-after-key-replacement.md) |
| N212 | asyncpg truncates 0.5 in `$1 * INTERVAL '1 hour'` and in `($1)::numeric` | fixed | `PreparedStatementTest.describesAFactorAsNumeric` | [N212-factor-parameter-is-truncated](bugs/N212-factor-parameter-is-truncated.md) |
| N213 | A time range is called final behind a future record that a reader may still accept | fixed | `CompleteAnswersTest.refusesARangeAfterAFutureRecordThatTheLeaderDoesNotBound`, `keepsTheRowsOfARangeIfTheClusterIsDownUntilAFutureRecordIsDue`, `FastClockTest.recordsADeferredBoundForAStatement` | [N213-range-ignores-undecided-record](bugs/N213-range-ignores-undecided-record.md) |
| N214 | A time condition within an aggregate's argument gives a preview instead of an error | fixed | `CompleteAnswersTest.previewsAConditionOnAnAggregateUnlessItSelectsTimes` | [N214-aggregated-time-condition](bugs/N214-aggregated-time-condition.md) |
| N215 | `INSERT` and `UPDATE` store 2.7 as the integer 2 | fixed | `ReferenceStatementsTest.roundsANumberThatIsAssignedToAnIntegerColumn` | [N215-insert-truncates-fraction](bugs/N215-insert-truncates-fraction.md) |
| N216 | An interval's factor is refused if the same parameter also meets a `DECIMAL` or `DOUBLE` | fixed | `CompleteAnswersTest.infersATypeAndAWholeSampleThatSuitEveryUse` | [N216-interval-factor-used-twice](bugs/N216-interval-factor-used-twice.md) |
| N220 | Resumed queries stay unmerged for over 150 s | not a bug | `DataflowMergeTest.mergesResumedQueriesAfterTheDeferralUnderLastingLatency` | [N220-resumed-queries-merge-late](bugs/N220-resumed-queries-merge-late.md) |
| N221 | A new query omits retained rows while a truncation has failed another dataflow of its stream | fixed | `SeveralStreamsTest.refusesANewDataflowOnlyOnTheStreamWhoseTruncationHasFailedAJoin`, `SourceGapTest.omitsNoRowSilentlyInAQueryThatPrecedesTheDetectionOfATruncation`, `UnnoticedTruncationTest` | [N221-failed-join-keeps-stale-marks](bugs/N221-failed-join-keeps-stale-marks.md) |
| N222 | After RESUME AFTER GAP, a late record at a truncated offset is in no side output | fixed | `SourceGapTest.reportsALateRecordAtATruncatedOffsetOnceAQueryReadsIt` | [N222-gap-omits-late-record-at-reused-offset](bugs/N222-gap-omits-late-record-at-reused-offset.md) |
| N223 | After the last query is dropped and retention passes, a new query publishes late records | fixed | `ExpiryDuringCreationTest.excludesARecordThatWasLateForADroppedQuery`, `excludesARecordThatWasLateBecauseOfOneThatWaitedAtTheDrop`, `WaitingSideOutputTest.endsThePassWithTheLastQuery`, `CatalogCompactionTest.thinsTheMarksForThoseOfARemovedDataflow` | [N223-dropped-query-forgets-watermark](bugs/N223-dropped-query-forgets-watermark.md) |
| N224 | With a standby coordinator, a future record is admitted during an outage of all workers | fixed | `FastClockTest.makesNoRecordLateWhileTheWorkersAreDownBesideAStandbyCoordinator` | [N224-standby-coordinator-admits-future-record](bugs/N224-standby-coordinator-admits-future-record.md) |
| N225 | A query whose 'start' precedes removed records publishes a partial window | fixed | `QueryStartTest.refusesAStartTimeWhoseRecordsHaveExpired`, `refusesAnExpiredStartTimeAfterTheCheckpointOfAnEarliestQuery`, `refusesAnExpiredStartTimeIfManyRecordsPrecedeTheFirstRetainedRow`, `ExpiredStartTest` | [N225-expired-start-has-partial-window](bugs/N225-expired-start-has-partial-window.md) |
| N226 | A refused CREATE QUERY registers its result schema | fixed | `SchemaEvolutionTest.registersNoSchemaForARefusedCreation` | [N226-refused-creation-registers-schema](bugs/N226-refused-creation-registers-schema.md) |
| N230 | A secured local cluster with an Ed25519 `node.key` does not start | fixed | `BrokerLoginTest.givesBrokersAnEcKeyIfTheNodeKeyIsEd25519` | [N230-ed25519-key-stops-broker](bugs/N230-ed25519-key-stops-broker.md) |
| N225a | `'earliest'` and `'latest'` can begin with a partial window | partly fixed | `ExpiredStartTest.omitsThePartialWindowsOfAnEarliestQuery`, `omitsTheWindowsUpToThePresentInAnUnreadEmptyTopic`, `omitsThePartialWindowAfterSomeLateFirstRows`; expected failure `omitsThePartialWindowAfterManyLateFirstRows` | [N225a-earliest-estimates-expired-rows](bugs/N225a-earliest-estimates-expired-rows.md) |
| N231 | future records close no window, even after their time has passed | fixed | `ReplayedFeedTest.closesTheWindowsOfFutureRecordsOnceTheirTimeHasPassed` | [N231-future-records-close-no-window](bugs/N231-future-records-close-no-window.md) |
| N232 | RESUME AFTER GAP takes a lagging producer's rows for the end of the gap | partly fixed | `ReplayedFeedTest.commitsNoPartialWindowIfALaggingProducerFollowsAGap`, `commitsNoPartialWindowIfTheLaggingRowsExceedTheFirstScan` | [N232-gap-end-after-long-late-run](bugs/N232-gap-end-after-long-late-run.md) |
| N233 | 'idle-timeout' makes the rest of a paused backfill late | fixed | `ReplayedFeedTest.makesNoRecordOfAPausedBackfillLate`, `closesALongWindowOnTimeAfterAnOutage` | [N233-idle-timeout-overtakes-backfill](bugs/N233-idle-timeout-overtakes-backfill.md) |
| N234 | a new query skips future records that a dropped query had read | fixed | `ReplayedFeedTest.readsTheFutureRecordsThatADroppedQueryHadPassed` | [N234-mark-ignores-clock-lead](bugs/N234-mark-ignores-clock-lead.md) |
| N235 | An error in a LOCF value does not remove its row from later operators | fixed for new queries | `WindowExamplesTest.removesARowWhoseCarriedValueIsAnErrorFromALaterWindow` | [N235-carried-error-not-filtered](bugs/N235-carried-error-not-filtered.md) |
| N267 | A join yields only between two event times | open | none | [N267-join-yields-between-times](bugs/N267-join-yields-between-times.md) |
| N236 | Simulation seeds stall while an added worker is lost again and again | fixed | none: the simulation had given two live processes one name | [failover-stalls](failover-stalls.md#found-on-the-way) |
| N254a | The peers of a worker that lacks CPU time are replaced instead of it | fixed | `ReplicaTest.replacesAnOwnerWhoseMessagesAreDelayedAndNotItsPeers` | [failover-stalls](failover-stalls.md#changes) |
| N277 | A forced stop of a version that has not run loses rows of earlier versions | fixed | `CostlyQueryTest.stopsNoVersionThatAReplacementCanStillRemove` | [failover-stalls](failover-stalls.md#found-on-the-way) |
| N299 | Ordinary queries are isolated when their windows end together | fixed | `OverloadDetectorTest.blamesNoGroupOfQueriesWhoseWindowsEndTogether` | [query-isolation](query-isolation.md#finding-the-query) |
| N310 | A restored backup lacks rows of a failed or isolated query | fixed | `BackupTest.writesAllRowsOfAFailedQueryFromTheCheckpointOn` | [N310-restore-skips-rows](bugs/N310-restore-skips-rows.md) |
| N312 | `verify` fails after a restore, because earlier late records are missing | fixed | `BackupTest.recordsTheLossOfEarlierLateRecords` | [N310-restore-skips-rows](bugs/N310-restore-skips-rows.md) |
| N310a | A backup that was taken during a suspension stalls its dataflow after the restore | fixed | `BackupTest.continuesQueriesThatWereChangingDuringTheBackup`, seed 16 | [N310-restore-skips-rows](bugs/N310-restore-skips-rows.md) |
| N310b | A restored query that was merging begins later than the printed time | fixed | the same test, seeds 78 and 88 | [N310-restore-skips-rows](bugs/N310-restore-skips-rows.md) |
| N313 | The isolation of a query ends its subscriptions | fixed | `ChangedResultsTest.awaitsTheResumptionOfAnIsolatedQuery` | none |
| N314 | After a restore, late records are missing beyond the recorded gap | fixed | simulation seeds 910000266 and 910000281 at 859f2aba | [N310-restore-skips-rows](bugs/N310-restore-skips-rows.md) |
| L1 | A query that is suspended after two pending replacements resumes with a gap | fixed | `QuerySuccessionTest.resumesAtTheSuspensionAfterTwoPendingReplacements` | [L1-gap-after-two-pending-replacements](bugs/L1-gap-after-two-pending-replacements.md) |
| L2 | Further faults of replacements, merges and side-output ownership | fixed | see F19 and L2a; `StandbyTest.restartsTheSuccessorForAColumnThatIsAddedDuringItsTakeover` | [L2-lifecycle-leads](bugs/L2-lifecycle-leads.md) |
| L2a | Merges during a purge, a failed primary, and saved state from two dataflows | fixed | `DataflowMergeTest.readsTheSavedStateThatWasWrittenLastWhateverItsGeneration` | [L2a-merges-between-removals-and-saves](bugs/L2a-merges-between-removals-and-saves.md) |
| L3 | Leads about the archive and saved state | partly fixed | `RetentionTest.keepsTheRecordsThatExpireDuringARecovery`; expected failure `keepsTheRecordsThatExpireWhileTheirBrokersAreDown` | [L3-archive-leads](bugs/L3-archive-leads.md) |
| L3t | Topics keep too few replicas if brokers register late | fixed | `JoiningBrokerTest.replicatesTopicsToBrokerThatRegistersLate` | [L3t-too-few-replicas-while-brokers-register](bugs/L3t-too-few-replicas-while-brokers-register.md) |
| L4 | A source or registry that is down delays other tables through shared loops and queues | fixed | `SourceOutageTest`, `StatementCancellationTest` | [L4-shared-queues](bugs/L4-shared-queues.md) |
| L4r | The registry client does not try the next URL after a 5xx answer | fixed | `RegistryClientTest.triesTheNextUrlAfterAServerError` | [L4r-registry-failover](bugs/L4r-registry-failover.md) |
| L5 | The nodes of `demo`, or of a copy, join a real cluster | fixed | `ConfiguredDefaultsTest.selectsNoClusterForDemoOrBenchFromGeneralSettings` | [L5-foreign-nodes-join](bugs/L5-foreign-nodes-join.md) |
| L6 | `audit` counts records twice and accepts invented ones; `verify` refuses an emptied topic | fixed | `AuditTest.countsARecordThatTwoDataflowsReadOnce` | [L6-audit-totals-and-shortened-topics](bugs/L6-audit-totals-and-shortened-topics.md) |
| L7 | Wrong results of functions and `COMPARE QUERY`; parameters that select the wrong rows or fail | fixed | `ClientDriversTest.exchangesInstantsWithNodePostgresOutsideUtc`; see also L7a, L7c, F30, K16 and N40 | [L7-value-leads](bugs/L7-value-leads.md) |
| L7a | LOG is inexact at powers, and REGEXP_REPLACE differs from RE2 | fixed | `WindowExamplesTest.computesExactLogarithmsOfPowers` | [L7a-logarithm-and-empty-matches](bugs/L7a-logarithm-and-empty-matches.md) |
| L7c | COMPARE QUERY calls equal numbers of different types different | fixed | `ReplayStatementsTest.comparesNumbersOfDifferentTypesByValue` | [L7c-compare-numbers-by-type](bugs/L7c-compare-numbers-by-type.md) |
| L7d | A reference join after a delayed join uses another time than its row's | cannot happen | `CompleteAnswersTest.joinsAReferenceTableAtTheEventTimeOfItsLeftSide` | [L7d-reference-join-after-delay](bugs/L7d-reference-join-after-delay.md) |
| L8 | Other omitted imports, map entry indexes and arrays of empty items | fixed | `AvroInputTest.readsArraysOfItemsWithoutBytes` | [L8-other-schema-types](bugs/L8-other-schema-types.md) |
| L9 | Ranges are empty after a topic is replaced, and subscriptions end early or with the wrong error | fixed | `CompleteAnswersTest.refusesARangeFromBeforeTheTopicWasCreatedAgain` | [L9-reader-edge-cases](bugs/L9-reader-edge-cases.md) |
| L9a | A position is accepted by a later query with the same 'topic' | fixed | `ChangedResultsTest.refusesThePositionOfAnEarlierQueryOfAChosenTopic` | [L9a-position-of-reused-topic](bugs/L9a-position-of-reused-topic.md) |
| L9b | A `SELECT` fails while retention removes a query's oldest results | fixed | `CompleteAnswersTest.readsResultsWhoseOldestExpireAsTheStatementStarts` | [L9b-retention-races-with-select](bugs/L9b-retention-races-with-select.md) |
| L9c | A table without queries has no preview after its topic was created again | fixed | `CompleteAnswersTest.previewsATopicThatWasCreatedAgain` | [L9c-recreated-topic-has-no-preview](bugs/L9c-recreated-topic-has-no-preview.md) |
| L10 | The SQL client ignores PGSSLMODE, and prints passwords | fixed | `SqlUrlTest`, `ConsoleServerTest.logsAndDelaysFailedLogins`, `SystemTablesTest.refusesFilesAndJavaObjects` | [L10-client-trust-and-passwords](bugs/L10-client-trust-and-passwords.md) |
| L11 | A local cluster with credentials leaves its broker open | fixed | `SecuredClusterTest.securesBundledBrokerAndRestrictsTables`, `SecuredClusterTest.refusesOpenBrokerListenerInProperties`, `SecuredClientTest.storesVerifierThatTheClientHasComputed`, `QueuedAuthorizationTest` | [L11-open-bundled-broker](bugs/L11-open-bundled-broker.md) |
| L11a | `--kafka-config` loses the broker login of a secured local cluster | fixed | `SecuredClusterTest.securesBundledBrokerAndRestrictsTables` | [L11a-kafka-config-replaces-broker-login](bugs/L11a-kafka-config-replaces-broker-login.md) |
| L11b | A `node.key` that does not match `node.crt` is accepted | fixed | `CredentialsTest.refusesTheKeyOfAnotherCertificate` | [L11b-key-does-not-match-certificate](bugs/L11b-key-does-not-match-certificate.md) |
| L12 | A large statement ends the coordinator, and a wide query ends small workers | fixed | `SmallHeapTest.runsQueriesWithHundredsOfCalls`; see also L12a and F56 | [L12-memory-leads](bugs/L12-memory-leads.md) |
| L12a | Large Parse messages and scripts end the coordinator | fixed | `LargeMessageTest`, `ApplyStatementTest.refusesFilesThatDoNotFitInMemory` | [L12a-large-messages](bugs/L12a-large-messages.md) |
| L13 | A leader that is cut off from one broker stalls a recovery | fixed | `AvailabilityTest.replacesLeaderThatCannotReachTheBrokerOfAWriter`; the fault `cut-leader-from-broker-then-kill-worker` | [L13-leader-cut-from-one-broker](bugs/L13-leader-cut-from-one-broker.md) |
| L13a | ArrivalCheck ignores the end offsets of an upgrade | fixed | `FastClockTest.boundsNoRecordThatPrecedesTheUpgradeFromTheFirstRelease` | [L13a-arrival-check-after-upgrade](bugs/L13a-arrival-check-after-upgrade.md) |
| L13b | A table does not recover after a result topic has refused timestamps | fixed | `TransactionSafetyTest.namesATopicThatRefusesTimestampsAndFencesItsWriter` | [L13b-refused-timestamps](bugs/L13b-refused-timestamps.md) |
| L14 | APPLY is limited to 1 MiB, an ACL is not listed, and a URL cannot have several hosts | fixed | `ApplyStatementTest.appliesFilesThatExceedTheLimitOfOneStatement`, `SecuredClusterTest.runsMainJobAndRefusesUnauthorizedAccess`, `SqlUrlTest.triesEachHost` | [L14-apply-limit-acls-hosts](bugs/L14-apply-limit-acls-hosts.md) |
| K1 | Retention removes records that the archive does not protect | partly fixed | `RetentionTest.keepsTheRecordsThatExpireWhileNoCoordinatorRuns`, `keepsTheRecordsThatExpireWhileOnlyWorkersWithoutTasksRun`; expected failure `keepsTheRecordsThatExpireWhileNoNodeRuns` | [K1-archive-limits](bugs/K1-archive-limits.md) |
| K1a | retention.bytes removes waiting records after a burst of large ones | fixed | `RetentionTest.keepsTheRecordsBeforeABurstOfLargeOnesThatFollowsSmallOnes` | [K1a-size-samples-miss-a-burst](bugs/K1a-size-samples-miss-a-burst.md) |
| K2 | The records of a side-output pass expire | fixed | `SeveralStreamsTest.keepsTheRecordsOfASideOutputPassWhileNoWorkerRuns` | [K2-side-output-pass-expires](bugs/K2-side-output-pass-expires.md) |
| K3 | Late records after a first query's look-back scan are missing | fixed | `QueryStatementsTest.latestFindsTheWatermarkBeforeALookBackOfLateRecords` | [K3-inexact-start-watermark](bugs/K3-inexact-start-watermark.md) |
| K4 | A failed query that is dropped or replaced can leave its partitions ending at different times | fixed | `QueryFailureTest.refusesADropUntilEveryPartitionIsComplete`, `completesEveryPartitionOfADroppedQueryThatFails`, `verifiesAQueryWhoseGapSpansReplacements` | [K4-failed-query-partial-output](bugs/K4-failed-query-partial-output.md) |
| K5 | Three bundled brokers on one machine do not sync | fixed | `BrokerPropertiesTest.syncsEachWriteOfReplicatedBroker` | [K5-bundled-quorum-does-not-sync](bugs/K5-bundled-quorum-does-not-sync.md) |
| K6 | The repair of a split transaction expires after a day, and a paused fencer can hide the split | partly fixed | `TransactionSafetyTest.completesASplitTransactionWhoseProducerHasExpired`, `completesATransactionThatIsSplitWhileTheFencerIsPaused`, `completesASplitTransactionWhoseIdHasExpired`, `reportsASplitTransactionWhoseResultsHaveExpired`, `reportsExpiredResultsToEachFencer`, `reportsExpiredResultsAgainAfterARepairOfOtherTopics`, `QueryFailureTest.failsOnlyTheQueryWhoseSplitTransactionCannotBeRepaired`, `keepsThePositionsThatNameAWriterUntilANewLeaderHasFencedIt`; expected failure `TransactionSafetyTest.completesASplitTransactionWhoseResultsHaveExpired` | [K6-split-transaction](bugs/K6-split-transaction.md) |
| K7 | ADVANCE WATERMARK hides a truncation | fixed | `StorageFaultTest.failsWhenTheWatermarkOfATruncatedPartitionIsAdvanced` | [K7-advance-hides-truncation](bugs/K7-advance-hides-truncation.md) |
| K8 | A query whose checkpoint fits neither memory nor disk loses its state | fixed | `MemoryLimitTest.resumesFromACheckpointThatOnceFitNeitherTheMemoryNorTheDisk`, `MemoryLimitTest.keepsTheSavedStateIfAResumptionHasNoRoomEither` | [K8-checkpoint-too-large-to-restore](bugs/K8-checkpoint-too-large-to-restore.md) |
| K8a | A failed query loses its state if the last checkpoint is inside a timestamp | fixed | `SequencerTest.takesNoCheckpointInsideATimestamp` | [K8a-checkpoint-inside-timestamp](bugs/K8a-checkpoint-inside-timestamp.md) |
| K8b | Queries stay `failing` if all of them share the state that does not fit | fixed | `MemoryLimitTest.failsAllQueriesIfTheyShareTheStateThatDoesNotFit` | [K8b-shared-state-does-not-fit](bugs/K8b-shared-state-does-not-fit.md) |
| K9 | A producer just beyond the skew makes retained records unreadable | fixed | `FastClockTest.keepsRetainedRecordsReplayableBeyondTheLimitOfBounds`, `keepsTheHistoryOfAProducerJustBeyondTheSkew`, `ArrivalBoundsTest` | [K9-arrival-bound-limit](bugs/K9-arrival-bound-limit.md) |
| K10 | Simulation seed 9500282 lacks a rejected record | cannot happen | `SideOutputOwnershipTest.commitsEachRecordOnceAcrossCatchUpsMergesAndDrops` | [K10-seed-9500282](bugs/K10-seed-9500282.md) |
| K11 | After a broker's restart, 'idle-timeout' makes a punctual producer's records late | fixed | `IdleTimeoutTest.waitsForTheBackoffOfAStockProducer`, `waitsForTheRequestTimeoutOfAProducerWhoseBrokerFellSilent`, `waitsForProducersAfterAnOutageThatNoLeaderSaw` | [K11-outage-counts-as-idleness](bugs/K11-outage-counts-as-idleness.md) |
| K12 | Stored queries keep an earlier release's wrong results | partly fixed | `DefinitionStatementsTest.correctsThePlanOfAnEarlierReleaseWithoutAStatement` | [K12-outdated-stored-plans](bugs/K12-outdated-stored-plans.md) |
| K13 | Time zone rules come from each node's JDK | fixed | `WindowExamplesTest.takesZoneRulesFromTheReleaseInsteadOfTheJdk` | [K13-zone-rules-of-the-jdk](bugs/K13-zone-rules-of-the-jdk.md) |
| K14 | A lost record can lie after the declared gap | fixed | `GapEndTest.resumesAboveALostRecordThatWasAheadOfItsTimestamp` | [K14-gap-end-is-an-estimate](bugs/K14-gap-end-is-an-estimate.md) |
| K14a | RESUME AFTER GAP counts rows from before a future start | fixed | `SourceGapTest.keepsAStartThatFollowsTheGap` | [K14a-gap-ignores-future-start](bugs/K14a-gap-ignores-future-start.md) |
| K14b | RESUME AFTER GAP skips the retained backlog of a CreateTime topic | fixed | `GapEndTest.resumesWithinTheBacklogOfACreateTimeTopicAfterExpiry`, `KafkaTimestampTest.resumesABackfillWithTheRemainingRecords` | [K14b-gap-skips-create-time-backlog](bugs/K14b-gap-skips-create-time-backlog.md) |
| K14c | A dataflow's future start extends the gap of every resumed query | fixed | `GapEndTest.endsTheGapBeforeTheStartThatAnotherDataflowAwaits` | [K14c-future-start-extends-gap](bugs/K14c-future-start-extends-gap.md) |
| K15 | 'latest' trusts the coordinator's clock | fixed | `QueryStartTest.startsAboveTheNewestEventWhenTheClockIsSetBack` | [K15-latest-trusts-the-clock](bugs/K15-latest-trusts-the-clock.md) |
| K16 | Clients outside UTC read shifted timestamps | partly fixed | `PreparedStatementTest.exchangesInstantsWithAClientThatNamesItsTimeZone`, `ClientDriversTest.exchangesInstantsWithNodePostgresOutsideUtc`; expected failure `returnsTheSameInstantToAClientOutsideUtc` | [K16-timestamps-without-zone](bugs/K16-timestamps-without-zone.md) |
| K17 | A time range assumes that removed records do not matter | fixed | `CompleteAnswersTest.refusesARangeWithRemovedRowsBeforeALateRecord` | [K17-range-assumes-removed-records](bugs/K17-range-assumes-removed-records.md) |
| K17a | An evaluation error removes its row from a preview or a time range with only a notice | fixed | `CompleteAnswersTest.failsIfAnEvaluationErrorWouldRemoveARow` | [K17a-evaluation-error-omits-row](bugs/K17a-evaluation-error-omits-row.md) |
| K18 | A query that is resumed after its topic was deleted repeats its last seconds | fixed | `QueryFailureTest.repeatsNoRowOfADeletedTopic` | [K18-deleted-topic-repeats-rows](bugs/K18-deleted-topic-repeats-rows.md) |
| K19 | The reference disagrees with dropped queries | fixed | `OutputVerifierTest.repeatsTheComparisonWhileComparedQueriesAreDropped` | [K19-dropped-queries-and-the-reference](bugs/K19-dropped-queries-and-the-reference.md) |
| K20 | A record that was dated in the future makes others late if it is first read after that time | fixed | `ClockLeadTest`, `FastClockTest.makesNoRecordLateIfAFastClockIsFirstReadAfterItsTime`, `makesNoRecordLateIfAFastClockIsWithinTheSkewWhenTheTableIsCreated` | [K20-future-record-read-late](bugs/K20-future-record-read-late.md) |
| K20a | A slow coordinator's clock rejects punctual records at a table's first query | fixed | `FastClockTest.rejectsNothingBecauseTheCoordinatorIsBehindAtTheFirstQuery` | [K20a-slow-coordinator-bounds-first-query](bugs/K20a-slow-coordinator-bounds-first-query.md) |
| K21 | Parse, Bind and ReadyForQuery deviate from PostgreSQL; history, status and bench omit entries | partly fixed | `SocketClientTest.refusesASecondStatementOrPortalWithTheSameName`, `reportsAFailedTransactionBlock`, `PreparedStatementTest.runsNoStatementOfAFailedTransactionBlock` | [K21-protocol-and-history-details](bugs/K21-protocol-and-history-details.md) |
| K21a | `ROLLBACK` succeeds after a change that ended with `40003` | fixed | `SettingStatementsTest.refusesToRollBackAChangeWithAnUnknownOutcome` | [K21a-rollback-after-unknown-outcome](bugs/K21a-rollback-after-unknown-outcome.md) |
| K22 | Overload ends all output | fixed | `NettyTransportTest.keepsASilentLinkWhosePeerAnswersOnAnotherConnection`, `MembershipTest.lengthensItsTimeoutOnlyWhileSeveralWorkersAreLate`, `RowBudgetTest`; the fault `saturate-network` | [K22-overload-ends-output](bugs/K22-overload-ends-output.md) |
| K23 | Under a fetch quota, lag adds readers, which adds lag | fixed | `BrokerLimitTest.addsNoReaderOfTheSourceUnderAQuota` | [K23-fetch-quota-adds-readers](bugs/K23-fetch-quota-adds-readers.md) |
| K24 | Under a request quota, output and statements do not resume | fixed | `BrokerLimitTest.keepsLeadingWithFewRenewalsUnderARequestQuota` | [K24-request-quota-stops-output](bugs/K24-request-quota-stops-output.md) |
| K25 | A link between two workers that stays broken stalls output at every retry | fixed | `AvailabilityTest.stopsRetryingALinkThatStaysBroken`, `usesBothWorkersOnceTheirLinkIsRepaired` | [K25-broken-link-is-retried](bugs/K25-broken-link-is-retried.md) |
| K26 | Queries stay suspended after a failed worker returns | fixed | `MemoryLimitTest.resumesQueriesThatTheSurvivorsOfAFailureCouldNotHold` | [K26-suspended-after-worker-failure](bugs/K26-suspended-after-worker-failure.md) |
| K26a | A suspended query is not resumed if the new worker gets no primary task | fixed | `MemoryLimitTest.resumesAQueryAlthoughTheOthersNeedNoTaskOnTheNewWorker` | [K26a-new-worker-gets-no-task](bugs/K26a-new-worker-gets-no-task.md) |
| K27 | A rebuild whose checkpoint exceeds the merge timeout never takes effect | fixed | `QueryReplacementTest.switchesAtAWindowBoundaryAlthoughTheMergeTimesOut` | [K27-rebuild-never-switches](bugs/K27-rebuild-never-switches.md) |
| K28 | A failed spill disk restarts the dataflow until the disk works | partly fixed | `MemoryLimitTest.keepsWaitingRowsInMemoryWhileTheDiskFails`, `MemoryLimitTest.failsNoQueryIfWaitingRowsFitNeitherTheMemoryNorTheDisk`; expected failure `MemoryLimitTest.continuesIfWaitingRowsFitNeitherTheMemoryNorTheDisk` | [K28-failed-spill-disk](bugs/K28-failed-spill-disk.md) |
| K28a | Without a disk, a burst of state restarts the dataflow before a query is suspended | open | expected failure `MemoryLimitTest.suspendsQueriesWithoutARestartIfABurstFillsTheMemory` | [K28a-burst-restarts-before-suspension](bugs/K28a-burst-restarts-before-suspension.md) |
| K29 | Garbage with ever new registry IDs holds the watermark and grows the catalog | partly fixed | `SchemaEvolutionTest.keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog`; expected failure `keepsUpWithEverNewSchemaIdsWithoutAListing` | [K29-ever-new-schema-ids](bugs/K29-ever-new-schema-ids.md) |
| K30 | Statements queue behind slow holds, and a creation defers the start of another table | partly fixed | `QueryStartTest.startsADataflowDuringASlowCreationOnAnotherTable`; expected failure `completesConcurrentStatementsWithinThreeSlowCommits` | [K30-statements-wait-for-holds](bugs/K30-statements-wait-for-holds.md) |
| K31 | Unexplained stalls after broker faults, and recoveries without a fault | open | none; it did not repeat | [K31-unexplained-stalls](bugs/K31-unexplained-stalls.md) |
| K32 | Buffers and key caches lie outside the memory account, so a query can exhaust the heap | partly fixed | `KeyCacheTest`, `SmallHeapTest.runs289QueriesOnAKeyOfHighCardinality` with `-Dstress=true`; the intermittent expected failures `keepsFourTimesTheHeapsInStateThroughAKill` and `failsOnlyTheQueryThatExhaustsTheHeap` | [K32-unreserved-buffers](bugs/K32-unreserved-buffers.md) |
| K32a | Many queries that exhaust the memory together keep restarting their dataflow | fixed | `MemoryLimitTest.stopsManyQueriesInFewRestartsIfTheyExhaustTheMemoryTogether` | [K32a-exhaustion-restarts-without-end](bugs/K32a-exhaustion-restarts-without-end.md) |
| K33 | One step or one group can exceed the memory, which fails a valid query | open | expected failure `MemoryLimitTest.countsMoreDistinctValuesInOneGroupThanFitTheMemory` | [K33-unbounded-step](bugs/K33-unbounded-step.md) |
| K34 | A leader change before an upgrade from 0.1.0 looks like a truncation | cannot happen | `TruncationGuardTest.acceptsAnEpochThatTheFirstReleaseUsedWithoutStoringIt` | [K34-upgrade-looks-like-truncation](bugs/K34-upgrade-looks-like-truncation.md) |
| K35 | Replaced definitions stay in the catalog | open | expected failure `CatalogCompactionTest.forgetsReplacedDefinitionsWhoseRecordsHaveExpired` | [K35-catalog-keeps-versions](bugs/K35-catalog-keeps-versions.md) |
| K36 | `verify` runs out of heap on a dense feed | fixed | `VerifierMemoryTest.verifiesMoreRowsWithinTheLatenessThanFitInTheHeap` | [K36-verify-exhausts-the-heap](bugs/K36-verify-exhausts-the-heap.md) |
| K37 | An administrator can make nodes read their files, and logins are not throttled | fixed | `SecuredClusterTest.securesBundledBrokerAndRestrictsTables`, `TableAccessTest`, `SecuredClientTest.delaysLoginsAfterRepeatedFailures`, `LoginThrottleTest`, `TransportFuzzTest.allocatesFrameAsItsBytesArrive` | [K37-administrator-reaches-hosts](bugs/K37-administrator-reaches-hosts.md) |
| K37a | `verify`, `audit` and `reference` resolve any secret that a table names | fixed | `SecuredClusterTest.runsMainJobAndRefusesUnauthorizedAccess` | [K37a-checkers-ignore-table-access](bugs/K37a-checkers-ignore-table-access.md) |
| K38 | Results take over 2 s in healthy operation | partly fixed | `LatencyEstimateTest.warmsUpFromItsFirstRecordsUntilItSettles`, `isUnsettledForTwoSecondsAfterACut`; expected failure `BenchCommandTest.commitsWithinTwoSecondsFromTheFirstRecord` | [K38-latency-between-faults](bugs/K38-latency-between-faults.md) |
| K39 | With default options, 200 workers began with too few tasks | partly fixed | `DemandEstimatorTest.startsWithMoreTasksOnWorkersWithOneThread`; the latency has none, since it needs 200 machines | [K39-too-few-tasks-on-200-workers](bugs/K39-too-few-tasks-on-200-workers.md) |
| K40 | The default local cluster misses 2 s in some runs | open | expected failure `BenchCommandTest.commitsWithinTwoSecondsFromTheFirstRecord` | [K40-default-cluster-latency](bugs/K40-default-cluster-latency.md) |
| K41 | One query's failure restarts its whole dataflow | partly fixed | `QueryFailureTest.keepsTheOtherQueriesRunningWhenOneFails` | [K41-failure-restarts-dataflow](bugs/K41-failure-restarts-dataflow.md) |
| K42 | Recovery has become slower | partly fixed | `TransactionSafetyTest.fencesAWriterAfterABrokerRestartWithoutARoundTripPerPartition` | [K42-slower-recovery](bugs/K42-slower-recovery.md) |
| K43 | Memory tests were given larger heaps and less input | fixed | `VerifierMemoryTest`; `SmallHeapTest.keepsFourTimesTheHeapsInStateThroughAKill` and `SmallHeapTest.writesLargeRecordsThat300QueriesSelect`, with `-Dstress=true` | [K43-weakened-memory-tests](bugs/K43-weakened-memory-tests.md) |
| K44 | The simulation omits comparisons and faults that it once had | fixed | `ScenarioTest`, `DroppedQueryVerifierTest`, `ExpiryDuringCreationTest`, `SideOutputComparisonTest` | [K44-simulation-omits-checks](bugs/K44-simulation-omits-checks.md) |
| K44a | A new query accepts a late record after the waiting records have expired | fixed | `ExpiryDuringCreationTest.excludesARecordThatIsLateBecauseOfAnExpiredOne` | [K44a-late-record-after-expiry](bugs/K44a-late-record-after-expiry.md) |
| K44b | Previews, `'latest'` and queries without an archive accept a late record after an expiry | fixed | `ExpiryDuringCreationTest.startsANewDataflowAtLatestAboveExpiredRecords`, `previewsNoRecordThatIsLateBecauseOfAnExpiredOne`, `excludesARecordThatIsLateBecauseOfAnUnarchivedOne` | [K44b-late-record-after-expiry-elsewhere](bugs/K44b-late-record-after-expiry-elsewhere.md) |
| K45 | Several tests accept more than they once did | partly fixed | `GrowthTest`, `TableOptionsTest`, `StatusTest`, `KeySplitChooserTest`, `QueryIsolationTest`, `BenchCommandTest`, `DocumentedExamplesTest`; expected failure in `QuotaTest` | [K45-tests-accept-more](bugs/K45-tests-accept-more.md) |
| K46 | The fault test on real processes omits defaults, standbys and long runs | partly fixed | the second `scripts/fault-test` in `scripts/test` | [K46-fault-test-coverage](bugs/K46-fault-test-coverage.md) |
| K47 | The documents contradict each other, or promise less than the requirements | fixed | none for the wording; `ReadStatementsTest.previewsWithoutARecordThatAnAdvanceMakesLate` decides one case | [K47-documents-disagree](bugs/K47-documents-disagree.md) |
| K47a | The documents let a consumer see rows again after a deleted result topic | fixed | `QueryFailureTest.repeatsNoRowOfADeletedTopic` | [K47a-rows-repeat-after-deleted-topic](bugs/K47a-rows-repeat-after-deleted-topic.md) |
| K47b | A failed side-output pass loses late records | fixed | `SeveralStreamsTest.commitsTheRetainedLateRecordsOfAPassThatHasLostOthers` | [K47b-failed-pass-loses-late-records](bugs/K47b-failed-pass-loses-late-records.md) |
| K47c | A replacement with another join delay omits or repeats rows | fixed | `QuerySuccessionTest.repeatsNoRowWhenAResetLengthensTheJoinDelay`, `omitsNoRowWhenAResetShortensTheJoinDelay` | [K47c-changed-join-delay](bugs/K47c-changed-join-delay.md) |
| K47d | Late records before a first query's start are missing on a CreateTime topic | fixed | `QueryStatementsTest.latestFindsTheWatermarkBeforeLateRecordsWithOldTimestamps` | [K47d-late-records-with-old-timestamps](bugs/K47d-late-records-with-old-timestamps.md) |
| K47e | A replacement that exchanges union branches omits and repeats rows | fixed | `QuerySuccessionTest.refusesToExchangeTheJoinDelaysOfBranches`, `exchangesTheWindowsOfBranchesAtACommonBoundary`, `DefinitionStatementsTest.refusesToMoveRowsBetweenBranchesWithDifferentTiming` | [K47e-exchanged-branches](bugs/K47e-exchanged-branches.md) |
| K47g | Bundled brokers on separate machines do not sync | fixed | `BrokerCommandTest.syncsEachWriteByDefault` | [K47g-separate-brokers-do-not-sync](bugs/K47g-separate-brokers-do-not-sync.md) |
| K47h | A hot key stays on one task under some operators | open | expected failure `HotKeyTest.balancesTheHotKeyOfABoundedRangeFrame` | [K47h-hot-key-stays-on-one-task](bugs/K47h-hot-key-stays-on-one-task.md) |

## What independent tests of 0.3.0 have not exercised

Promises that no test has targeted since 0.2.0:

- The latency and recovery times, and everything at 200 workers.
- A saturated network, and a power loss.

Fixes that no independent test has targeted:

- F2 to F4, F6, F6a, F11 to F13, F16, F47, F48, F50, F51, F53, F54a, F57 to F59, F61, K2, K3, K7, K15, K19, K26, N12, N13, N19, N22 to N24, N31 to N33 and N44.
- K8b, K12, K22, K23, K26a, K30, K32a, K37a, K43, K44b, K47b, K47c, K47e, L13, N66, N69 to N75 and N77 to N79.
- N93, N94, N96, N100, N105, N107, N117, N120, N122a, N129's memory limit, N160, N161, N165, N166 and N179. No test of N170 is known to have had a hanging transaction. N230 and the last change of N211 were rerun only by their authors.

One test of N211 was not seen failing without its fix: `returnsTheLastValueAfterAGapInSeveralStreams`.

## Leads

- Seen at 263ae5ec: seed -12299621 has the symptom of N237, and -909999689 the error of N318. Neither was diagnosed.
- Seen: `aggregatesTheMatchesOfEachLeftRow` fails its assertion about the plan with the seeds 104, 115 and 121, after its output has equalled the reference.
- N278, seen once: one second at 10M events/s on 12 cores delays results by 2.9 s, where the limit is 2 s ([figures](failover-stalls.md#final-runs)).
- N279, seen in two of four runs, on a contended host: with replicas on four workers, the main job falls behind by 5 s before any fault, or by 13 s after a kill ([figures](failover-stalls.md#final-runs)).
- N238, seen once on overloaded cores at ba5ccc02: eight result topics stalled for 19 s after a merge was canceled by a graceful stop. The output then recovered.
- N237, seen with seed -8100050 at d98f3cb9: with several streams, a statement had not ended 120 s after the last fault. It is no deadlock. Markers took up to 3 s, each held update waited about 1.5 s for the workers to read the previous one, 22 were queued, and the advances of idle streams kept adding more. Updates that need the same hold should share one transaction.
  Also with -512099853 at 778d7cf4, and -12299882 and -12299859 at 5ad6d987. In those three a worker may hold at most 1.5 KB of state, and suspensions and merges continue until the timeout.
- N315, seen on busy cores at 859f2aba and 753a6508: costly queries were isolated together with four ordinary ones, as "it and 6 more took 93%". That delays the ordinary ones.
- N316, seen at 0ceafdda, with all nodes on four overloaded cores: workers counted as slow in turn, and eight dataflows added, removed or activated a standby every few seconds. Statements took up to 57 s. The output was right once the load ended.
- N317, seen with seed -13099898 at 8f7c9085: after a stall, a task held 24,734 uncommitted bytes, against the simulation's bound of 16,384. Not diagnosed.
- N318, seen with seed 910000549 at 6804d2e4, and once before: `backup` fails with "the position topic lists only 0 parts of the saved state". The catalog still had the ended version of a dropped query that had been isolated.
  `BackupWriter.isSuspendedBefore` requires its state, which is presumably deleted first. Nothing is lost.
- N250, seen three times: with `'parallelism' = '200'` on 200 one-core machines, results fall a minute behind, because a few machines are far slower and each remedy restarts all tasks. Default options hold. See [separate-machines.md](separate-machines.md#all-200-in-one-exchange).
- N282, seen once: with 64 active and 64 standby workers, ten workers that are slowed at once hit both copies, and delay results by 15 s.
- N251, seen in every run: on five workers of eight threads, the main job splits 32 keys in its first 11 s, and joins them again within minutes. Three [remedies](separate-machines.md#third-round-needless-splits) failed.
- N283, seen once: a minute after a worker of the options workload was killed, another's heap was exhausted at the end of a minute. The final jump of the watermark then isolated 48 window queries.
- N284, seen: after a promotion, the `balance` section of `bench` counts one task.
- N252, seen: workers of the options workload pause for 0.2 to 3 s in full collections, and one was then replaced as lost. Those of mix 42864 have had none since the heap has 1 GiB per thread.
- N253, seen in all five runs: 50 ms added to one broker take results to between 4.7 and 14 s at 2M events/s. See [separate-machines.md](separate-machines.md#third-round-50-ms-on-one-broker).
- N254, seen: a standby takes over for "slow links" that the active copy's own commits fill.
- Read: on a single broker, K6's error may be needless.
- Read: each move of the archiver's lease discards the listings and size samples of `RetentionMonitor`. A stalled table's archive may take the fetch quota of healthy ones (N186).
- Read: one large `COPY` or `UPDATE` is held in several copies, and a node that skips to a snapshot briefly holds two catalogs.
- Read: adding partitions to a query's `'topic'` invalidates the positions of its subscriptions.
- Seen once, on an overloaded machine with three brokers: 24 of 73 future records were admitted, some while workers and a leader ran (K20). Statements waited up to 144 s (K30).
- Seen once: after broker crashes, the leader repeatedly logged that an archive topic refused a batch (L3).
- Seen once: under a fetch quota with faults, two replaced queries had no output for 112 s, against 60 s for the others.
- Seen: under a fetch quota, a dataflow that read its archive restarted four times, because the archive "was shortened during a scan" (N200).
- Read: encoding `node.key` differently may change the derived password of the bundled brokers.
- Seen: the scenario of K32a's test exhausts its 1 GB heap after about 340 simulated seconds; the test runs 200.
- Seen: a time bound on `GREATEST(a.ts, b.ts)` is refused with `0A000`, and `LIMIT $1` with NULL is a syntax error.
- Seen: 0.2.0 reports a JSON error, and not the format version, for a `cluster.json` of this release.
- Seen: long frames keep 3 to 5 KB per key and operator on the heap. If that fills the account, whole keys are evicted, and 200,000 events/s fall to 50,000 ([frame history](frame-history.md)).
- Seen: after an added worker or a kill, a checkpoint of long frames has 2 GB instead of 160 MB.
- Seen: an interval self-join beside the standard queries peaks at 3.4 s.
- Seen: the planner splits two keys of mix 42864 on eight tasks, which costs 17% more CPU time and hardly relieves the busiest one ([work items](work-items.md)).
- Seen: a query that resumes by itself just before retention removes its records fails with an error. The scenario now avoids that, with which seed 1280 passes.
- Seen: a forwarding standby loses the messages that a client sends together with its start-up message. The tested drivers wait, as the protocol requires.
- Read: a crash during `DROP INDEX` can leave its topic behind.
- Seen: with retention checks every 100 ms, the archive missed records of a backfill with expired timestamps at 2 of about 250 checks. The queries then fail ([backfills](backfills.md)).
- Seen: `scripts/simulate 501211 1` fails at 603dbb59. Transaction markers that always take 3 s make each held update take 3 to 6 s, so 25 queued statements exceed 120 s. The seed now passes only because its schedule has changed.
- Seen once: `verify` declined the complete output of a query that had failed twice and was then replaced.
- Read: `TruncationCheck` reads the position topic of a dataflow that a merge may delete meanwhile.
- Seen: `RandomQueryTest -DrowCount=5000` exceeds its driver's exchange limit with seeds 710008 and 720000, also in 0.3.0.
- Seen once, at d35b3f48: the preloaded main job on 16 threads of one worker paused for 3 s at a time without commits, and did not finish. The cause is unknown.
- Seen once, at 03d7afc3: `bench --preload` ran `standard.sql` as two dataflows, which decoded all input twice.
- Seen: with 5M window keys on 4 cores, results were about 50 s late after a kill whose checkpoint was 30 s old.
- Seen: `EXPLAIN ANALYZE` prints no `actual:` line for a pane that is fused with its window, and `EXPLAIN` says "task" for a shard.
- Seen: a worker that is killed during its warm-up leaves the `warm-up` topics until the next one.
- Read: `scripts/record-release` no longer compiles against 0.3.0, because `ReleaseRecorder` uses the new `TaskSettings`. Use the recorder of that commit.
- Seen: a key table is swept only after it has grown by 2 MiB, so expired state peaks at 3 to 5 MB per table where 0.3.0 stayed under 1 MiB. `ExpiringStateTest`, `KeyTimeoutTest` and `GroupMemoryTest` have bounds at today's sizes, which are above the old ones ([frames](frame-groups.md)).
- Read: the check of a replaced query's earlier inputs uses the definitions that K35 keeps, so a fix of K35 must keep those inputs. It misses definitions that `RESUME AFTER GAP` has removed, and dropped reference tables.
- Seen: after a replacement that makes a column nullable, such as `LEFT` to `FULL JOIN`, a `SELECT` from an Avro query fails with "other columns", also for later times.
- Seen: a time range on `COALESCE` of a `FULL JOIN`'s window ends is refused with internal names in the message. `USING` works.
- Seen: a view over a reference table cannot be joined or used in `IN`.
- Seen: `bench --preload` sometimes reports two generations without a fault.
- Seen once each: the heap was exhausted and a task stopped, with four threads and `--worker-heap 600m` (61 queries of mix 88011 at 50,000 events/s) or `800m` (many keys at 8,000 events/s). Both recovered with equal output. The first was K32, and [no longer occurs](state-at-scale.md#small-heaps) in one run; the second was not repeated after that change.
- Seen once: a single-row `INSERT ... ON CONFLICT` took 20 s on saturated cores, while standbys were added and removed. Possibly K30.
- Seen once: in simulation seed -561, before per-task replicas, catch-ups and takeovers delayed a statement for more than 120 s after the faults had ended. Not diagnosed; the seed now passes.
- Seen once: the console's SQL page got status 500 for one request during a subscription, in the test that stops and restarts the coordinator, on overloaded cores. The subscription resumed correctly.
- N293, seen in 4 of 18 runs at 78604413, and in none of 15 at 2c594c4d: `bench` on one pinned worker, beside five other clusters, reports two generations without any fault. The samples equal the reference. The likely cause is no recovery: `Sampler.countGenerations` counts the generations of all dataflows, and in two further runs `SideOutputMover` started a side-output pass near the end of the preloaded log. The logs of those four runs were not kept.
- N294, seen: [short runs](worker-profile.md#against-2c594c4d) of the main job and of single Nexmark queries on one or two cores are less efficient than at 2c594c4d, down to 0.60 times for q20. Part of it is a costlier start.
- Seen: `RandomQueryTest.equalsReferenceAndDuckDb` fails for seed 77038, one of 200 fresh cases. DuckDB rounds the literal -2.125 to -2.13 in a `CASE` beside a wide decimal. The engine and the reference keep it, as the rule for scales requires.
