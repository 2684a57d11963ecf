package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.CatchUpFixture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each row names its stream, partition and offset, so the results show which offsets a query has read. The checks use those,
 * and no offset or cut from the catalog.
 */
class SideOutputOwnershipTest extends CatchUpFixture implements ClusterInternals {
    private static final List<String> STREAMS = List.of("events", "quotes");
    private static final List<String> QUERIES = List.of(
            "SELECT name FROM events",
            "SELECT name FROM quotes",
            "SELECT name FROM events UNION ALL SELECT name FROM quotes",
            "SELECT e.name FROM events e ASOF LEFT JOIN quotes q ON e.name = q.name AND e.event_time >= q.event_time");
    private static final Pattern RESULT = Pattern.compile("(\\w+)/(\\d+)/(\\d+)");
    private static final Pattern ENTRY = Pattern.compile("\"partition\":(\\d+),\"offset\":(\\d+)");

    /** The outcome of each offset. */
    private final Map<LogPartition, List<Outcome>> outcomes = new LinkedHashMap<>();

    private enum Outcome {
        ACCEPTED,
        LATE,
        REJECTED
    }

    @BeforeEach
    void appendHistory() {
        startClusterWithoutQuery("off");
        createStream("quotes");
        runStreams(STREAMS, 5000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsWhatAMergedQueryHasSkippedBeforeASlowOwnerReadsIt(boolean dropsOwner) {
        createQuery("live", "latest");
        runStreams(STREAMS, 5000);
        createStalledQuery("slow");
        runStreams(STREAMS, 3000);
        createQuery("fast", "earliest");
        assertThat(simulator.runUntil(() -> getDataflowId("fast") == getDataflowId("live"), 20_000))
                .isTrue();

        if (dropsOwner) {
            simulator.awaitResult(startPurge("slow"));
        } else {
            // The next generation of the owner reads nothing.
            failDataflow("slow");
        }
        runStreams(STREAMS, 10_000);

        assertEachRecordHasOneEntry(List.of("live", "fast"));
    }

    @Test
    void commitsWhatADroppedQueryHasSkippedAheadOfADroppedPrimary() {
        createStalledQuery("slow");
        runStreams(STREAMS, 3000);
        createQuery("fast", "earliest");
        runStreams(STREAMS, 3000);

        execute("DROP QUERY fast");
        runStreams(STREAMS, 3000);
        simulator.awaitResult(startPurge("slow"));
        runStreams(STREAMS, 10_000);

        assertEachRecordHasOneEntry(List.of("fast"));
        assertThat(getCatalog().dataflows()).isEmpty();
    }

    @Test
    void continuesInACatchUpDataflowThatOutlivesItsFailedPrimary() {
        createQuery("failed", "latest");
        runStreams(STREAMS, 3000);
        createQuery("history", "earliest");
        failDataflow("failed");

        execute("DROP QUERY failed");
        runStreams(STREAMS, 10_000);
        assertEachRecordHasOneEntry(List.of("history"));
        assertThat(getCatalog().dataflows()).hasSize(1);

        createQuery("live", "latest");
        runStreams(STREAMS, 15_000);
        assertEachRecordHasOneEntry(List.of("history", "live"));
        assertThat(getCatalog().dataflows()).hasSize(1);
    }

    @Test
    void commitsWhatALiveQuerySkipsWhileItsPrimaryIsBehind() {
        execute("CREATE QUERY slow WITH ('start' = 'earliest') AS SELECT '%s' AS padding FROM events"
                .formatted("x".repeat(1000)));
        simulator.runFor(4000);
        delayOutput("slow", STALL_MILLIS);
        appendBacklog();
        createQuery("fast", "earliest");
        runStreams(STREAMS, 20_000);

        assertEachRecordHasOneEntry(List.of("fast"));
        assertThat(getCatalog().nextId()).as("one pass suffices").isEqualTo(getDataflowId("fast") + 2);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("bullpen.ownership.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void commitsEachRecordOnceAcrossCatchUpsMergesAndDrops(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        List<String> running = new ArrayList<>();
        List<String> checked = new ArrayList<>();
        String slowQuery = "";
        // Queries that read the same streams share a primary dataflow.
        List<String> candidates =
                List.of(QUERIES, QUERIES.subList(0, 1), QUERIES.subList(2, 4)).get((int) (seed % 3));
        for (int round = 0; round < 12; round++) {
            if (running.isEmpty() || (round < 8 && random.nextInt(3) > 0)) {
                String name = "q" + round;
                // A query joins no dataflow that has a later start, so each past start is earlier than those before it.
                String past = formatTime(-60_000L * (round + 1));
                String start = List.of(past, past, past, "latest", formatTime(random.nextInt(-8000, 4000)))
                        .get(random.nextInt(round == 0 ? 2 : 0, 5));
                execute("CREATE QUERY %s WITH ('start' = '%s') AS %s"
                        .formatted(name, start, candidates.get(random.nextInt(candidates.size()))));
                running.add(name);
                checked.add(name);
                if (!running.contains(slowQuery) && random.nextBoolean()) {
                    slowQuery = name;
                    delayOutput(name, random.nextInt(1000, 36_000));
                }
            } else {
                String name = running.contains(slowQuery) && random.nextBoolean()
                        ? slowQuery
                        : running.get(random.nextInt(running.size()));
                running.remove(name);
                if (random.nextBoolean()) {
                    simulator.awaitResult(startPurge(name));
                    checked.remove(name);
                } else {
                    execute("DROP QUERY " + name);
                }
            }
            if (random.nextInt(8) == 0) {
                cluster.getProcess("worker").kill();
                cluster.startWorker("worker", random.nextInt(1, 4));
            }
            runStreams(STREAMS.subList(0, Math.min(2, random.nextInt(6))), random.nextInt(5000));
        }
        cluster.getProcess("worker").delayCommits("", 0);
        runStreams(STREAMS, 2000);
        simulator.runFor(40_000);

        assertEachRecordHasOneEntry(checked);
        assertThat(getCatalog().gaps()).isEmpty();
        assertThat(getCatalog().dataflows().values()).noneMatch(DataflowEntry::isSideOutputPass);
        assertOutputEqualsReference();
    }

    private void createQuery(String name, String start) {
        execute("CREATE QUERY %s WITH ('start' = '%s') AS %s".formatted(name, start, QUERIES.getFirst()));
    }

    /** It commits nothing, and a query with {@code 'earliest'} cannot join its dataflow. */
    private void createStalledQuery(String name) {
        createQuery(name, formatTime(-60_000));
        delayOutput(name, STALL_MILLIS);
    }

    private void failDataflow(String query) {
        int id = getDataflowId(query);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(
                        new DataflowChange.ProposeGeneration().forDataflow(id),
                        new DataflowChange.SetError("its checkpoint is lost").forDataflow(id))));
    }

    /** Appends more events than a reader buffers. */
    private void appendBacklog() {
        for (int round = 0; round < 20_000; round++) {
            appendRound(List.of("events"), _ -> Outcome.ACCEPTED);
            simulator.runFor(round % 5 == 0 ? 1 : 0);
        }
    }

    private void runStreams(List<String> streams, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendRound(streams, offset -> switch (offset % 7) {
                case 3 -> Outcome.LATE;
                case 5 -> Outcome.REJECTED;
                default -> Outcome.ACCEPTED;
            });
            simulator.runFor(100);
        }
    }

    /** Appends one record to each partition of {@code streams}. */
    private void appendRound(List<String> streams, IntFunction<Outcome> outcomeByOffset) {
        for (String stream : streams) {
            for (int index = 0; index < 2; index++) {
                LogPartition partition = new LogPartition(stream, index);
                List<Outcome> earlier = outcomes.computeIfAbsent(partition, _ -> new ArrayList<>());
                Outcome outcome = outcomeByOffset.apply(earlier.size());
                long timeMillis = simulator.getEpochMillis() - (outcome == Outcome.LATE ? 600_000 : 0);
                String row = "{\"name\":\"%s/%d/%d\",\"event_time\":%d}"
                        .formatted(stream, index, earlier.size(), timeMillis);
                log.appendRecord(partition, null, ByteSlice.ofUtf8(outcome == Outcome.REJECTED ? "{" : row), Map.of());
                earlier.add(outcome);
            }
        }
    }

    /** Requires a result or a side output for each offset between the first and the last result of each of {@code queries}. */
    private void assertEachRecordHasOneEntry(List<String> queries) {
        simulator.runFor(3000);
        outcomes.forEach((partition, expected) -> {
            Map<Integer, Outcome> entries = new HashMap<>();
            for (Outcome outcome : List.of(Outcome.LATE, Outcome.REJECTED)) {
                String topic = "bullpen.%s.%s".formatted(outcome.name().toLowerCase(Locale.ROOT), partition.topic());
                readMatches(topic, ENTRY)
                        .filter(entry -> Integer.parseInt(entry.group(1)) == partition.index())
                        .forEach(entry -> addOutcome(entries, partition, entry.group(2), outcome));
            }
            for (String query : queries) {
                TreeMap<Integer, Outcome> results = new TreeMap<>();
                readMatches("bullpen.results." + query, RESULT)
                        .filter(row -> partition.equals(new LogPartition(row.group(1), Integer.parseInt(row.group(2)))))
                        .forEach(row -> addOutcome(results, partition, row.group(3), Outcome.ACCEPTED));
                assertThat(IntStream.range(0, expected.size())
                                .filter(offset ->
                                        results.floorKey(offset) != null && results.ceilingKey(offset) != null)
                                .filter(offset -> !results.containsKey(offset) && !entries.containsKey(offset)))
                        .as("the offsets of %s that %s has skipped without an entry", partition, query)
                        .isEmpty();
            }
        });
    }

    private void addOutcome(Map<Integer, Outcome> actual, LogPartition partition, String offsetText, Outcome outcome) {
        int offset = Integer.parseInt(offsetText);
        assertThat(outcome)
                .as("offset %d of %s", offset, partition)
                .isEqualTo(outcomes.get(partition).get(offset));
        assertThat(actual.put(offset, outcome))
                .as("a duplicate of offset %d of %s", offset, partition)
                .isNull();
    }

    private Stream<MatchResult> readMatches(String topic, Pattern pattern) {
        return readRecords(
                topic,
                record -> pattern.matcher(record.getValue().decodeUtf8())
                        .results()
                        .findFirst()
                        .orElseThrow())
                .stream();
    }
}
