package io.bullpen.dataflow.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.WorkPool;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionalSinkTest implements TransactionalSink.Owner {
    private static final Namespace NAMESPACE = Namespace.DEFAULT;
    private static final List<String> WRITER_IDS = NAMESPACE.listOutputWriterIds(1, 1, 0, 0);
    private static final int MAX_PENDING_BYTES = 100;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process = new SimulatedProcess(simulator);
    private final SimulatedLog log = new SimulatedLog(simulator);
    private final LogService client = log.connect(process);
    private final List<Throwable> failures = new ArrayList<>();
    private final LogPartition latePartition = NAMESPACE.getLatePartition("t");
    private TransactionalSink sink = createSink(MAX_PENDING_BYTES, /* latencyTargetMillis= */ 0);

    @BeforeEach
    void createTopics() {
        log.ensureTopic(latePartition.topic(), 1);
        log.ensureTopic(NAMESPACE.getPositionPartition(1).topic(), 1);
    }

    @Test
    void commitsRecordsWithThePositionsThatTheyReach() {
        addLateRecord(7);
        sink.setReadPosition(0, new ReadPosition(9, 2));
        CompletableFuture<Void> committed = flushStep(10);
        assertThat(sink.getCommittedPosition()).isEqualTo(Position.atTime(0));

        simulator.awaitResult(committed);
        assertThat(sink.getCommittedPosition()).isEqualTo(Position.atTime(10));
        assertThat(readRecovery().sideOutputOffsets()).isEqualTo(Map.of(0, 8L));
        assertThat(readRecovery().readPositions()).isEqualTo(Map.of(0, new ReadPosition(9, 2)));
        assertThat(countRecords(latePartition)).isOne();
    }

    /** The repair of an expired ID depends on the writer that each position names. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void usesItsWritersInTurnAndStopsAtAFencedOne(int fencedIndex) {
        for (int step = 1; step <= 6; step++) {
            if (step == 3) {
                simulator.awaitResult(client.fenceWriters(List.of(WRITER_IDS.get(fencedIndex)), List.of()));
            }
            addLateRecord(step);
            var _ = flushStep(step);
            simulator.runFor(1000);
        }

        List<String> namedIds = new ArrayList<>();
        simulator.awaitResult(PartitionScanner.scanAll(
                client,
                Runnable::run,
                NAMESPACE.getPositionPartition(1),
                record -> PositionLog.parseWriterId(NAMESPACE, 1, record.getKey(), record.getValue())
                        .ifPresent(namedIds::add)));
        assertThat(namedIds)
                .isEqualTo(List.of(WRITER_IDS.getFirst(), WRITER_IDS.getLast(), WRITER_IDS.getFirst())
                        .subList(0, 2 + fencedIndex));
        assertThat(countRecords(latePartition)).isEqualTo(2 + fencedIndex);
        assertThat(failures).hasSize(1);
    }

    @Test
    void commitsNoRecordWithoutItsPosition() {
        log.setWritable(NAMESPACE.getPositionPartition(1).topic(), false);
        addLateRecord(7);
        CompletableFuture<Void> committed = flushStep(10);

        assertThat(countRecords(latePartition)).isZero();
        assertThat(committed).isNotDone();
        assertThat(failures).hasSize(1);
    }

    @Test
    void combinesWhatArrivesDuringACommitIntoTheNext() {
        for (int step = 1; step <= 4; step++) {
            addLateRecord(step);
            var _ = flushStep(step);
        }

        assertThat(countRecords(latePartition)).isEqualTo(4);
        assertThat(countRecords(NAMESPACE.getPositionPartition(1))).isEqualTo(2);
        assertThat(sink.getCommittedPosition()).isEqualTo(Position.atTime(4));
    }

    @Test
    void storesNothingForAStepWithoutRowsUnlessReadPositionsAreRequired() {
        sink.setReadPosition(0, new ReadPosition(9, 2));
        assertThat(flushStep(10)).isCompleted();
        assertThat(readRecovery().readPositions()).isEmpty();

        CompletableFuture<Void> stored = sink.requireReadPositions();
        sink.flush();
        simulator.awaitResult(stored);
        assertThat(readRecovery().readPositions()).containsOnlyKeys(0);
    }

    @Test
    void completesAStepWithoutRowsOnlyAfterItsPredecessor() {
        addLateRecord(1);
        CompletableFuture<Void> first = flushStep(10);
        CompletableFuture<Void> second = flushStep(20);

        assertThat(second).isNotDone();
        simulator.awaitResult(first);
        assertThat(second).isCompleted();
    }

    @Test
    void isFullByTheBytesThatWaitBehindTheCommitInFlight() {
        IntStream.range(0, 10).forEach(this::addLateRecord);
        assertThat(sink.isFull()).isTrue();

        sink.flush();
        assertThat(sink.isFull()).isFalse();
        assertThat(sink.getUncommittedBytes()).isGreaterThan(MAX_PENDING_BYTES);
    }

    @Test
    void neverRepeatsACommitWithAnUnknownOutcome() {
        log.setFailureProbability(1);
        addLateRecord(1);
        sink.flush();
        simulator.runUntil(() -> !failures.isEmpty(), 1000);
        log.setFailureProbability(0);
        addLateRecord(2);
        sink.flush();

        assertThat(countRecords(latePartition)).isZero();
        assertThat(failures).singleElement().isInstanceOf(LogException.class);
    }

    @Test
    void combinesTheStepsOfOneCommitInterval() {
        commitOnceWithLatencyTarget();
        addLateRecord(1);
        var _ = flushStep(2);
        simulator.runFor(100);
        addLateRecord(2);
        CompletableFuture<Void> committed = flushStep(3);
        assertThat(committed).isNotDone();

        simulator.runFor(600);
        assertThat(committed).isCompleted();
        assertThat(sink.getMetrics()).containsEntry(TaskMetric.COMMITS, 2L);
    }

    @Test
    void commitsAtOnceAtAWholeSecondAndOnRequest() {
        commitOnceWithLatencyTarget();
        addLateRecord(1);
        CompletableFuture<Void> windowEnd = flushStep(1_000_000_000);
        simulator.runFor(150);
        assertThat(windowEnd).isCompleted();

        addLateRecord(2);
        sink.expediteCommit();
        CompletableFuture<Void> expedited = flushStep(1_000_000_001);
        simulator.runFor(150);
        assertThat(expedited).isCompleted();
    }

    @Test
    void commitsLateRecordsAloneOnlyIfNoStepFollows() {
        commitOnceWithLatencyTarget();
        for (int offset = 1; offset <= 9; offset++) {
            addLateRecord(offset);
            sink.flush();
            simulator.runFor(100);
        }
        assertThat(sink.getMetrics()).containsEntry(TaskMetric.COMMITS, 1L);

        assertThat(countRecords(latePartition)).isEqualTo(10);
        assertThat(sink.getMetrics()).containsEntry(TaskMetric.COMMITS, 2L);
    }

    private void commitOnceWithLatencyTarget() {
        sink = createSink(1 << 20, /* latencyTargetMillis= */ 1000);
        addLateRecord(0);
        simulator.awaitResult(flushStep(1));
    }

    private TransactionalSink createSink(int maxPendingBytes, int latencyTargetMillis) {
        return new TransactionalSink(
                new TaskId(1, 1, 0),
                NAMESPACE,
                new Scope(process.createThread(), failures::add),
                new WorkPool(List.of(process.createThread())).createQueue(WorkPool.FOREGROUND_WEIGHT),
                simulator.awaitResult(openWriters(0)),
                Position.atTime(0),
                maxPendingBytes,
                new CommitSchedule(latencyTargetMillis, latencyTargetMillis / 10),
                this);
    }

    @Override
    public CompletableFuture<OutputWriters> openWriters(int epoch) {
        return Futures.collectAll(NAMESPACE.listOutputWriterIds(1, 1, 0, epoch).stream()
                        .map(client::openWriter)
                        .toList())
                .thenApply(writers -> new OutputWriters(epoch, writers));
    }

    @Override
    public void onCommit() {}

    @Override
    public void onWriterChange() {}

    private void addLateRecord(int sourceOffset) {
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, null, ByteSlice.ofUtf8("late record " + sourceOffset));
        sink.addSideOutput(new SourcePoint(0, sourceOffset, 0), new RecordChunk(latePartition, records.toSlice()));
    }

    private CompletableFuture<Void> flushStep(long endNanos) {
        CompletableFuture<Void> committed = sink.addStep(Position.atTime(endNanos), List.of());
        sink.flush();
        return committed;
    }

    private Generation.Recovery readRecovery() {
        Checkpoint start = Checkpoint.createInitial(Position.atTime(0), List.of());
        String topic = NAMESPACE.getPositionPartition(1).topic();
        var inherited = new Generation.Recovery(
                1,
                start,
                OutputPositions.NONE,
                Map.of(),
                Map.of(),
                RowCounts.ZERO,
                log.describeTopic(topic).orElseThrow().id(),
                null);
        return simulator.awaitResult(PositionLog.readRecovery(
                client, NAMESPACE, 1, new Generation(2, false, List.of(), inherited), List.of()));
    }

    /** Waits until every transaction has committed or timed out. */
    private int countRecords(LogPartition partition) {
        simulator.runFor(60_000);
        List<Long> offsets = new ArrayList<>();
        simulator.awaitResult(
                PartitionScanner.scanAll(client, Runnable::run, partition, record -> offsets.add(record.getOffset())));
        return offsets.size();
    }
}
