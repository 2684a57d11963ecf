package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.QueryState.Event;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes on several coordinators, with expiry, outages and too little memory. */
class IndexRecoveryTest extends IndexFixture {
    private static final String SELECT_ALL = "SELECT symbol, n FROM latest ORDER BY symbol";

    /** Each round starts a coordinator, which restores the last snapshot while the first one keeps writing later ones. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void restoresTheRowsOfExpiredResults(long seed) throws Exception {
        Random random = new Random(seed);
        SortedMap<String, Long> expected = new TreeMap<>();
        engine.startIndexes();
        execute(CREATE_INDEX);
        for (int round = 0; round < 3; round++) {
            for (int index = 0; index < 1500; index++) {
                int key = random.nextInt(1000);
                String symbol = "S" + key + "x".repeat(key % 10 * 1000);
                expected.put(symbol, random.nextLong() >> random.nextInt(Long.SIZE));
                appendResult(symbol, expected.get(symbol));
            }
            List<List<Object>> rows = expected.entrySet().stream()
                    .map(entry -> List.<Object>of(entry.getKey(), entry.getValue()))
                    .toList();
            SqlEngine restarted = addEngine(256, false);
            assertThat(readAllRows(restarted, SELECT_ALL)).isEqualTo(rows);
            restarted.stopIndexes();
            waitUntil(this::hasStoredAllResults);
            changeLog(() -> topics.expireRecords(TOPIC));
        }
        assertThat(readAllRows(addEngine(256, false), SELECT_ALL))
                .hasSize(expected.size())
                .isEqualTo(readAllRows(engine, SELECT_ALL));
        assertThat(log.listOffsets("bullpen.indexes.latest").join().getFirst().start())
                .as("old snapshots are deleted")
                .isPositive();
    }

    @Test
    void failsIfResultsExpireBeforeTheyAreStored() throws InterruptedException {
        execute(CREATE_INDEX);
        engine.stopIndexes();
        appendResult("A", 1);
        changeLog(() -> topics.expireRecords(TOPIC));
        assertThatThrownBy(() -> readAllRows(addEngine(64, false), SELECT_ALL))
                .hasMessageContainingAll("index \"latest\" is unavailable", "create it again");
    }

    @Test
    void refusesToAnswerWhileItIsBehind() throws Exception {
        appendResult("B", 1);
        execute(CREATE_INDEX);
        changeLog(() -> topics.setOnline(new LogPartition(TOPIC, 0), false));
        waitUntil(() -> queryRows("SHOW INDEXES", "state").equals(List.of("failed")));
        assertFails(
                "SELECT * FROM latest WHERE symbol = 'B'",
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot read from Kafka");
        changeLog(() -> topics.setOnline(new LogPartition(TOPIC, 0), true));
        appendResult("B", 2);
        waitUntil(() -> queryRows("SHOW INDEXES", "state").equals(List.of("current")));
        waitForRows(SELECT_ALL, "B|2");
    }

    @Test
    void answersDuringAnOpenTransactionAndASuspension() throws Exception {
        appendResult("B", 1);
        changeLog(() -> topics.appendTransaction(
                new LogPartition(TOPIC, 0),
                ByteSlice.ofUtf8("{}"),
                Duration.ofDays(100).toMillis(),
                true));
        control.applyChanges(List.of(getQuery("q").applyEvent(new Event.Interrupt(Long.MIN_VALUE, "a limit"))));
        execute(CREATE_INDEX);
        assertThat(queryRows(SELECT_ALL)).containsExactly("B|1");
    }

    @Test
    void keepsTheRowsOfAnOpenCursorUnchanged() throws Exception {
        appendResult("A", 1);
        execute(CREATE_INDEX + "; DECLARE c CURSOR FOR SELECT n FROM latest");
        appendResult("A", 2);
        waitForRows(SELECT_ALL, "A|2");
        assertThat(queryRows("FETCH ALL FROM c")).containsExactly("1");
    }

    /** The indexes may take 3 MiB, and each row of {@code history} has 10 kB. */
    @Test
    void givesUpOnlyTheIndexThatDoesNotFit() throws Exception {
        String symbol = "A".repeat(10_000);
        SqlEngine small = addEngine(6, false);
        try (SqlSession session = small.openSession("analyst", _ -> {})) {
            executeAs(session, CREATE_INDEX);
            executeAs(session, "CREATE INDEX history ON q (symbol, n)");
            for (int value = 1; value <= 400; value++) {
                appendResult(symbol, value);
            }
            waitUntil(() -> readAllRows(small, "SHOW INDEXES").getFirst().contains("failed"));
            assertThatThrownBy(() -> readAllRows(small, "SELECT n FROM history"))
                    .hasMessageContaining("may take 3 MiB");
            assertThatThrownBy(() -> executeAs(session, "CREATE INDEX other ON q (n, symbol)"))
                    .hasMessageContaining("may take 3 MiB");
            assertThat(control.catalog.indexes()).containsOnlyKeys("history", "latest");
            waitUntil(() -> readAllRows(small, "SELECT n FROM latest").equals(List.of(List.of(400L))));
        }
        assertThat(queryRows("SELECT COUNT(*) FROM history")).containsExactly("400");
    }

    private boolean hasStoredAllResults() {
        String offsets = log.listOffsets(TOPIC).join().stream()
                .map(range -> Long.toString(range.end()))
                .collect(Collectors.joining(",", "\"offsets\":[", "]"));
        LogPartition snapshots = new LogPartition("bullpen.indexes.latest", 0);
        synchronized (simulator) {
            OffsetRange retained = topics.listOffsets(snapshots.topic()).getFirst();
            // The markers of earlier parts can follow the manifest.
            RecordCursor records = topics.readCommitted(snapshots, Math.max(retained.start(), retained.end() - 8))
                    .records();
            boolean isStored = false;
            while (records.advance()) {
                isStored = records.getValue().decodeUtf8().contains(offsets);
            }
            return isStored;
        }
    }
}
