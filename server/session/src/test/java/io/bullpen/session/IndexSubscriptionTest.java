package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.sql.ValueText;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexSubscriptionTest extends IndexFixture {
    @BeforeEach
    void createIndex() throws InterruptedException {
        appendResult("A", 1);
        appendResult("A", 2);
        appendResult("B", 3);
        execute(CREATE_INDEX);
    }

    @ParameterizedTest
    @ValueSource(strings = {"symbol IN ('A', 'C')", "symbol <> 'B'"})
    void sendsTheCurrentRowsAndThenTheUpdates(String filter) throws InterruptedException {
        execute("DECLARE c CURSOR FOR SUBSCRIBE latest WHERE %s WITH (SNAPSHOT)".formatted(filter));
        appendResult("B", 4);
        appendResult("C", 5);
        assertThat(queryRows("FETCH c")).containsExactly("A|2|snapshot|snapshot");
        String end = queryRows("FETCH c").getFirst();
        assertThat(end).startsWith("NULL|NULL|snapshot_end|");
        assertThat(queryRows("FETCH c", "symbol", "n", "bullpen_event")).containsExactly("C|5|update");
        execute("DECLARE d CURSOR FOR SUBSCRIBE latest WHERE %s FROM '%s'"
                .formatted(filter, end.substring(end.lastIndexOf('|') + 1)));
        assertThat(queryRows("FETCH d", "n")).containsExactly("5");
        execute("DROP INDEX latest");
        appendResult("A", 6);
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("has been dropped");
    }

    /** The value of each key counts its rows, so a gap or a repetition shows. */
    @Test
    void continuesEachSnapshotWithoutAGapOrARepetition() throws Exception {
        int keyCount = 20;
        int lastValue = 300;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Map<Object, List<Long>>>> subscribers = new ArrayList<>();
            for (int value = 1; value <= lastValue; value++) {
                for (int key = 0; key < keyCount; key++) {
                    appendResult("S" + key, value);
                }
                if (value % 20 == 1) {
                    subscribers.add(threads.submit(() -> readUntilValue(
                            "SUBSCRIBE latest WHERE symbol LIKE 'S%' WITH (SNAPSHOT)", keyCount, lastValue)));
                }
                Thread.sleep(1);
            }
            for (var subscriber : subscribers) {
                assertThat(subscriber.get().values())
                        .hasSize(keyCount)
                        .allSatisfy(values -> assertThat(values)
                                .isEqualTo(LongStream.rangeClosed(values.getFirst(), lastValue)
                                        .boxed()
                                        .toList()));
            }
        }
    }

    @Test
    void conflatesToOneRowPerKeyAndInterval() throws Exception {
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var subscriber = threads.submit(
                    () -> readUntilValue("SUBSCRIBE latest WITH (CONFLATE = '100 ms', SNAPSHOT)", 2, 400));
            for (int value = 4; value <= 400; value++) {
                appendResult("A", value);
                appendResult("B", value);
                Thread.sleep(1);
            }
            Collection<List<Long>> received = subscriber.get().values();
            int maxCount = 1 + (int) (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 100);
            assertThat(received)
                    .allSatisfy(values -> assertThat(values)
                            .isSorted()
                            .doesNotHaveDuplicates()
                            .endsWith(400L)
                            .hasSizeLessThanOrEqualTo(maxCount));
        }
    }

    @Test
    void losesNoLastRowWhenAConflatedSubscriptionResumesAfterEachRow() throws InterruptedException {
        appendResult("C", 4);
        appendResult("A", 5);
        appendResult("E", 6);
        appendResult("C", 7);
        List<String> received = new ArrayList<>();
        String position = "earliest";
        while (!received.containsAll(List.of("A|5", "B|3", "C|7", "E|6"))) {
            execute("CLOSE ALL; DECLARE c CURSOR FOR SUBSCRIBE latest WITH (CONFLATE = '1 h') FROM '%s'"
                    .formatted(position));
            String[] row = queryRows("FETCH c").getFirst().split("\\|", -1);
            received.add(row[0] + "|" + row[1]);
            position = row[3];
        }
        assertThat(received).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            q WITH (SNAPSHOT);                            CREATE INDEX
            q WITH (CONFLATE = '1 s');                    CREATE INDEX
            latest WHERE n > 1 WITH (SNAPSHOT);           no key column
            latest WITH (SNAPSHOT) FROM EARLIEST;         one start
            latest FROM LATEST FROM EARLIEST;             one start
            latest WITH (CONFLATE = '0 s');               positive duration
            latest WITH (CONFLATE);                       expected "="
            latest WITH (PROGRESS);                       SNAPSHOT or CONFLATE
            latest FROM TIMESTAMP 'noon';                 noon
            q FROM TIMESTAMP '2027-01-08';                event time or window_end
            """)
    void refusesSubscription(String clauses, String expectedMessage) {
        assertThatThrownBy(() -> execute("SUBSCRIBE " + clauses))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** Each transaction has 3 s of rows in random order, and is followed by a marker. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 4500, 9000, 14_999})
    void startsAtAnEventTime(int startMillis) throws InterruptedException {
        execute(
                "CREATE QUERY times WITH ('partitions' = 1) AS SELECT symbol, ts + INTERVAL '1' SECOND AS later FROM trades");
        LogPartition partition = new LogPartition("bullpen.results.times", 0);
        for (int first = 0; first < 15_000; first += 3000) {
            List<Integer> times =
                    new ArrayList<>(IntStream.range(first, first + 3000).boxed().toList());
            Collections.shuffle(times, new Random(first));
            times.forEach(millis -> appendValue(
                    partition.topic(),
                    0,
                    "{\"later\":\"%s\"}".formatted(Instant.EPOCH.plusNanos(toNanos(millis + 1000)))));
            changeLog(() -> {
                topics.appendTransaction(partition, ByteSlice.ofUtf8("{}"), 1, false);
                simulator.runFor(10);
            });
        }
        List<Long> expected = LongStream.range(Math.max(0, startMillis), 15_000)
                .mapToObj(millis -> toNanos(millis + 1000))
                .toList();
        try (var rows = openRows(
                engine,
                "SUBSCRIBE times FROM TIMESTAMP '%s'".formatted(ValueText.formatTimestamp(toNanos(startMillis))))) {
            assertThat(readRows(rows, expected.size()).stream()
                            .map(row -> (Long) row.get(1))
                            .sorted()
                            .toList())
                    .isEqualTo(expected);
        }
        String bound =
                "TIMESTAMP '%s' + INTERVAL '1' SECOND".formatted(ValueText.formatTimestamp(toNanos(startMillis)));
        assertThat(queryRows("SELECT COUNT(*) FROM times WHERE later >= " + bound))
                .containsExactly(Integer.toString(expected.size()));
        assertThat(queryRows("SELECT COUNT(*) FROM times WHERE %s > later".formatted(bound)))
                .containsExactly(Integer.toString(15_000 - expected.size()));
    }

    /** Each transaction has 3 s of rows in descending order, with the marker of its predecessor in its middle. The last record is invalid. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 4000, 5000})
    void seeksBothBoundsAcrossDelayedMarkers(int boundMillis) throws InterruptedException {
        execute("CREATE QUERY times WITH ('partitions' = 1) AS SELECT ts FROM trades");
        LogPartition partition = new LogPartition("bullpen.results.times", 0);
        for (int index = 0; index < 30_000; index++) {
            int millis = index / 3000 * 3000 + 2999 - index % 3000;
            appendValue(partition.topic(), 0, "{\"ts\":\"%s\"}".formatted(Instant.EPOCH.plusNanos(toNanos(millis))));
            if (index % 1500 == 1499) {
                changeLog(() -> {
                    topics.appendTransaction(partition, ByteSlice.ofUtf8("{}"), 1, false);
                    simulator.runFor(10);
                });
            }
        }
        String sql = "SELECT COUNT(*) FROM times WHERE ts %s '" + ValueText.formatTimestamp(toNanos(boundMillis)) + "'";

        assertThat(queryRows(sql.formatted(">="))).containsExactly(Integer.toString(30_000 - boundMillis));
        appendValue(partition.topic(), 0, "invalid");
        assertThat(queryRows(sql.formatted("<"))).containsExactly(Integer.toString(boundMillis));
    }

    /** The first record cannot be decoded, so a statement that reads it fails. */
    @Test
    void skipsTheResultsBeforeALowerTimeBound() throws InterruptedException {
        execute("CREATE QUERY times WITH ('partitions' = 1) AS SELECT ts FROM trades");
        LogPartition partition = new LogPartition("bullpen.results.times", 0);
        appendValue(partition.topic(), 0, "invalid");
        for (int millis = 0; millis < 5000; millis++) {
            ByteSlice value = ByteSlice.ofUtf8("{\"ts\":\"%s\"}".formatted(Instant.EPOCH.plusNanos(toNanos(millis))));
            changeLog(() -> {
                topics.appendTransaction(partition, value, 0, true);
                simulator.runFor(1);
            });
        }
        assertThat(
                        queryRows(
                                "SELECT COUNT(*) FROM times WHERE ts BETWEEN '2027-01-08 00:00:04' AND '2027-01-08 00:00:04.5'"))
                .containsExactly("501");
        assertThatThrownBy(() -> queryRows("SELECT COUNT(*) FROM times")).hasMessageContaining("current columns");
    }

    @Test
    void startsWithTheWindowThatContainsTheEventTime() throws InterruptedException {
        execute(
                "CREATE QUERY counts AS SELECT window_start FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end");
        for (int second = 0; second < 3; second++) {
            appendValue("bullpen.results.counts", 0, "{\"window_start\":\"2027-01-08T00:00:0%dZ\"}".formatted(second));
        }
        execute("DECLARE c CURSOR FOR SUBSCRIBE counts FROM TIMESTAMP '2027-01-08 00:00:01.999'");
        assertThat(queryRows("FETCH 2 FROM c", "window_start"))
                .containsExactly("2027-01-08 00:00:01", "2027-01-08 00:00:02");
    }

    private Map<Object, List<Long>> readUntilValue(String sql, int keyCount, long lastValue)
            throws InterruptedException {
        Map<Object, List<Long>> valuesByKey = new HashMap<>();
        try (var rows = openRows(engine, sql)) {
            while (valuesByKey.values().stream()
                            .filter(values -> values.getLast() == lastValue)
                            .count()
                    < keyCount) {
                rows.readBatch().stream()
                        .filter(row -> row.getFirst() != null)
                        .forEach(row -> valuesByKey
                                .computeIfAbsent(row.getFirst(), _ -> new ArrayList<>())
                                .add((Long) row.get(1)));
            }
        }
        return valuesByKey;
    }
}
