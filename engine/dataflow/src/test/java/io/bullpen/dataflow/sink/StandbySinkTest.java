package io.bullpen.dataflow.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each chunk has one row, and its text names its output and the end of its step. */
class StandbySinkTest implements TaskSink {
    private static final long RELEASED_OFFSET = 100;

    private static final int QUERY_ID = 1;
    private static final int MAX_HELD_BYTES = 20;

    private final Simulator simulator = new Simulator(1);
    private final PageStore pages = PageStore.createUnlimited();
    private final StandbySink sink =
            new StandbySink(this, new SimulatedProcess(simulator).createThread(), Position.atTime(0), MAX_HELD_BYTES);
    private final List<String> written = new ArrayList<>();
    private final List<String> lastFlushedChunks = new ArrayList<>();

    @Test
    void writesEachOutputFromItsOwnPositionAfterATakeover() {
        addSteps(10, 20, 30);
        assertThat(written).isEmpty();

        takeOver(/* checkpointNanos= */ 0, 10, 20);

        assertThat(written).containsExactly("0@20", "0@30", "1@30");
    }

    @Test
    void commitsTheOlderHalfOfTheUncommittedStepsFirst() {
        addSteps(10, 20, 30, 40, 50, 60);

        takeOver(/* checkpointNanos= */ 0, 20, 20);

        assertThat(lastFlushedChunks).containsExactly("1@40", "1@60");
    }

    @Test
    void dropsCommittedStepsThatItComputesAfterTheTakeover() {
        takeOver(/* checkpointNanos= */ 0, 20, 10);

        addSteps(10, 20, 30);

        assertThat(written).containsExactly("1@20", "0@30", "1@30");
    }

    @Test
    void dropsAStepThatSpansAStoredPosition() {
        addSteps(30, 40);

        takeOver(/* checkpointNanos= */ 0, 10, 30);

        assertThat(written).containsExactly("0@40", "1@40");
    }

    @Test
    void writesRowsThatALaterCutPutsBelowThePositionReportedAsCommitted() {
        addSteps(10);
        sink.onCommitted(Position.atTime(30));
        takeOver(/* checkpointNanos= */ 0, 10, 10);

        addSteps(20);

        assertThat(written).containsExactly("0@20", "1@20");
        assertThat(sink.getCommittedPosition()).isEqualTo(Position.atTime(10));
    }

    @Test
    void dropsTheRowsOfARemovedQueryBelowTheCheckpoint() {
        var _ = sink.addStep(Position.atTime(10), List.of(createChunk(QUERY_ID + 1, 0, 10)));

        takeOver(/* checkpointNanos= */ 10, 10, 10);

        assertThat(written).isEmpty();
    }

    @Test
    void staysFullUntilTheActiveGenerationCommitsAndThenReturnsTheMemory() {
        addSteps(10, 20, 30);
        assertThat(sink.isFull()).isTrue();
        assertThat(pages.getReservation().getReservedBytes()).isEqualTo(sink.getHeldBytes());

        sink.onCommitted(Position.atTime(30));

        assertThat(sink.isFull()).isFalse();
        assertThat(pages.getReservation().getReservedBytes()).isZero();
    }

    @Test
    void holdsASideOutputUntilACommittedStepHasPassedItsWatermark() {
        addLateRecord(/* offset= */ 5, /* watermarkNanos= */ 10);
        sink.onCommitted(Position.atTime(10));
        assertThat(sink.getHeldBytes()).isPositive();

        sink.onCommitted(Position.atTime(11));

        assertThat(sink.getHeldBytes()).isZero();
    }

    @Test
    void writesSideOutputsFromTheStoredOffset() {
        addLateRecord(/* offset= */ 4, /* watermarkNanos= */ 10);
        addLateRecord(/* offset= */ 5, /* watermarkNanos= */ 10);

        takeOver(/* checkpointNanos= */ 0, 0, 0);
        addLateRecord(/* offset= */ 6, /* watermarkNanos= */ 10);

        assertThat(written).containsExactly("late 5", "late 6");
    }

    @Test
    void writesNoSideOutputThatItsDataflowHasReleased() {
        addLateRecord(RELEASED_OFFSET - 1, /* watermarkNanos= */ 10);
        addLateRecord(RELEASED_OFFSET, /* watermarkNanos= */ 10);

        takeOver(/* checkpointNanos= */ 0, 0, 0);

        assertThat(written).containsExactly("late 99");
    }

    @Test
    void measuresItsLagFromTheLastCommittedPositionThatItHadReached() {
        sink.onCommitted(Position.atTime(10));
        assertThat(sink.sampleStatus().lagMillis()).isEqualTo(Long.MAX_VALUE);
        addSteps(10);
        sink.onCommitted(Position.atTime(10));

        simulator.runFor(700);
        sink.onCommitted(Position.atTime(20));

        assertThat(sink.sampleStatus()).isEqualTo(new TaskStatus.StandbyStatus(Position.atTime(10), 700));
    }

    @Override
    public CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks) {
        chunks.forEach(chunk -> written.add(chunk.records().takeBytes().decodeUtf8()));
        return new CompletableFuture<>();
    }

    @Override
    public boolean tryAddResults(Position end, List<PagedChunk> chunks) {
        return true;
    }

    @Override
    public void addSideOutput(SourcePoint source, RecordChunk record) {
        written.add(record.records().decodeUtf8());
    }

    @Override
    public void setReadPosition(int sourcePartition, ReadPosition readPosition) {}

    @Override
    public CompletableFuture<Void> requireReadPositions() {
        return new CompletableFuture<>();
    }

    @Override
    public void expediteCommit() {}

    @Override
    public void flush() {
        if (!written.isEmpty()) {
            lastFlushedChunks.add(written.getLast());
        }
    }

    @Override
    public boolean isFull() {
        return false;
    }

    private void addSteps(long... endsNanos) {
        for (long endNanos : endsNanos) {
            var _ = sink.addStep(
                    Position.atTime(endNanos),
                    List.of(createChunk(QUERY_ID, 0, endNanos), createChunk(QUERY_ID, 1, endNanos)));
        }
    }

    private PagedChunk createChunk(int queryId, int output, long endNanos) {
        return new PagedChunk(queryId, output, 1, pages.addPage(ByteSlice.ofUtf8(output + "@" + endNanos)));
    }

    private void addLateRecord(long offset, long watermarkNanos) {
        sink.addSideOutput(
                new SourcePoint(0, offset, watermarkNanos),
                new RecordChunk(new LogPartition("late", 0), ByteSlice.ofUtf8("late " + offset)));
    }

    /** The fenced generation has committed the two outputs up to these times, and the side outputs below offset 5. */
    private void takeOver(long checkpointNanos, long firstNanos, long secondNanos) {
        var outputs = new OutputPositions(
                List.of(Position.atTime(firstNanos), Position.atTime(secondNanos)), Map.of(QUERY_ID, List.of(0, 0, 1)));
        Checkpoint checkpoint = Checkpoint.createInitial(Position.atTime(checkpointNanos), List.of());
        sink.takeOver(
                new Generation.Recovery(2, checkpoint, outputs, Map.of(0, 5L), Map.of(), RowCounts.ZERO),
                source -> source.offset() == RELEASED_OFFSET);
    }
}
