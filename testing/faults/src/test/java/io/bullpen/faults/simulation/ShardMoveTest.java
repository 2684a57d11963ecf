package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Resumption;
import io.bullpen.catalog.ShardMap;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six shards without a standby, on three workers of two threads. */
class ShardMoveTest extends ClusterFixture implements ClusterInternals {
    private static final String COUNTS = """
        SELECT name, window_end, COUNT(*) AS row_count FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECOND)
        GROUP BY name, window_start, window_end""";

    @BeforeEach
    void startThreeWorkers() {
        cluster.startWorker("second", 2);
        cluster.startWorker("third", 2);
        startClusterWithoutQuery("off");
        execute("ALTER TABLE events SET ('replicas' = '1', 'parallelism' = '6')");
        execute("CREATE QUERY totals AS " + TOTALS);
        execute("CREATE QUERY counts AS " + COUNTS);
        runKeys(5000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "second", "third"})
    void restoresOnlyTheShardsOfAKilledWorker(String killed) {
        List<String> before = listOwners();

        cluster.getProcess(killed).kill();
        // The simulated network reports an exit at any time within its timeout.
        runKeys(3000);

        assertOutputIsCurrent("totals");
        assertThat(listRestoredShards()).isEqualTo(listShardsOf(killed, before));
        assertThat(listMovedShards(before)).isEqualTo(listShardsOf(killed, before));
        assertThat(getGeneration().tasks())
                .extracting(Generation.TaskSlot::shardCount)
                .containsExactly(3, 3);
        runKeys(3000);
        assertOutputEqualsReference();
    }

    @Test
    void restoresTheCheckpointsOfResumedShards() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).delayCommits("bullpen.state", 2000));
        runKeys(1500);
        cluster.getProcess("second").kill();
        runKeys(6000);
        assertThat(listRestoredShards()).hasSize(2);

        cluster.getProcess("worker").kill();
        cluster.getProcess("third").kill();
        cluster.startWorker("fourth", 6);
        runKeys(6000);

        assertThat(getGeneration().recovery().resumption()).isNull();
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void keepsOutputCurrentAndRestoresNoShardDuringARollingRestart() {
        for (String worker : List.of("worker", "second", "third")) {
            List<String> before = listOwners();
            cluster.stopNode(worker);
            runKeysWithCurrentOutput(6000);
            assertThat(cluster.getProcess(worker).isAlive()).isFalse();
            assertThat(listRestoredShards()).isEmpty();
            assertThat(listMovedShards(before)).isEqualTo(listShardsOf(worker, before));

            before = listOwners();
            cluster.startWorker(worker, 2);
            runKeysWithCurrentOutput(6000);
            assertThat(listRestoredShards()).isEmpty();
            assertThat(listMovedShards(before)).hasSize(2).isEqualTo(listShardsOf(worker, listOwners()));
        }
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 900, 1500, 2100, 2700})
    void survivesTheLossOfADestinationInEachPhase(int delayMillis) {
        cluster.stopNode("second");
        runKeys(delayMillis);
        cluster.getProcess("third").kill();
        runKeys(10_000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1500, 2100})
    void movesAfterAPlanChangeInEachPhase(int delayMillis) {
        cluster.stopNode("second");
        runKeys(delayMillis);
        execute("DROP QUERY counts");
        runKeysWithCurrentOutput(10_000);

        assertThat(cluster.getProcess("second").isAlive()).isFalse();
        assertThat(listRestoredShards()).isEmpty();
        assertOutputEqualsReference();
    }

    @Test
    void movesOnceWhileTheSourceIsIdle() {
        simulator.runFor(5000);
        int number = getGeneration().number();

        cluster.stopNode("second");
        simulator.runFor(10_000);

        assertThat(cluster.getProcess("second").isAlive()).isFalse();
        cluster.startWorker("second", 2);
        simulator.runFor(10_000);
        assertThat(getGeneration().number()).isEqualTo(number + 2);
        assertThat(listOwners()).contains("second");
        runKeys(3000);
        assertOutputEqualsReference();
    }

    /** A shard keeps the running state of other shards' keys, which no checkpoint has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesNoShardOfAPlanWithTimeSlices(boolean killed) {
        execute(
                "CREATE QUERY sliced WITH ('partitioning' = 'time') AS SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY event_time ROWS 500 PRECEDING) AS total FROM events");
        runKeys(8000);

        if (killed) {
            cluster.getProcess("second").kill();
        } else {
            cluster.stopNode("second");
        }
        runKeys(10_000);

        assertOutputEqualsReference();
        assertThat(listOwners()).doesNotContain("second");
        assertThat(getGeneration().recovery().resumption()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesShardsBesideAQueryThatOnlyOrdersItsOutputByTimeSlices(boolean killed) {
        execute("CREATE QUERY named AS SELECT name, event_time FROM events WHERE name IS NOT NULL");
        runKeys(5500);
        List<String> before = listOwners();

        if (killed) {
            cluster.getProcess("second").kill();
        } else {
            cluster.stopNode("second");
        }
        runKeys(6000);

        assertThat(listRestoredShards()).isEqualTo(killed ? listShardsOf("second", before) : List.of());
        assertThat(listMovedShards(before)).isEqualTo(listShardsOf("second", before));
        assertOutputEqualsReference();
    }

    /** Appends events with 20 keys, so that every shard has state. */
    private void runKeys(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int key = 0; key < 20; key++) {
                appendEvent(key % 2, "key" + key, key);
            }
            runFeed(100);
        }
    }

    private void runKeysWithCurrentOutput(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            runKeys(100);
            assertThat(readRecords("bullpen.results.totals", _ -> true).size())
                    .as("the results that are older than 2 s")
                    .isGreaterThan(countRecords("events") - 20 * 22);
        }
    }

    private Generation getGeneration() {
        return getProgress("totals").progress().dataflow().generation();
    }

    private List<String> listOwners() {
        ShardMap shards = getGeneration().createShardMap();
        return IntStream.range(0, shards.getShardCount())
                .mapToObj(shard ->
                        getGeneration().tasks().get(shards.getTask(shard)).workerId())
                .toList();
    }

    private List<Integer> listRestoredShards() {
        Resumption resumption = getGeneration().recovery().computeResumption();
        return selectShards(shard -> !resumption.resumesShard(shard));
    }

    private List<Integer> listMovedShards(List<String> earlierOwners) {
        List<String> owners = listOwners();
        return selectShards(shard -> !owners.get(shard).equals(earlierOwners.get(shard)));
    }

    private List<Integer> listShardsOf(String worker, List<String> owners) {
        return selectShards(shard -> owners.get(shard).equals(worker));
    }

    private List<Integer> selectShards(IntPredicate condition) {
        return IntStream.range(0, getGeneration().countShards())
                .filter(condition)
                .boxed()
                .toList();
    }
}
