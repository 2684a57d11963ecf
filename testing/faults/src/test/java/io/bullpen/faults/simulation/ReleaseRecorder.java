package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** A simulated cluster with a feed, from which {@link ReleaseScenarios} records one {@link ReleaseFixture}. */
final class ReleaseRecorder {
    /** The columns of every stream, besides the event time {@code ts}. */
    static final String COLUMNS = """
            name VARCHAR, venue VARCHAR, note VARCHAR, flag BOOLEAN, small INT, big BIGINT, ratio DOUBLE,
            price DECIMAL(18, 4), wide DECIMAL(34, 10), seen TIMESTAMP(9)""";

    /** Has another order than {@link #COLUMNS}, lacks some of them, and has a field without a column. */
    private static final String AVRO_SCHEMA = """
            {"type":"record","name":"Quote","fields":[
             {"name":"ts","type":{"type":"long","logicalType":"timestamp-millis"}},{"name":"unused","type":"string"},
             {"name":"price","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
             {"name":"small","type":["null","int"]},{"name":"big","type":"long"},{"name":"name","type":"string"}]}""";

    private static final SessionUser USER = SessionUser.ofTrusted("simulation");
    private static final int DOWNTIME_MILLIS = 16_000;

    final Simulator simulator = new Simulator(1);
    final SimulatedCluster cluster;
    final SimulatedLog log;
    private final LogService client;
    private final int taskCount;
    private final int recordsPerSecond;
    private final RandomGenerator random = new SplittableRandom(2);
    private final List<StreamTable> streams = new ArrayList<>();
    private long eventTimeLagMillis;
    private int avroSchemaId;
    private LogPartition silentPartition;

    ReleaseRecorder(int taskCount, int recordsPerSecond) {
        this.taskCount = taskCount;
        this.recordsPerSecond = recordsPerSecond;
        // With maxSingleRowTasks = 3, a checkpoint of four or more tasks has index files.
        cluster = new SimulatedCluster(
                simulator,
                new TaskSettings(
                        100,
                        0,
                        1000,
                        1 << 16,
                        8 << 20,
                        64 << 20,
                        1 << 30,
                        1 << 30,
                        1 << 30,
                        1 << 20,
                        3,
                        Path.of(System.getProperty("java.io.tmpdir"))));
        log = cluster.getLog();
        client = log.connect(new SimulatedProcess(simulator));
        startNodes();
        simulator.runFor(2000);
    }

    Catalog getCatalog() {
        return cluster.findLeader().orElseThrow().getCatalog();
    }

    void execute(String sql) {
        simulator.awaitResult(
                cluster.<Object>editCatalog(editor -> switch (StatementParser.parseStatement(SqlText.of(sql))) {
                    case Statement.CreateUser user -> editor.createUser(user, USER, _ -> {});
                    case Statement.Drop drop when sql.startsWith("DROP USER") -> editor.dropUser(drop, USER, _ -> {});
                    case Statement.Drop drop when sql.startsWith("DROP TABLE") -> editor.dropTable(drop, USER, _ -> {});
                    default -> cluster.executeStatement(sql);
                }));
    }

    /** Creates a topic with three partitions and a table of the same name. */
    void createTable(String name, String options) {
        log.ensureTopic(name, 3);
        execute("""
                CREATE TABLE %1$s (%2$s, ts TIMESTAMP(3) NOT NULL, WATERMARK FOR ts AS ts - INTERVAL '0.2' SECOND)
                WITH ('topic' = '%1$s', %3$s)""".formatted(name, COLUMNS, options));
    }

    /** Creates a table to which {@link #runFeed} appends. */
    void createStream(String name, String additionalOptions) {
        createTable(name, "'format' = 'json'" + additionalOptions);
        streams.add(getCatalog().getStream(name).table());
    }

    /** Creates a stream in the format {@code avro-confluent}. A fixture has no registry, only the catalog's copy of the schema. */
    void createAvroStream() {
        avroSchemaId = log.getRegistry().registerSchema(ReleaseFixture.AVRO_TOPIC + "-value", AVRO_SCHEMA);
        createTable(
                ReleaseFixture.AVRO_TOPIC, "'format' = 'avro-confluent', 'schema-registry-url' = 'http://localhost'");
        streams.add(getCatalog().getStream(ReleaseFixture.AVRO_TOPIC).table());
    }

    /** Runs the feed without the records of {@code partition}, which holds the watermark. */
    void runFeedWithout(LogPartition partition, int durationMillis) {
        silentPartition = partition;
        runFeed(durationMillis);
        silentPartition = null;
    }

    void editRows(String table, RowEdit edit) {
        simulator.awaitResult(cluster.editCatalog(editor -> editor.editRows(table, _ -> edit, USER, _ -> {})));
    }

    void takeCatalogSnapshot(boolean deleteHistory) {
        LogPartition partition = Namespace.DEFAULT.getCatalogPartition();
        long endOffset = log.listOffsets(partition.topic()).getFirst().end();
        simulator.awaitResult(
                cluster.findLeader().orElseThrow().recordChanges(_ -> List.of(new CatalogChange.TakeSnapshot())));
        simulator.awaitResult(client.deleteRecords(partition, deleteHistory ? endOffset : 0));
    }

    List<ReleaseFixture.InputRecord> runFeed(int durationMillis) {
        long endMillis = simulator.getElapsedMillis() + durationMillis;
        return runFeedUntil(() -> simulator.getElapsedMillis() >= endMillis);
    }

    List<ReleaseFixture.InputRecord> runFeedUntil(BooleanSupplier condition) {
        List<ReleaseFixture.InputRecord> records = new ArrayList<>();
        for (int elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis++) {
            if (elapsedMillis > 60_000) {
                throw new IllegalStateException("the condition is still false after 60 simulated seconds");
            }
            for (StreamTable stream : streams) {
                if (random.nextInt(1000) < recordsPerSecond) {
                    ReleaseFixture.InputRecord record = drawRecord(stream);
                    if (!new LogPartition(record.topic(), record.partition()).equals(silentPartition)) {
                        records.add(record);
                        record.appendTo(log);
                    }
                }
            }
            simulator.runFor(1);
        }
        return records;
    }

    /** Kills all nodes, copies the topics, and continues on the same code. All output must equal the reference. */
    ReleaseFixture recordFixture(int laterInputMillis, String... statements) {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        // Open transactions time out meanwhile. Event time pauses, so open windows and frames receive further rows.
        simulator.runFor(DOWNTIME_MILLIS);
        eventTimeLagMillis = DOWNTIME_MILLIS;
        List<ReleaseFixture.Topic> topics = copyTopics();
        long restartMillis = simulator.getElapsedMillis();
        startNodes();
        List<ReleaseFixture.InputRecord> laterInput = runFeed(laterInputMillis);
        simulator.runFor(15_000);
        List<String> finalStatements = new ArrayList<>(List.of(statements));
        streams.forEach(stream -> finalStatements.add(
                "ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:03:00' FORCE".formatted(stream.name())));
        finalStatements.forEach(this::execute);
        simulator.runFor(15_000);
        VerificationReport report = OutputVerifier.verifyRecords(
                new SimulatedStore(log),
                getCatalog(),
                Namespace.DEFAULT,
                VerificationOptions.IN_MEMORY.withQueries(getCatalog().queries().values().stream()
                        .filter(entry -> entry.isCurrent()
                                && streams.contains(entry.query().plan().findStream()))
                        .map(entry -> entry.query().name())
                        .toList()));
        if (!report.isSuccess() || report.rowCounts().containsValue(0L)) {
            throw new IllegalStateException(report.formatText() + "\n" + report.rowCounts());
        }
        return new ReleaseFixture(
                topics, restartMillis, laterInput, finalStatements, ReleaseFixture.summarizeOutput(log, topics));
    }

    private void startNodes() {
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", taskCount);
    }

    /** Omits all output, and the source records below the checkpoints unless a suspended query needs them. */
    private List<ReleaseFixture.Topic> copyTopics() {
        Namespace namespace = Namespace.DEFAULT;
        Catalog catalog = simulator.awaitResult(CatalogLog.readCatalog(client, namespace));
        Set<String> names = new TreeSet<>();
        Stream.of(
                        namespace.getCatalogPartition(),
                        namespace.getSharedPositionPartition(),
                        namespace.getLeasePartition(),
                        namespace.getErrorPartition())
                .forEach(partition -> names.add(partition.topic()));
        for (String table : catalog.streams().keySet()) {
            names.addAll(List.of(
                    table,
                    namespace.getLatePartition(table).topic(),
                    namespace.getRejectedPartition(table).topic()));
        }
        catalog.queries().values().forEach(query -> names.add(query.topic()));
        IntStream.range(0, catalog.nextId())
                .forEach(id -> names.addAll(List.of(
                        namespace.getPositionPartition(id).topic(),
                        namespace.getCheckpointTopic(id),
                        namespace.getArchiveTopic(id))));
        Map<LogPartition, Long> replayOffsets = new HashMap<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            boolean suspended = catalog.listQueries(dataflow.id()).stream().anyMatch(query -> query.isSuspended());
            Generation.Recovery recovery = simulator.awaitResult(PositionLog.readRecovery(
                    client, namespace, dataflow.id(), dataflow.proposeGeneration(), List.of()));
            for (DataflowInput input : dataflow.listInputs()) {
                for (SourcePoint point :
                        input.selectPoints(recovery.checkpoint().replayPoints())) {
                    replayOffsets.merge(
                            new LogPartition(input.table(), point.partition()),
                            suspended ? 0 : point.offset(),
                            Math::min);
                }
            }
        }
        return names.stream()
                .filter(name -> !log.listOffsets(name).isEmpty())
                .map(name -> copyTopic(name, replayOffsets))
                .toList();
    }

    private ReleaseFixture.Topic copyTopic(String name, Map<LogPartition, Long> replayOffsets) {
        List<ReleaseFixture.Partition> partitions = new ArrayList<>();
        for (OffsetRange offsets : log.listOffsets(name)) {
            LogPartition partition = new LogPartition(name, partitions.size());
            long startOffset = ReleaseFixture.isOutputTopic(name)
                    ? offsets.end()
                    : replayOffsets.getOrDefault(partition, offsets.start());
            partitions.add(new ReleaseFixture.Partition(
                    startOffset, offsets.end(), ReleaseFixture.readRecords(log, partition, startOffset)));
        }
        return new ReleaseFixture.Topic(
                name,
                simulator.awaitResult(client.describeTopic(name)).orElseThrow().id(),
                partitions);
    }

    /** Half of the rows have the name {@code hot}. Times are out of order and often equal; some rows are late or invalid. */
    private ReleaseFixture.InputRecord drawRecord(StreamTable stream) {
        String name = random.nextBoolean() ? "hot" : "k" + random.nextInt(8);
        long timeMillis =
                simulator.getEpochMillis() - eventTimeLagMillis - random.nextInt(random.nextInt(40) == 0 ? 900 : 150);
        String value = """
                {"name":"%s","venue":%s,"note":%s,"flag":%s,"small":%s,"big":%s,"ratio":%s,"price":%s,"wide":%s,"seen":%s,"ts":%d}""".formatted(
                        name,
                        drawValue(source -> "\"v" + source.nextInt(4) + "\""),
                        drawValue(source -> "\"" + "é€x".repeat(source.nextInt(3)) + source.nextInt(100) + "\""),
                        drawValue(RandomGenerator::nextBoolean),
                        drawValue(source -> source.nextInt(-20, 100)),
                        drawValue(source -> source.nextLong() >> source.nextInt(12, 60)),
                        drawValue(source -> Math.scalb(source.nextDouble(-1, 1), source.nextInt(-40, 40))),
                        drawValue(source -> BigDecimal.valueOf(source.nextInt(1, 5_000_000), 4)),
                        drawValue(source -> BigDecimal.valueOf(source.nextLong(), 10)
                                .multiply(BigDecimal.valueOf(source.nextInt()))),
                        drawValue(source -> source.nextLong(1L << 60)),
                        timeMillis / 10 * 10);
        if (stream.topic().equals(ReleaseFixture.AVRO_TOPIC)) {
            value = drawAvroValue(name, timeMillis / 10 * 10);
        }
        byte[] key = name.getBytes(StandardCharsets.UTF_8);
        int partition = stream.partitioning() == null
                ? random.nextInt(log.listOffsets(stream.topic()).size())
                : stream.partitioning().computePartition(key, 0, key.length);
        return new ReleaseFixture.InputRecord(
                stream.topic(), partition, simulator.getEpochMillis(), random.nextInt(100) == 0 ? "{" : value);
    }

    private String drawAvroValue(String name, long timeMillis) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            encoder.writeFixed(ByteBuffer.allocate(5).putInt(1, avroSchemaId).array());
            encoder.writeLong(timeMillis);
            encoder.writeString("é€x");
            encoder.writeBytes(BigInteger.valueOf(random.nextInt(1, 50_000)).toByteArray());
            boolean hasSmall = random.nextInt(12) > 0;
            encoder.writeIndex(hasSmall ? 1 : 0);
            if (hasSmall) {
                encoder.writeInt(random.nextInt(-20, 100));
            }
            encoder.writeLong(random.nextLong() >> 20);
            encoder.writeString(name);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return bytes.toString(StandardCharsets.ISO_8859_1);
    }

    /** Returns NULL, a random value or, most often, one of eight fixed values, so that every column can be a key. */
    private Object drawValue(Function<RandomGenerator, Object> generator) {
        int choice = random.nextInt(12);
        return choice == 0 ? null : generator.apply(choice <= 8 ? new SplittableRandom(choice) : random);
    }
}
