package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The topic of {@code sums} fails on two workers, beside the healthy query {@code totals}. */
class TopicIsolationTest extends ClusterFixture implements ClusterInternals {
    private static final String TOPIC = "bullpen.results.sums";

    @Override
    protected void startWorkers() {
        cluster.startWorker("worker", 2);
        cluster.startWorker("second", 1);
    }

    @BeforeEach
    void startTwoQueries() {
        startCluster("off");
        execute("CREATE QUERY sums AS " + TOTALS.replace("COUNT(*)", "SUM(CHAR_LENGTH(name))"));
        runFeed(5500);
    }

    @Test
    void failsAndResumesARefusedQueryWithoutARestart() {
        log.setWritable(TOPIC, false);
        assertThat(measureLongestGapMillis(5000)).isLessThan(2000);
        assertThat(explainState("sums")).contains("denies writes");

        log.setWritable(TOPIC, true);
        execute("ALTER QUERY sums RESUME");
        assertBothAreExact();
        assertThat(getGeneration().number()).isOne();
    }

    @Test
    void keepsCommittingWhileATopicLacksReplicas() {
        log.setAvailable(TOPIC, false);
        assertThat(measureLongestGapMillis(20_000)).isLessThan(3000);
        assertThat(explainState("sums")).contains("min.insync.replicas");
        assertOutputIsCurrent("totals");

        log.setAvailable(TOPIC, true);
        assertBothAreExact();
        assertThat(getGeneration().number()).isOne();
    }

    @Test
    void failsAQueryThatHasStartedSinceTheCheckpoint() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(3000);
        log.setWritable("bullpen.results.added", false);
        execute("CREATE QUERY added AS " + TOTALS);
        runFeed(5000);
        assertThat(explainState("added")).contains("denies writes");

        log.setWritable("bullpen.results.added", true);
        execute("ALTER QUERY added RESUME");
        assertBothAreExact();
        assertThat(getProgress("added").entry().suspension()).isNull();
        assertThat(countRecords("bullpen.results.added")).isGreaterThan(20 * 29);
        assertThat(getGeneration().number()).isOne();
    }

    @Test
    void failsASecondQueryWhileTheFirstIsBeingIsolated() {
        execute("CREATE QUERY names AS SELECT name FROM events");
        runFeed(3000);
        cluster.getProcess("coordinator").setFencingDuration("bullpen.output", 3000);
        log.setWritable(TOPIC, false);
        runUntilIsolating();
        runFeed(1000);
        log.setWritable("bullpen.results.names", false);
        runFeed(8000);
        assertThat(getCatalog().failures()).hasSize(2);

        log.setWritable(TOPIC, true);
        log.setWritable("bullpen.results.names", true);
        execute("ALTER QUERY sums RESUME");
        execute("ALTER QUERY names RESUME");
        assertBothAreExact();
        assertThat(getGeneration().number()).isOne();
    }

    @Test
    void reportsNoProgressAndTakesNoCheckpointBeyondTheOmittedRows() {
        cluster.getProcess("coordinator").setFencingDuration("bullpen.output", 8000);
        log.setWritable(TOPIC, false);
        runUntilIsolating();
        long isolatedNanos = TimeUnit.MILLISECONDS.toNanos(simulator.getEpochMillis());

        assertThat(measureLongestGapMillis(6000)).isLessThan(2000);
        assertThat(getCommittedNanos("sums")).isLessThan(isolatedNanos);
        assertThat(cluster.findLeader()
                        .orElseThrow()
                        .getStatus()
                        .findLatestCheckpoint(getProgress("sums").progress().dataflow())
                        .timeNanos())
                .isLessThan(isolatedNanos);
    }

    /** The delays reach from the change of the writers to the first checkpoint after the failure. */
    @ParameterizedTest
    @CsvSource({
        "second, 0",
        "second, 300",
        "worker, 600",
        "second, 900",
        "worker, 1500",
        "coordinator, 0",
        "coordinator, 400"
    })
    void losesAndRepeatsNoRowIfANodeFailsMeanwhile(String node, int delayMillis) {
        log.setWritable(TOPIC, false);
        runUntilIsolating();
        runFeed(delayMillis);
        cluster.getProcess(node).kill();
        cluster.restartNode(node);
        runFeed(12_000);
        assertThat(getState("sums")).isEqualTo("failed");

        log.setWritable(TOPIC, true);
        execute("ALTER QUERY sums RESUME");
        assertBothAreExact();
    }

    private void runUntilIsolating() {
        for (int count = 0; count < 30 && !(getGeneration().getState() instanceof GenerationState.Isolating); count++) {
            runFeed(100);
        }
        assertThat(getGeneration().getState()).isInstanceOf(GenerationState.Isolating.class);
    }

    /** Runs the feed, and returns the longest time in which a consumer of {@code totals} has seen no new row. */
    private int measureLongestGapMillis(int durationMillis) {
        int longestMillis = 0;
        for (int elapsedMillis = 0, gapMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            int rowCount = countRecords("bullpen.results.totals");
            runFeed(100);
            gapMillis = countRecords("bullpen.results.totals") > rowCount ? 0 : gapMillis + 100;
            longestMillis = Math.max(longestMillis, gapMillis);
        }
        return longestMillis;
    }

    private void assertBothAreExact() {
        runFeed(25_000);
        assertOutputIsCurrent("totals");
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    private Generation getGeneration() {
        return getProgress("totals").progress().dataflow().generation();
    }
}
