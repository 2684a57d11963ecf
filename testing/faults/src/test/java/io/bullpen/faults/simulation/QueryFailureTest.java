package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.faults.promise.QueryFailureFixture;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryFailureTest extends QueryFailureFixture implements ClusterInternals {
    private static final int MARKER_COUNT = 20;

    @Test
    void resumesWithoutGapOrDuplicateAfterARevokedPermission() {
        log.setWritable(TOPIC, false);
        assertFailsAlone("sums", "denies writes");
        QueryFailure failure = getCatalog().failures().getFirst();
        assertThat(failure.computeEndNanos()).as("output beyond the checkpoint").isGreaterThan(failure.startNanos());

        execute("ALTER QUERY sums RESUME");
        assertFailsAlone("sums", "denies writes");

        log.setWritable(TOPIC, true);
        execute("ALTER QUERY sums RESUME");
        runFeed(10_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnlyTheQueryWhoseTopicLacksReplicas(boolean hasStandby) {
        if (hasStandby) {
            cluster.startWorker("spare", 2);
            execute("ALTER TABLE events SET ('parallelism' = '2', 'replicas' = '2')");
            runFeed(20_000);
            assertThat(getProgress("sums").progress().dataflow().generation().standbys())
                    .hasSize(1);
        }
        log.setAvailable(TOPIC, false);
        assertFailsAlone("sums", "min.insync.replicas");
        runFeed(25_000);
        assertThat(getCatalog().failures()).hasSize(1);
        log.setAvailable(TOPIC, true);
        runFeed(20_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void failsTheQueriesOfSeveralRefusingTopicsWithoutARestart() {
        execute("ALTER TABLE events SET ('parallelism' = '1')");
        List<String> names =
                IntStream.range(0, 7).mapToObj(index -> "sums" + index).toList();
        names.forEach(this::createSums);
        runFeed(20_000);
        int generation =
                getProgress("totals").progress().dataflow().generation().number();

        names.forEach(name -> log.setWritable("bullpen.results." + name, false));

        names.forEach(name -> assertFailsAlone(name, name + " denies writes"));
        assertThat(getProgress("totals").progress().dataflow().generation().number())
                .isEqualTo(generation);
    }

    @Test
    void keepsThePositionsThatNameAWriterUntilANewLeaderHasFencedIt() {
        DataflowEntry dataflow = getProgress("sums").progress().dataflow();
        int generation = dataflow.generation().number();
        LogPartition positions = Namespace.DEFAULT.getPositionPartition(dataflow.id());
        cluster.getProcess("worker").kill();
        cluster.getProcess("coordinator").kill();
        simulator.runFor(120_000);
        long startOffset = log.listOffsets(positions.topic()).getFirst().start();
        List<String> writerIds = new ArrayList<>();
        RecordCursor records = log.readCommitted(positions, startOffset).records();
        while (records.advance()) {
            PositionLog.parseWriterId(Namespace.DEFAULT, dataflow.id(), records.getKey(), records.getValue())
                    .ifPresent(writerIds::add);
        }
        assertThat(writerIds).contains(Namespace.DEFAULT.getOutputWriterId(dataflow.id(), generation, 0));

        cluster.startCoordinator("successor");

        assertThat(simulator.runUntil(
                        () -> log.listOffsets(positions.topic()).getFirst().start() > startOffset, 60_000))
                .isTrue();
        assertThat(getCatalog()
                        .dataflows()
                        .get(dataflow.id())
                        .proposeGeneration()
                        .recovery()
                        .generationNumber())
                .as("last active generation at the truncation")
                .isGreaterThan(generation);
    }

    @Test
    void endsATransactionWhoseMarkerWasDroppedWhileItsTopicLackedReplicas() {
        DataflowEntry dataflow = getProgress("sums").progress().dataflow();
        log.setAvailable(TOPIC, false);
        assertFailsAlone("sums", "min.insync.replicas");

        log.setAvailable(TOPIC, true);
        log.openTransaction(
                Namespace.DEFAULT.getOutputWriterId(
                        dataflow.id(), dataflow.generation().number(), 0),
                new LogPartition(TOPIC, 0));
        long endOffset = log.listOffsets(TOPIC).getFirst().end();
        runFeed(10_000);

        assertThat(log.readCommitted(new LogPartition(TOPIC, 0), 0).nextOffset())
                .isGreaterThanOrEqualTo(endOffset);
        runFeed(10_000);
        simulator.runFor(3000);
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
        assertOutputEqualsReference();
    }

    /** The first fencing erases the outcome of the transaction, so it must cover both topics. */
    @Test
    void repairsAllTopicsOfAStalledWriterInOneFencing() {
        List<String> topics = List.of(TOPIC, "bullpen.results.totals");
        execute("ALTER TABLE events SET ('parallelism' = '1')");
        runFeed(20_000);
        topics.forEach(topic -> log.setWritable(topic, false));
        runFeed(10_000);
        topics.forEach(topic -> log.setWritable(topic, true));
        assertThat(getCatalog().failures()).map(QueryFailure::topic).containsExactlyInAnyOrderElementsOf(topics);
        List<Integer> expectedCounts =
                topics.stream().map(topic -> countRecords(topic) + 1).toList();
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, null, ByteSlice.EMPTY);
        var writer =
                simulator.awaitResult(log.connect(cluster.getProcess("worker")).openWriter("stalled"));
        log.splitNextTransaction();
        var _ = writer.commit(topics.stream()
                .map(topic -> new RecordChunk(new LogPartition(topic, 0), records.toSlice()))
                .toList());
        simulator.runFor(1000);
        assertThat(topics).map(this::countRecords).isNotEqualTo(expectedCounts);

        recordAfterDelay(getCatalog().failures().stream()
                .<CatalogChange>map(failure -> failure.withStalledWriters(List.of("stalled")))
                .toList());
        // The queries resume, and must add no rows.
        topics.forEach(topic -> log.setWritable(topic, false));
        simulator.runFor(10_000);

        assertThat(topics).map(this::countRecords).isEqualTo(expectedCounts);
    }

    @Test
    void verifiesAFailedQueryUpToTheEndOfEachPartition() {
        failWithPartialOutput();

        assertThat(StrictVerification.listFailures(verifyOutput())).isEmpty();
        assertThat(verifyOutput().rowCounts()).containsEntry("sums", (long) countRecords(TOPIC));
    }

    @Test
    void completesEveryPartitionOfAFailedQueryThatIsDropped() {
        failWithPartialOutput();
        log.setWritable(TOPIC, true);

        executeAfterCompletion("DROP QUERY sums");
        runFeed(8000);

        assertThat(countMarkerRows()).isEqualTo(MARKER_COUNT);
        assertThat(getCatalog().queries()).hasSize(1);
        assertThat(getCatalog().dataflows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE QUERY sums AS SELECT 'new' AS label FROM events",
                "CREATE OR REPLACE QUERY sums AS SELECT 1 + SUM(CHAR_LENGTH(name)) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM events",
                "CREATE OR REPLACE QUERY sums WITH ('state' = 'empty') AS " + TOTALS,
                "ALTER QUERY sums RESUME WITH ('start' = 'latest')"
            })
    void completesEveryPartitionOfAFailedQueryBeforeItsSuccessor(String statement) {
        failWithPartialOutput();
        log.setWritable(TOPIC, true);

        executeAfterCompletion(statement);
        runFeed(10_000);

        assertThat(countMarkerRows()).isEqualTo(MARKER_COUNT);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(verifyOutput().omissions()).isEmpty();
    }

    @Test
    void resumesAReplacementWithEmptyStateThatHadBegunSinceTheCheckpoint() {
        cluster.getProcess("worker").delayCommits("bullpen.state", 60_000);
        runFeed(1000);
        execute("CREATE OR REPLACE QUERY sums WITH ('state' = 'empty') AS " + getSql("sums"));
        runFeed(2000);
        log.setWritable(TOPIC, false);
        cluster.getProcess("worker").delayCommits("", 0);
        assertFailsAlone("sums", "denies writes");
        log.setWritable(TOPIC, true);

        executeAfterCompletion("ALTER QUERY sums RESUME");
        runFeed(10_000);

        assertOutputEqualsReference();
        assertThat(verifyOutput().omissions()).isEmpty();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesAllRowsOfAnOpenWindowToASuccessorWithoutWindows(boolean successorFails) {
        String topic = "bullpen.results.minutes";
        createMinutes();
        log.setWritable(topic, false);
        while (getCatalog().failures().isEmpty()) {
            runFeed(5000);
        }
        assertFailsAlone("minutes", "denies writes");
        QueryFailure failure = getCatalog().failures().getFirst();
        assertThat(failure.computeEndNanos()).isGreaterThan(failure.startNanos());

        log.setWritable(topic, !successorFails);
        executeAfterCompletion("CREATE OR REPLACE QUERY minutes AS " + TOTALS);
        if (successorFails) {
            assertFailsAlone("minutes", "denies writes");
            log.setWritable(topic, true);
            executeAfterCompletion("ALTER QUERY minutes RESUME");
        }
        runFeed(10_000);

        assertOutputEqualsReference();
        assertThat(countRecords(topic)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void skipsNoRowOfAnOpenWindowAfterTwoFailuresWithoutOutput() {
        String topic = "bullpen.results.minutes";
        execute("ALTER TABLE events SET ('parallelism' = '1')");
        createMinutes();
        runFeed(15_000);
        // The last checkpoint is at the last step, and the next step ends the window.
        simulator.runFor(40_000);
        log.setWritable(topic, false);
        assertFailsAlone("minutes", "denies writes");
        QueryFailure failure = getCatalog().failures().getFirst();
        assertThat(failure.computeEndNanos()).isEqualTo(failure.startNanos());

        executeAfterCompletion("CREATE OR REPLACE QUERY minutes AS " + TOTALS);
        assertFailsAlone("minutes", "denies writes");
        log.setWritable(topic, true);
        executeAfterCompletion("ALTER QUERY minutes RESUME");
        runFeed(5000);

        assertOutputEqualsReference();
        assertThat(countRecords(topic)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void completesTheOutputOfEachDefinitionSinceTheCheckpoint() {
        String sql = getSql("sums");
        cluster.getProcess("worker").delayCommits("bullpen.state", 60_000);
        for (String sum : List.of("1000 + SUM", "2000 + SUM")) {
            runFeed(1000);
            execute("CREATE OR REPLACE QUERY sums AS " + sql.replace("SUM", sum));
        }
        runFeed(2000);
        log.setWritable(TOPIC, false);
        cluster.getProcess("worker").delayCommits("", 0);
        assertFailsAlone("sums", "denies writes");
        log.setWritable(TOPIC, true);

        executeAfterCompletion("ALTER QUERY sums RESUME");
        runFeed(10_000);

        assertOutputEqualsReference();
        assertThat(verifyOutput().omissions()).isEmpty();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void overwritesNoChangeToAFailedVersionWhileCompletingItsOutput() {
        QueryEntry first = getProgress("sums").entry();
        cluster.getProcess("worker").delayCommits("bullpen.state", 60_000);
        runFeed(1000);
        execute("CREATE OR REPLACE QUERY sums AS " + first.sql().replace("SUM", "1000 + SUM"));
        runFeed(2000);
        log.setWritable(TOPIC, false);
        cluster.getProcess("worker").delayCommits("", 0);
        assertFailsAlone("sums", "denies writes");
        log.setWritable(TOPIC, true);

        // A merge makes this change after the statement has taken its catalog.
        QueryEntry failed = getCatalog().queries().get(first.query().id());
        QueryEntry expected = failed.withDataflow(failed.dataflowId(), List.of(new SourcePoint(0, 1, 0)));
        recordAfterDelay(List.of(expected));
        executeAfterCompletion("ALTER QUERY sums RESUME");

        assertThat(getCatalog().queries()).containsEntry(first.query().id(), expected);
    }

    @Test
    void completesTheOutputBeforeAGapAfterAnEarlierAttemptHasFailed() {
        failWithPartialOutput();

        assertThatThrownBy(() -> executeAfterCompletion("CREATE OR REPLACE QUERY sums AS " + TOTALS))
                .hasStackTraceContaining("cannot write its last results");
        log.setWritable(TOPIC, true);
        executeAfterCompletion("CREATE OR REPLACE QUERY sums WITH ('state' = 'empty') AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("sums");
        assertThat(countMarkerRows()).isEqualTo(MARKER_COUNT);
        assertOutputEqualsReference();
        assertThat(verifyOutput().omissions()).isEmpty();
        assertThat(verifyOutput().comparisonErrors()).isEmpty();
    }

    @Test
    void dividesNoPeersOfAnotherQueryAtAPositionInsideATimestamp() {
        int earlierCount = countRecords(TOPIC);
        IntStream.range(0, 30_000).forEach(_ -> appendEvent(0, 0));
        simulator.runFor(300);
        appendEvent(0, 0);
        appendEvent(1, 0);
        assertThat(simulator.runUntil(() -> countRecords(TOPIC) > earlierCount + 100, 5000))
                .isTrue();
        log.setWritable(TOPIC, false);
        assertFailsAlone("sums", "denies writes");
        QueryFailure failure = getCatalog().failures().getFirst();
        assertThat(failure.positions()).anyMatch(position -> position.roundUpToTime() > position.timeNanos());

        log.setWritable(TOPIC, true);
        execute("ALTER QUERY sums RESUME");
        execute("""
                CREATE QUERY peers WITH ('start' = '%s') AS
                SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY event_time) AS total FROM events""".formatted(ValueText.formatTimestamp(failure.startNanos())));
        runFeed(10_000);
        assertOutputEqualsReference();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void resumesOnANewTopicAfterItsDeletion() {
        log.deleteTopic(TOPIC);
        assertFailsAlone("sums", "its topic bullpen.results.sums was deleted");

        execute("ALTER QUERY sums RESUME");
        runFeed(10_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(verifyOutput().rowCounts().get("sums")).isGreaterThan(250);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER QUERY sums RESUME", "CREATE OR REPLACE QUERY sums AS " + TOTALS})
    void repeatsNoRowOfADeletedTopic(String statement) {
        commitInOneWriter();
        int deletedCount = countRecords(TOPIC);
        log.deleteTopic(TOPIC);
        cluster.getProcess("worker").delayCommits("", 0);
        assertFailsAlone("sums", "was deleted");

        executeAfterCompletion(statement);
        runFeed(10_000);

        assertOutputEqualsReference();
        assertThat(verifyOutput().rowCounts()).containsEntry("sums", (long) countRecords(TOPIC));
        assertThat(deletedCount + countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER QUERY sums RESUME",
                "ALTER QUERY sums RESUME WITH ('start' = 'latest')",
                "CREATE OR REPLACE QUERY sums AS " + TOTALS
            })
    void recordsATopicDeletionAfterTheFailure(String statement) {
        failWithPartialOutput();
        log.setWritable(TOPIC, true);
        assertContinuesAfterDeletion(statement);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER QUERY sums RESUME", "CREATE OR REPLACE QUERY sums AS " + TOTALS})
    void recordsTheDeletionOfATopicThatAnotherClientHasCreatedAgain(String statement) {
        failWithPartialOutput();
        log.setWritable(TOPIC, true);
        int deletedCount = countRecords(TOPIC);
        int partitionCount = log.listOffsets(TOPIC).size();
        log.deleteTopic(TOPIC);
        log.ensureTopic(TOPIC, partitionCount);

        executeAfterCompletion(statement);
        runFeed(10_000);

        simulator.runFor(3000);
        assertThat(deletedCount + countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
        assertOutputEqualsReference();
        assertThat(getCatalog().failures()).isNotEmpty().allMatch(QueryFailure::topicDeleted);
    }

    /** The new topic is empty because it has refused every row. */
    @Test
    void recordsNoDeletionOfATopicThatNeverHadARow() {
        log.deleteTopic(TOPIC);
        assertFailsAlone("sums", "was deleted");
        cluster.getProcess("worker").pause(500);
        executeAfterCompletion("ALTER QUERY sums RESUME");
        log.setWritable(TOPIC, false);
        assertFailsAlone("sums", "denies writes");
        log.setWritable(TOPIC, true);
        assertThat(log.listOffsets(TOPIC)).allMatch(offsets -> offsets.end() == 0);

        executeAfterCompletion("ALTER QUERY sums RESUME");

        assertThat(getCatalog().failures())
                .extracting(QueryFailure::topicDeleted)
                .containsExactly(true, false);
    }

    @Test
    void refusesADropUntilEveryPartitionIsComplete() {
        failWithPartialOutput();

        assertThatThrownBy(() -> executeAfterCompletion("DROP QUERY sums"))
                .hasStackTraceContaining("cannot write its last results");
        assertThat(getState("sums")).isEqualTo("failed");

        log.setWritable(TOPIC, true);
        executeAfterCompletion("DROP QUERY sums");
        assertThat(countMarkerRows()).isEqualTo(MARKER_COUNT);
    }

    @Test
    void completesEveryPartitionOfADroppedQueryThatFails() {
        failAfterDrop();
        log.setWritable(TOPIC, true);
        runFeed(10_000);

        assertThat(countMarkerRows()).as("marker rows of the dropped query").isEqualTo(MARKER_COUNT);
    }

    @Test
    void completesADroppedQueryOnceAfterALongRefusal() {
        failAfterDrop();
        runFeed(40_000);
        assertOutputIsCurrent("totals");
        assertThat(StrictVerification.listFailures(verifyOutput())).isEmpty();
        log.setWritable(TOPIC, true);
        runFeed(60_000);
        assertThat(countMarkerRows()).isEqualTo(MARKER_COUNT);
        assertThat(readResults("sums")).doesNotHaveDuplicates();
        assertThat(getCatalog().queries()).hasSize(1);
        assertThat(getCatalog().dataflows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"purge", "deletion", "retention"})
    void removesADroppedQueryWhoseLastRowsAreUnwantedOrLost(String cause) {
        failAfterDrop();
        assertThat(getCatalog().queries()).hasSizeGreaterThan(1);
        switch (cause) {
            case "purge" ->
                assertThatThrownBy(() -> execute("DROP QUERY sums PURGE")).hasStackTraceContaining("try again");
            case "deletion" -> log.deleteTopic(TOPIC);
            default -> {
                runFeed(10_000);
                expireEvents((int) log.listOffsets("events").getFirst().end() - 80);
            }
        }
        runFeed(30_000);
        assertThat(getCatalog().queries()).hasSize(1);
        assertOutputIsCurrent("totals");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void verifiesAQueryWhoseGapSpansReplacements(int replacementCount) {
        String sql = getSql("sums");
        cluster.getProcess("worker").delayCommits("bullpen.state", 60_000);
        for (int index = 1; index <= replacementCount; index++) {
            runFeed(1000);
            execute("CREATE OR REPLACE QUERY sums AS " + sql.replace("SUM", index + "000 + SUM"));
        }
        runFeed(2000);
        log.setWritable(TOPIC, false);
        cluster.getProcess("worker").delayCommits("", 0);
        assertFailsAlone("sums", "denies writes");
        assertThat(StrictVerification.listFailures(verifyOutput())).isEmpty();
        assertThat(verifyOutput().rowCounts()).containsEntry("sums", (long) countRecords(TOPIC));

        executeAfterCompletion("ALTER QUERY sums RESUME WITH ('start' = 'latest')");
        log.setWritable(TOPIC, true);
        runFeed(10_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(verifyOutput().rowCounts()).containsEntry("sums", (long) countRecords(TOPIC));
    }

    @Test
    void refusesADropIfRetentionHasRemovedTheMissingRows() {
        failWithPartialOutput();
        expireEvents((int) log.listOffsets("events").getFirst().end() - 40);

        assertThatThrownBy(() -> execute("DROP QUERY sums")).hasStackTraceContaining("retention has removed");
        execute("ALTER QUERY sums RESUME WITH ('start' = 'latest')");
        execute("DROP QUERY sums");
    }

    @Test
    void verifiesAQueryWhoseGapBeginsAtAnotherTimeInEachPartition() {
        failWithPartialOutput();

        executeAfterCompletion("ALTER QUERY sums RESUME WITH ('start' = 'latest')");
        log.setWritable(TOPIC, true);
        runFeed(5000);

        assertThat(countMarkerRows()).isLessThan(MARKER_COUNT);
        assertOutputEqualsReference();
        assertThat(verifyOutput().rowCounts()).containsEntry("sums", (long) countRecords(TOPIC));
    }

    @Test
    void dropsAQueryWhoseTopicStaysUnwritableAfterAGap() {
        failWithPartialOutput();

        executeAfterCompletion("ALTER QUERY sums RESUME WITH ('start' = 'latest')");
        assertFailsAlone("sums", "denies writes");
        executeAfterCompletion("DROP QUERY sums");
        runFeed(10_000);

        assertThat(getCatalog().queries()).hasSize(1);
    }

    @Test
    void failsTheQueriesOfAllDeletedTopicsWithoutARestart() {
        List<String> names = List.of("a", "b", "c");
        names.forEach(this::createSums);
        runFeed(3000);
        names.forEach(name -> log.deleteTopic("bullpen.results." + name));

        names.forEach(name -> assertFailsAlone(name, "was deleted"));
        assertThat(getProgress("totals").progress().dataflow().generation().number())
                .isOne();
    }

    @Test
    void finishesADropWhoseLastRowsCannotBeWritten() {
        cluster.getProcess("worker").delayCommits("bullpen.output", 500);
        runFeed(400);
        execute("DROP QUERY sums");
        log.deleteTopic(TOPIC);
        cluster.getProcess("worker").delayCommits("", 0);
        runFeed(5000);

        assertThat(getCatalog().queries()).hasSize(1);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    /** No SQL makes an operator throw, so the catalog gets a query whose result encoder has no partition to write. */
    @Test
    void failsOnlyTheQueryWhoseOperatorThrows() {
        execute("ALTER TABLE events SET ('parallelism' = '1')");
        runFeed(8000);
        execute("CREATE QUERY broken AS SELECT name FROM events");
        QueryEntry entry = getProgress("broken").entry();
        StandingQuery valid = entry.query();
        StandingQuery broken = new StandingQuery(
                valid.id(), valid.name(), valid.plan(), valid.startNanos(), valid.strategy(), valid.format(), 0);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(entry.withState(broken, entry.transfer()))));

        assertFailsAlone("broken", "an operator failed with java.lang.");

        execute("DROP QUERY broken");
        runFeed(2000);
        assertThat(getCatalog().failures()).isEmpty();
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
    }

    @Test
    void keepsTheOtherQueriesRunningWhenOneFails() {
        execute("CREATE QUERY healthy AS SELECT name FROM events");
        execute("CREATE QUERY denied AS SELECT event_time FROM events");
        runFeed(8000);
        int generation =
                getCatalog().dataflows().firstEntry().getValue().generation().number();

        log.setWritable("bullpen.results.denied", false);
        runFeed(10_000);

        assertThat(getCatalog().dataflows().firstEntry().getValue().generation().number())
                .as("generation of the healthy query")
                .isEqualTo(generation);
    }

    /** The cohort is a part of each node's ID, so the checkpoint lacks the nodes of the changed query. */
    @Test
    void stopsInsteadOfStartingANodeWithoutItsState() {
        cluster.getProcess("worker").kill();
        runFeed(5000);
        int rowCount = countRecords(TOPIC);
        QueryEntry entry = getProgress("sums").entry();
        StandingQuery changed = entry.query().withCohort(99);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(entry.withState(changed, entry.transfer()))));

        cluster.startWorker("worker", 2);
        runFeed(8000);

        assertThat(explainState("sums")).contains("has no state for node", "of query \"sums\"");
        assertThat(countRecords(TOPIC)).isEqualTo(rowCount);
    }

    /** Revokes the permission when one writer has committed its marker rows, and the other has not sent its own. */
    private void failWithPartialOutput() {
        commitInOneWriter();
        log.setWritable(TOPIC, false);
        cluster.getProcess("worker").delayCommits("", 0);
        assertFailsAlone("sums", "denies writes");
        assertThat(countMarkerRows()).isLessThan(MARKER_COUNT);
    }

    private void assertContinuesAfterDeletion(String statement) {
        log.deleteTopic(TOPIC);
        executeAfterCompletion(statement);
        runFeed(10_000);

        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(verifyOutput().rowCounts()).containsEntry("sums", (long) countRecords(TOPIC));
        assertThat(getCatalog().failures()).isNotEmpty().allMatch(QueryFailure::topicDeleted);
    }

    private void failAfterDrop() {
        commitInOneWriter();
        execute("DROP QUERY sums");
        log.setWritable(TOPIC, false);
        cluster.getProcess("worker").delayCommits("", 0);
        runFeed(5000);
    }

    /** Adds a second worker, whose writer commits marker rows while those of the first are delayed. */
    private void commitInOneWriter() {
        cluster.startWorker("second", 1);
        while (getProgress("sums").progress().tasks().size() < 2) {
            runFeed(1000);
        }
        cluster.getProcess("worker").delayCommits("bullpen.output", 3000);
        runFeed(1000);
        IntStream.range(0, MARKER_COUNT).forEach(index -> appendEvent(0, "marker" + index, 0));
        while (countMarkerRows() == 0) {
            runFeed(100);
        }
    }

    private long countMarkerRows() {
        return readResults("sums").stream()
                .filter(row -> row.contains("marker"))
                .count();
    }

    /** Repeats {@code statement}, as a session does while the query is in use. */
    private void executeAfterCompletion(String statement) {
        Throwable failure = catchThrowable(() -> execute(statement));
        if (failure != null) {
            assertThat(failure).hasStackTraceContaining("is still storing its results");
            runFeed(6000);
            execute(statement);
        }
    }

    private VerificationReport verifyOutput() {
        simulator.runFor(3000);
        return OutputVerifier.verifyRecords(
                new SimulatedStore(log), getCatalog(), Namespace.DEFAULT, VerificationOptions.IN_MEMORY);
    }

    private void createMinutes() {
        execute("""
            CREATE QUERY minutes WITH ('start' = 'earliest') AS SELECT name, COUNT(*) AS total
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
            GROUP BY name, window_start, window_end""");
    }
}
