package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two workers stops {@code sums}, beside the healthy query {@code totals}. */
class CostlyQueryTest extends ClusterFixture implements ClusterInternals {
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
    void resumesTheQueryAloneAndMergesItAgainWithoutARestart() {
        isolateQuery("sums");

        runFeedWithCurrentOutput("totals", 5000);
        assertThat(getState("sums")).isEqualTo("isolated");
        assertThat(explainState("sums")).contains("the simulation chose it", "spare capacity");
        assertThat(getCatalog().dataflows()).hasSize(2);

        runFeedWithCurrentOutput("totals", 15_000);
        assertBothAreExact();
        assertThat(getGenerationNumber()).isOne();
    }

    @Test
    void waitsLongerBeforeEachFurtherMerge() {
        isolateQuery("sums");
        runFeed(22_000);
        assertThat(getState("sums")).isEqualTo("running");

        isolateQuery("sums");
        runFeed(20_000);
        assertThat(getState("sums")).isEqualTo("isolated");

        assertBothAreExact();
        assertThat(getGenerationNumber()).isOne();
    }

    @Test
    void needsNoRestartWhileALaterCutIsRecorded() {
        execute("CREATE QUERY later WITH ('start' = '2100-01-01 00:00:00') AS SELECT name FROM events");
        runFeed(500);
        isolateQuery("sums");
        execute("CREATE QUERY names AS SELECT name FROM events");

        runFeedWithCurrentOutput("totals", 5000);

        assertThat(getState("sums")).isEqualTo("isolated");
        assertThat(getGenerationNumber()).isOne();
    }

    @Test
    void givesEachIsolatedQueryItsOwnDataflow() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(3000);
        execute("CREATE QUERY one AS " + TOTALS);
        execute("CREATE QUERY two AS " + TOTALS);
        runFeed(2000);

        var startPoints = getProgress("one").entry().startPoints();
        isolateQuery("one");
        isolateQuery("two");
        runFeedWithCurrentOutput("totals", 5000);

        assertThat(getCatalog().dataflows()).hasSize(3);
        assertThat(getProgress("one").progress().dataflow().startPoints())
                .hasSize(2)
                .isEqualTo(startPoints);
        assertBothAreExact();
        assertThat(getGenerationNumber()).isOne();
    }

    /** The join yields about 200 times for the burst, and each of those work items takes simulated time. */
    @Test
    void findsAQuadraticJoinByItself() {
        for (int index = 0; index < 10; index++) {
            execute("CREATE QUERY cheap_%d AS SELECT name FROM events WHERE name = 'k0'".formatted(index));
        }
        execute("""
        CREATE QUERY pairs WITH ('admission' = 'force') AS SELECT l.name FROM events l JOIN events r
        ON r.event_time BETWEEN l.event_time - INTERVAL '1' SECOND AND l.event_time
        WHERE MOD(CHAR_LENGTH(l.name) * CHAR_LENGTH(r.name), 7) = 0
        """);
        runFeed(5000);
        cluster.getProcess("worker").getCpu().setActionMicros(6000);
        cluster.getProcess("second").getCpu().setActionMicros(6000);

        for (int index = 0; index < 14_000; index++) {
            appendEvent(index % 2, "burst", index / 100);
        }
        runFeed(5000);

        assertThat(getState("pairs")).isEqualTo("isolated");
        cluster.getProcess("worker").getCpu().setActionMicros(0);
        cluster.getProcess("second").getCpu().setActionMicros(0);
        runFeed(2000);
        assertThat(explainState("pairs")).contains("% of the time of late steps");
        assertOutputIsCurrent("totals");
        assertThat(getCatalog().failures()).hasSize(1);
        assertThat(getGenerationNumber()).isOne();
    }

    @Test
    void failsAQueryAtTheLimitOfOneKeyWithoutARestart() {
        execute("""
        CREATE QUERY names WITH ('admission' = 'force') AS SELECT COUNT(DISTINCT name) AS name_count
        FROM SESSION(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE) GROUP BY window_start, window_end
        """);
        runFeed(3000);

        for (int round = 0; round < 100 && !getState("names").equals("failed"); round++) {
            for (int index = 0; index < 20; index++) {
                appendEvent(index % 2, (round + " " + index + " ").repeat(10_000), 0);
            }
            runFeedWithCurrentOutput("totals", 100);
        }

        assertThat(getState("names")).isEqualTo("failed");
        assertThat(explainState("names")).contains("the distinct values of one key");
        assertThat(getGenerationNumber()).isOne();
    }

    @Test
    void neverStopsTheLastQuery() {
        isolateQuery("sums");
        runFeed(100);
        isolateQuery("totals");

        runFeedWithCurrentOutput("totals", 5000);

        assertThat(getCatalog().failures()).hasSize(1);
    }

    /** A stop would make the writers omit the topic, and no failure would record that once the version is removed. */
    @Test
    void stopsNoVersionThatAReplacementCanStillRemove() {
        String sql =
                "CREATE OR REPLACE QUERY windows AS SELECT name, window_end, %s AS v FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time),"
                        + " INTERVAL '10' SECOND)) GROUP BY name, window_start, window_end";
        execute(sql.formatted("COUNT(*)"));
        runFeed(5000);
        execute(sql.formatted("SUM(CHAR_LENGTH(name))"));
        runFeed(500);
        int stoppedId = getProgress("windows").entry().query().id();
        cluster.getProcess("coordinator").delayRequests(Namespace.DEFAULT.getPositionTopicPrefix(), 1500);
        isolateQuery("windows");
        runFeed(700);

        execute(sql.formatted("SUM(CHAR_LENGTH(name)) + 1"));

        assertThat(getCatalog().queries()).doesNotContainKey(stoppedId);
        assertBothAreExact();
    }

    @Test
    void dropsAnIsolatedQuery() {
        isolateQuery("sums");
        runFeed(4000);

        execute("DROP QUERY sums");
        runFeedWithCurrentOutput("totals", 10_000);

        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
    }

    /** The delays reach from the stop to the start of the query's own dataflow. */
    @ParameterizedTest
    @CsvSource({
        "second, 0",
        "worker, 100",
        "second, 200",
        "worker, 400",
        "second, 900",
        "coordinator, 100",
        "coordinator, 400"
    })
    void losesAndRepeatsNoRowIfANodeFailsMeanwhile(String node, int delayMillis) {
        isolateQuery("sums");
        runFeed(delayMillis);

        cluster.getProcess(node).kill();
        cluster.restartNode(node);
        runFeed(15_000);

        assertBothAreExact();
    }

    private void isolateQuery(String name) {
        cluster.isolateQuery("worker", getProgress(name).entry().query().id());
    }

    private void assertBothAreExact() {
        runFeed(25_000);
        assertOutputIsCurrent("totals");
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.sums")).isEqualTo(countRecords("bullpen.results.totals"));
    }

    private int getGenerationNumber() {
        return getProgress("totals").progress().dataflow().generation().number();
    }
}
