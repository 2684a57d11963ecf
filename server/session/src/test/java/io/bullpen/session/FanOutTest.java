package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.value.BatchReceiver;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many subscriptions to one query. */
@Timeout(120)
class FanOutTest extends LiveFixture {
    private static final String TOPIC = "bullpen.results.q";
    private static final int KEY_COUNT = 50;

    @BeforeEach
    void createQuery() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(
                "CREATE QUERY q WITH ('partitions' = '3') AS SELECT symbol, COUNT(*) OVER (PARTITION BY symbol ORDER BY ts) AS n FROM trades");
    }

    @Test
    void readsEachRecordOnceForAllSubscribers() throws InterruptedException {
        List<ResultCursor<List<Object>>> cursors = new ArrayList<>();
        for (int key = 0; key < KEY_COUNT; key++) {
            cursors.add(openRows(engine, "SUBSCRIBE q WHERE symbol = 'S%d'".formatted(key)));
        }
        appendResults(0, 20 * KEY_COUNT);
        try (var all = openRows(engine, "SUBSCRIBE q FROM EARLIEST")) {
            assertThat(readRows(all, 20 * KEY_COUNT)).hasSize(20 * KEY_COUNT);
        }
        logCalls.clear();
        for (int key = 0; key < KEY_COUNT; key++) {
            assertThat(listValues(readRows(cursors.get(key), 20))).isEqualTo(listExpected(20 * KEY_COUNT, Set.of(key)));
        }
        assertThat(logCalls).doesNotContain("fetch", "openReader");
        cursors.forEach(ResultCursor::close);
    }

    /** The caches hold a few chunks, so subscribers keep falling behind them. One never reads. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void deliversEveryRowOnceToSubscribersThatPauseAndResume(long seed) throws Exception {
        int rowCount = 12_000;
        ReadBudget budget = new ReadBudget(6);
        ResultFeeds feeds = new ResultFeeds(control, log, budget);
        SubscribeCommands commands = new SubscribeCommands(feeds, new Indexes(feeds, Namespace.DEFAULT));
        try (var _ = subscribe(commands, "SUBSCRIBE q");
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> results = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                Random random = new Random(seed * 100 + index);
                results.add(threads.submit(() -> checkSubscriber(commands, random, rowCount)));
            }
            for (int start = 0; start < rowCount; start += 100) {
                appendResults(start, start + 100);
                Thread.sleep(1);
            }
            for (Future<?> result : results) {
                result.get();
            }
        }
        assertThat(budget.tryReserveBytes(5 << 20, 0))
                .as("all reservations are released")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            symbol = 'S1' OR symbol IN ('S2', NULL);          1 2 51 52
            'S3' = symbol AND n > 10;                         53
            n IN (7, 99) AND symbol IN ('S7', 'S8', 'S49');   7 99
            n = 5000000000 OR n = 4;                          4
            symbol = 'S1' OR n = 2;                           1 2 51
            n = 6.0;                                          6
            """)
    void dispatchesByAnyColumn(String filter, String expected) throws InterruptedException {
        appendValue(TOPIC, 0, "{}");
        appendResults(0, 100);
        try (var rows = openRows(engine, "SUBSCRIBE q WHERE %s FROM EARLIEST".formatted(filter))) {
            List<Long> values =
                    Stream.of(expected.split(" ")).map(Long::valueOf).toList();
            assertThat(listValues(readRows(rows, values.size()))).containsExactlyInAnyOrderElementsOf(values);
        }
    }

    @Test
    void deliversOtherPartitionsWhileOneHasAnOpenTransaction() throws InterruptedException {
        changeLog(() ->
                topics.appendTransaction(new LogPartition(TOPIC, 0), ByteSlice.ofUtf8("{\"n\":-1}"), 600_000, true));
        try (var rows = openRows(engine, "SUBSCRIBE q FROM EARLIEST")) {
            appendResults(1, 2);
            assertThat(listValues(readRows(rows, 2))).containsExactly(1L, -1L);
        }
    }

    @Test
    void servesLaterSubscribersAfterARecordThatFailsTheEarlierOnes() throws InterruptedException {
        try (var earlier = openRows(engine, "SUBSCRIBE q")) {
            appendValue(TOPIC, 0, "invalid");
            assertThatThrownBy(earlier::readBatch).hasMessageContaining("does not have the query's current columns");
            try (var later = openRows(engine, "SUBSCRIBE q")) {
                appendResults(0, 1);
                assertThat(listValues(later.readBatch())).containsExactly(0L);
            }
        }
    }

    /** The receiver often has no capacity, so the rows alternate between its thread and that of the cursor. */
    @Test
    void relaysEveryRowOnceAndInOrder() throws Exception {
        int rowCount = 5000;
        List<List<Object>> received = new CopyOnWriteArrayList<>();
        AtomicInteger relayedCount = new AtomicInteger();
        try (ExecutorService eventLoop = Executors.newSingleThreadExecutor();
                var rows = openRows(engine, "SUBSCRIBE q WHERE symbol IN ('S1', 'S2', 'S3')")) {
            Random random = new Random(1);
            var receiver = new BatchReceiver<List<Object>>() {
                @Override
                public void execute(Runnable action) {
                    eventLoop.execute(action);
                }

                @Override
                public boolean hasCapacity() {
                    return random.nextInt(3) > 0;
                }

                @Override
                public void receiveBatch(List<List<Object>> batch) {
                    relayedCount.addAndGet(batch.size());
                    received.addAll(batch);
                }
            };
            FutureTask<Void> reading = new FutureTask<>(() -> {
                while (true) {
                    received.addAll(rows.readBatch(receiver));
                }
            });
            Thread reader = Thread.startVirtualThread(reading);
            for (int start = 0; start < rowCount; start += 100) {
                appendResults(start, start + 100);
                Thread.sleep(5);
            }
            List<Long> expected = listExpected(rowCount, Set.of(1, 2, 3));
            while (received.size() < expected.size()) {
                Thread.sleep(10);
            }
            reader.interrupt();

            assertThatThrownBy(reading::get).hasCauseInstanceOf(InterruptedException.class);
            assertThat(listValues(received).stream().collect(Collectors.groupingBy(value -> value % KEY_COUNT)))
                    .isEqualTo(expected.stream().collect(Collectors.groupingBy(value -> value % KEY_COUNT)));
            assertThat(relayedCount).hasPositiveValue();
        }
    }

    private Void checkSubscriber(SubscribeCommands commands, Random random, int rowCount) throws InterruptedException {
        Set<Integer> keys =
                random.ints(1 + random.nextInt(KEY_COUNT), 0, KEY_COUNT).boxed().collect(Collectors.toSet());
        String filter = keys.stream().map("'S%d'"::formatted).collect(Collectors.joining(",", "symbol IN (", ")"));
        List<Long> expected = listExpected(rowCount, keys);
        List<List<Object>> received = new ArrayList<>();
        for (String position = "earliest";
                received.size() < expected.size();
                position = (String) received.getLast().getLast()) {
            try (var rows = subscribe(commands, "SUBSCRIBE q WHERE %s FROM '%s'".formatted(filter, position))) {
                int rowLimit = Math.min(1 + random.nextInt(2000), expected.size() - received.size());
                Thread.sleep(random.nextInt(20));
                received.addAll(readRows(rows, rowLimit).subList(0, rowLimit));
            }
        }
        assertThat(listValues(received).stream().collect(Collectors.groupingBy(value -> value % KEY_COUNT)))
                .isEqualTo(expected.stream().collect(Collectors.groupingBy(value -> value % KEY_COUNT)));
        return null;
    }

    private ResultCursor<List<Object>> subscribe(SubscribeCommands commands, String sql) throws InterruptedException {
        var statement = (Statement.Subscribe) StatementParser.parseStatement(SqlText.of(sql));
        return ((Result.Rows) commands.prepareSubscribe(statement, ReadAccess.ofAdministrator(control.catalog))
                        .action()
                        .execute())
                .cursor();
    }

    private static List<Long> listExpected(int rowCount, Set<Integer> keys) {
        return LongStream.range(0, rowCount)
                .filter(value -> keys.contains((int) value % KEY_COUNT))
                .boxed()
                .toList();
    }

    private static List<Long> listValues(List<List<Object>> rows) {
        return rows.stream().map(row -> (Long) row.get(1)).toList();
    }

    private void appendResults(int start, int end) {
        for (int value = start; value < end; value++) {
            appendValue(
                    TOPIC, value % KEY_COUNT % 3, "{\"symbol\":\"S%d\",\"n\":%d}".formatted(value % KEY_COUNT, value));
        }
    }
}
