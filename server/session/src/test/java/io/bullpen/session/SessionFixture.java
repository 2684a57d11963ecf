package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Json;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.SideRecord;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.simulation.SynchronousLog;
import io.bullpen.sql.ValueText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A session over the simulated log, which has the topic {@code trades} with two partitions. */
abstract class SessionFixture {
    static final String CREATE_TRADES = """
            CREATE TABLE trades (symbol VARCHAR NOT NULL, ts TIMESTAMP(3) NOT NULL,
              WATERMARK FOR ts AS ts - INTERVAL '0.2' SECOND)
            WITH ('connector' = 'kafka', 'topic' = 'trades', 'format' = 'json')
            """;
    static final String CREATE_SYMBOLS = "CREATE TABLE symbols (symbol VARCHAR PRIMARY KEY, sector VARCHAR, lot INT)";

    final Simulator simulator = new Simulator(1);
    final SimulatedLog topics = new SimulatedLog(simulator);
    final LogService log = new SynchronousLog(simulator, this::recordLogCall)
            .wrapService(topics.connect(new SimulatedProcess(simulator)));
    final FakeClusterControl control = new FakeClusterControl();
    final List<String> notices = new ArrayList<>();
    final List<String> logCalls = new CopyOnWriteArrayList<>();
    volatile Runnable logCallListener = () -> {};
    final SqlEngine engine = createEngine();
    private final SqlSession session = engine.openSession("analyst", notices::add);

    SessionFixture() {
        topics.ensureTopic("trades", 2);
    }

    /** Converts milliseconds after the start of the simulation, 2027-01-08 00:00:00, to epoch nanoseconds. */
    static long toNanos(long relativeMillis) {
        return (Simulator.START_EPOCH_MILLIS + relativeMillis) * 1_000_000;
    }

    Indexes createIndexes() {
        return new Indexes(new ResultFeeds(control, log, new ReadBudget(0)), Namespace.DEFAULT);
    }

    SqlEngine createEngine() {
        return new SqlEngine(control, log, Namespace.DEFAULT, () -> Instant.ofEpochMilli(simulator.getEpochMillis()));
    }

    void appendTrade(int partition, long relativeMillis) {
        appendValue(
                "trades",
                partition,
                "{\"symbol\":\"A\",\"ts\":%d}".formatted(Simulator.START_EPOCH_MILLIS + relativeMillis));
    }

    void appendValue(String topic, int partition, String value) {
        topics.appendRecord(new LogPartition(topic, partition), null, ByteSlice.ofUtf8(value), Map.of());
    }

    void appendHeartbeat(String topic, int partition, long watermarkNanos) {
        var header = ByteSlice.ofUtf8(Instant.EPOCH.plusNanos(watermarkNanos).toString());
        topics.appendRecord(
                new LogPartition(topic, partition), null, null, Map.of(RecordCursor.HEARTBEAT_HEADER, header));
    }

    /** Writes the side output that a dataflow commits for a late record. */
    void commitLateRecord(String table, int partition, long offset, long relativeMillis) {
        String topic = Namespace.DEFAULT.getLatePartition(table).topic();
        topics.ensureTopic(topic, 1);
        String detail =
                "event time %s is below the watermark".formatted(Instant.EPOCH.plusNanos(toNanos(relativeMillis)));
        appendValue(
                topic,
                0,
                new Json()
                        .encodeValue(new SideRecord(partition, offset, "late", detail, null, null, null))
                        .decodeUtf8());
    }

    Result execute(String sql) throws InterruptedException {
        Result result = null;
        for (Command command : session.parseCommands(sql)) {
            result = command.prepareExecution().action().execute();
        }
        return result;
    }

    /** Returns each row as its values joined by {@code |}: those of {@code columnNames}, or all if none is given. */
    List<String> queryRows(String sql, String... columnNames) throws InterruptedException {
        Execution execution = session.parseCommands(sql).getFirst().prepareExecution();
        List<String> lines = new ArrayList<>();
        try (var cursor = ((Result.Rows) execution.action().execute()).cursor()) {
            for (var rows = cursor.readBatch(); !rows.isEmpty(); rows = cursor.readBatch()) {
                rows.forEach(row -> lines.add(formatRow(execution.columns(), row, columnNames)));
            }
        }
        return lines;
    }

    static String formatRow(List<Column> columns, List<?> row, String... columnNames) {
        return IntStream.range(0, columns.size())
                .filter(index -> columnNames.length == 0
                        || List.of(columnNames).contains(columns.get(index).name()))
                .mapToObj(index -> row.get(index) == null
                        ? "NULL"
                        : ValueText.formatValue(
                                row.get(index), columns.get(index).type()))
                .collect(Collectors.joining("|"));
    }

    /** Sends {@code data} in chunks that end anywhere, also within a character. */
    String copyData(String sql, String data) throws InterruptedException {
        ByteBuffer bytes = ByteBuffer.wrap(data.getBytes(StandardCharsets.UTF_8));
        Random random = new Random(data.length());
        return ((Result.CopyIn) execute(sql))
                .loader()
                .loadData(() -> {
                    byte[] chunk = new byte[Math.min(bytes.remaining(), 1 + random.nextInt(1 + bytes.limit() / 50))];
                    bytes.get(chunk);
                    return chunk.length == 0 ? null : chunk;
                })
                .tag();
    }

    void assertFails(String sql, SqlState expectedState, String expectedText) {
        assertThatThrownBy(() -> execute(sql))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        QueryException.class,
                        error -> assertThat(error.getState()).isEqualTo(expectedState));
    }

    void failAndResumeAfterGap(String queryName) throws InterruptedException {
        failAndResumeAfterGap(getDataflow(queryName));
    }

    void failAndResumeAfterGap(DataflowEntry dataflow) throws InterruptedException {
        control.applyChanges(List.of(
                new DataflowChange.SetError("data was lost").forDataflow(dataflow.id()),
                new DataflowChange.ProposeGeneration().forDataflow(dataflow.id())));
        Generation generation = control.catalog.dataflows().get(dataflow.id()).generation();
        Generation.Recovery initial = generation.recovery();
        var recovery = new Generation.Recovery(
                generation.number(), initial.checkpoint(), initial.outputs(), Map.of(), Map.of(), initial.rowCounts());
        control.applyChanges(List.of(new DataflowChange.ActivateGeneration(new SlotChanges(0, Map.of()), recovery)
                .forDataflow(dataflow.id())));
        execute("ALTER TABLE trades RESUME AFTER GAP");
    }

    QueryEntry getQuery(String name) {
        return CatalogLookup.requireQuery(control.catalog, name);
    }

    DataflowEntry getDataflow(String queryName) {
        return CatalogLookup.getDataflow(control.catalog, getQuery(queryName));
    }

    private void recordLogCall(String methodName) {
        logCalls.add(methodName);
        logCallListener.run();
    }
}
