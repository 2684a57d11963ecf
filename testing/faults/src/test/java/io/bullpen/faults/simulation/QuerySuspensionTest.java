package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.promise.QuerySuspensionFixture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a query that is suspended and resumed with the query {@code expected}, which runs without a limit. */
class QuerySuspensionTest extends QuerySuspensionFixture implements ClusterInternals {
    private static final String BARS = "SELECT name, window_end, COUNT(*) AS total FROM TUMBLE(TABLE events,"
            + " DESCRIPTOR(event_time), INTERVAL '30' SECOND) GROUP BY name, window_start, window_end";

    static Stream<String> listQueries() {
        return Stream.of(
                TOTALS,
                TOTALS.replace("UNBOUNDED", "70"),
                TOTALS.replace("ROWS UNBOUNDED", "RANGE INTERVAL '1' MINUTE"),
                BARS);
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void resumesFromSavedStateAfterRetentionHasPassedItsStart(String sql) {
        execute("CREATE QUERY expected AS " + sql);
        String stateTopic = suspendQuery(sql);
        expireEvents(30);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.restartNode("coordinator");
        cluster.startWorker("worker", 3);
        runFeed(12_000);

        execute(RESUME);

        assertResultsAreComplete();
        assertThat(getState("actual")).isNotEqualTo("suspended");
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertThat(log.listOffsets(stateTopic)).isEmpty();
    }

    @Test
    void recordsTheDeletionOfATopicThatAnotherClientHasCreatedAgain() {
        suspendQuery(TOTALS);
        int partitionCount = log.listOffsets("bullpen.results.actual").size();
        log.deleteTopic("bullpen.results.actual");
        log.ensureTopic("bullpen.results.actual", partitionCount);

        execute(RESUME);
        runFeed(25_000);

        assertOutputEqualsReference();
        assertThat(getCatalog().failures()).singleElement().matches(QueryFailure::topicDeleted);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void recordsATopicDeletionDuringTheSuspension(boolean hasWindows, boolean isReplaced) {
        String sql = hasWindows ? BARS : TOTALS;
        execute("CREATE QUERY expected AS " + (isReplaced ? TOTALS : sql));
        suspendQuery(sql);
        int deletedCount = countRecords("bullpen.results.actual");
        log.deleteTopic("bullpen.results.actual");

        execute(isReplaced ? "CREATE OR REPLACE QUERY actual WITH ('max-state' = '1 GB') AS " + TOTALS : RESUME);
        runFeed(25_000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.actual"))
                .isPositive()
                .isEqualTo(countRecords("bullpen.results.expected") - deletedCount);
        assertThat(getCatalog().failures()).singleElement().matches(QueryFailure::topicDeleted);
    }

    @Test
    void keepsTheStateInTheLogAloneUntilTheQueryIsDropped() {
        String stateTopic = suspendQuery(TOTALS);
        runFeed(6000);

        assertThat(getStateBytes()).isZero();
        assertThat(countRecords(stateTopic)).isPositive();
        execute("DROP QUERY actual");
        simulator.runFor(4000);
        assertThat(log.listOffsets(stateTopic)).isEmpty();
    }

    @Test
    void refusesToResumeOnceRetentionHasPassedTheSuspension() {
        suspendQuery(TOTALS);
        long endOffset = log.listOffsets("events").getFirst().end();
        runFeed(4000);
        expireEvents((int) endOffset);

        assertThatThrownBy(() -> execute(RESUME)).hasMessageContaining("RESUME WITH ('start' = 'latest')");
    }

    @Test
    void refusesToResumeAfterTheRecordsInItsStateWereTruncated() {
        suspendQuery(TOTALS);
        runFeed(4000);
        cluster.getProcess("worker").kill();
        log.truncateRecords(new LogPartition("events", 0), 30);
        runFeed(40_000);

        assertThatThrownBy(() -> execute(RESUME))
                .hasMessageContainingAll("truncation", "RESUME WITH ('start' = 'latest')");
    }

    @Test
    void resumesWhenItIsReplacedWithAHigherLimit() {
        execute("CREATE QUERY expected AS " + TOTALS);
        suspendQuery(TOTALS);
        expireEvents(30);

        execute("CREATE OR REPLACE QUERY actual WITH ('max-state' = '1 GB') AS " + TOTALS);

        assertResultsAreComplete();
    }

    @Test
    void keepsTheStateTopicOfAQueryThatCanBeSuspendedAgain() {
        execute("CREATE QUERY expected WITH ('partitioning' = 'single') AS " + TOTALS);
        execute("CREATE QUERY actual AS " + TOTALS);
        runFeed(6000);
        cluster.getProcess("worker").delayCommits("bullpen.state", 60_000);
        runFeed(2000);
        simulator.runFor(2000);
        execute("CREATE OR REPLACE QUERY actual WITH ('max-state' = '1 B') AS " + TOTALS);
        simulator.runFor(2000);
        String stateTopic = Namespace.DEFAULT.getCheckpointTopic(
                getProgress("actual").entry().query().id());

        execute(RESUME);
        simulator.runFor(4000);

        assertThat(log.listOffsets(stateTopic)).isNotEmpty();
    }

    @Test
    void limitsAQueryWhoseReplacementIsPending() {
        String replacement = BARS.replace("COUNT(*)", "MAX(event_time)").replace("'30'", "'10'");
        execute("CREATE QUERY actual WITH ('max-state' = '1 MB') AS " + BARS);
        execute("CREATE QUERY unrelated AS SELECT event_time FROM events");
        runFeed(3000);
        execute("CREATE OR REPLACE QUERY actual AS " + replacement);

        appendLargeKeys();
        runFeedWithCurrentOutput("unrelated", 4000);

        assertThat(getState("actual")).isEqualTo("suspended");

        assertThat(getStateBytes()).isZero();
        execute("CREATE QUERY expected WITH ('start' = 'earliest') AS " + replacement);
        execute(RESUME);
        assertResultsAreComplete();
        assertOutputEqualsReference();
    }

    /** Returns the topic of the saved state. */
    private String suspendQuery(String sql) {
        execute("CREATE QUERY actual WITH ('max-state' = '1 MB') AS " + sql);
        runFeed(5000);
        exceedLimit();
        return Namespace.DEFAULT.getCheckpointTopic(
                getProgress("actual").entry().query().id());
    }

    private void exceedLimit() {
        assertThat(getState("actual")).isEqualTo("running");
        appendLargeKeys();
        runFeed(4000);
        assertThat(getState("actual")).isEqualTo("suspended");
    }

    private void appendLargeKeys() {
        for (int key = 0; key < 300; key++) {
            appendEvent(key % 2, key + "x".repeat(10_000), 0);
        }
    }

    private long getStateBytes() {
        return getProgress("actual").progress().tasks().stream()
                .mapToLong(task -> task.metrics().get(TaskMetric.STATE_BYTES))
                .sum();
    }
}
