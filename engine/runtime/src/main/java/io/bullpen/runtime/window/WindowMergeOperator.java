package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import io.bullpen.runtime.window.aggregate.GroupCodec;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PhysicalOperator.WindowMerge}. Its table of panes is a write buffer, which it flushes to {@link StoredPanes} at a cut, before
 * a window needs it, and when it is full. A result has the last nanosecond of its window as its time.
 *
 * <pre>
 * header: | ordered: byte | emitted index: varint | directory, as by StoredPanes |
 * </pre>
 */
public final class WindowMergeOperator extends PaneOperator implements KeyedOperator {
    /** The write buffer is flushed when its groups have this size, or half of it at the end of a step, and is freed if it has twice this size in all. */
    private static final long MAX_BUFFER_BYTES = 48 << 20;

    /** Deferred rows are flushed at the end of a step once they have reached their limit, and at once at this multiple of it. */
    private static final double MAX_DEFERRED_FULLNESS = 1.25;
    /** A window that defers rows keeps arrays of this fraction of a thread's share, because its next batch would allocate them again. */
    private static final int KEPT_HEAP_DIVISOR = 256;
    /** The arrays for merging segments are freed after a step if they have more than this size. */
    private static final long MAX_KEPT_MERGE_BYTES = 4 << 20;

    /** The end of a step yields after it has read and written about this much, which takes about a millisecond. */
    private static final long BYTES_PER_YIELD = 1 << 19;

    /** A result costs about as much as this many stored bytes. */
    private static final long BYTES_PER_RESULT = 128;

    /** A deferred row costs about as much as this many stored bytes. */
    private static final long BYTES_PER_DEFERRED_ROW = 2;

    private final PhysicalOperator.WindowMerge plan;
    private final TimeGrid grid;
    private final PaneInput input;
    private final RowDeferrer deferrer;
    private final int maxBufferedGroupCount;

    /** True if the input has no partial aggregates, so that each step brings all of its rows. */
    private final boolean takesRows;

    private @Nullable WindowAssembler assembler;
    private long threadShareBytes;

    /** Every window that ends at or before the start of this pane has been emitted. */
    private long emittedIndex = Long.MIN_VALUE;

    /** True if the buffer may have groups of closed panes, from which state has already been derived. */
    private boolean bufferHasClosedPanes;

    /** If not null, the segments have the rows before this position, and the buffer has all later ones of its panes. */
    private @Nullable Position bufferStart;
    /** True from the decision to flush all panes until that has ended, which can take several calls. */
    private boolean flushesAtStepEnd;

    // The window that is being emitted, and the table of the groups in the current batch.
    private long windowEndIndex;
    private Phase phase = Phase.IDLE;
    private @Nullable KeyRange nextRange;
    private AggregateTable emittedAggregates;

    /** The remaining groups of {@code bufferedPane}, which is the oldest pane of the buffer or has some of its deferred rows. */
    private final Deque<GroupBatch> bufferedResults = new ArrayDeque<>();

    private @Nullable Pane bufferedPane;
    private long resultCount;

    /** What the end of a step does next for a window. */
    private enum Phase {
        IDLE,
        EMIT_BUFFER,
        FLUSH,
        EMIT_RANGES
    }

    public WindowMergeOperator(PhysicalOperator.WindowMerge plan, InputBinder binder, BatchConsumer downstream) {
        AggregateTable aggregates = new AggregateTable(plan.calls(), plan.ordered());
        var noKeys = new KeyTable(
                plan.keys().stream().map(key -> key.expression().type()).toList());
        super(new PaneTable(new WindowGrid(plan.window()).getPanes(), noKeys, aggregates), plan.keys(), downstream);
        this.plan = plan;
        grid = table.getGrid();
        emittedAggregates = aggregates;
        maxBufferedGroupCount = (int) (MAX_BUFFER_BYTES / (aggregates.getGroupBytes() + GroupIndex.BYTES_PER_GROUP));
        PhysicalOperator.PaneAggregate pane = plan.pane();
        takesRows = pane != null && !pane.combining();
        input = pane == null
                ? new PaneInput(table, plan.keys(), /* combined= */ true, binder)
                : new PaneInput(table, pane.keys(), pane.combining(), binder);
        deferrer = input.getDeferrer();
        output.defineColumn(
                plan.windowStart(),
                (batch, target) ->
                        fillBoundary(target, batch.size(), getAssembler().findStartIndex(windowEndIndex)));
        output.defineColumn(plan.windowEnd(), (batch, target) -> fillBoundary(target, batch.size(), windowEndIndex));
        for (int i = 0; i < plan.calls().size(); i++) {
            int callIndex = i;
            output.defineColumn(
                    plan.calls().get(i).toReference(),
                    (batch, target) ->
                            emittedAggregates.computeResults(callIndex, batch.getGroups(), batch.size(), target));
        }
    }

    /** Segments name their states, so only a change between ordered and unordered input needs a copy. */
    @Override
    public boolean tryOpenState(OperatorState state) {
        var header = new ByteReader(state.getHeader());
        boolean isNew = header.getRemaining() == 0;
        if (!isNew && (header.readByte() != 0) != plan.ordered()) {
            return false;
        }
        table.setKeys(state.getKeys());
        threadShareBytes = state.getStore().getReservation().getThreadShareBytes();
        bufferStart = isNew ? Position.BEGINNING : null;
        emittedIndex = isNew ? emittedIndex : header.readVarint();
        SegmentLogs.openLogs(state);
        // The cached windows outlast a graph, because building them again reads all of their panes.
        assembler = state.openCache("windows " + plan.calls(), () -> {
            StoredPanes panes = createStoredPanes(state, plan.ordered());
            if (!isNew) {
                panes.readDirectory(header);
            }
            return new WindowAssembler(plan.window(), panes);
        });
        return true;
    }

    @Override
    public void beginStep(Step step) {
        super.beginStep(step);
        if (!table.hasFewStepPanes()) {
            stopDeferring();
        }
    }

    @Override
    public long getIdleEndNanos() {
        return deferrer.isActive() ? Long.MIN_VALUE : super.getIdleEndNanos();
    }

    @Override
    public void acceptBatch(int rowCount) {
        input.addBatch(rowCount);
        if (deferrer.requestStart()) {
            releaseBuffer();
            deferrer.start();
        }
        limitBuffer();
    }

    @Override
    public void finishStep(Step step) {
        while (!tryFinishStep(step)) {
            // Only the graph has other work to do between the parts.
        }
    }

    @Override
    public boolean tryFinishStep(Step step) {
        table.finishStep();
        long yieldBytes = measureWork() + BYTES_PER_YIELD;
        long limitIndex = grid.getIndex(step.end().timeNanos());
        while (phase != Phase.IDLE || tryBeginWindow(limitIndex)) {
            continueWindow();
            if (measureWork() >= yieldBytes) {
                return false;
            }
        }
        emittedIndex = Math.max(emittedIndex, limitIndex);
        flushesAtStepEnd |= step.cut()
                || (takesRows && table.countGroups() >= maxBufferedGroupCount / 2)
                || deferrer.measureFullness(threadShareBytes) >= 1;
        if (flushesAtStepEnd) {
            // Partial aggregates of earlier rows may follow, unless the step is a cut.
            bufferStart = step.cut() || takesRows ? bufferStart : null;
            while (tryFlushPart(Long.MAX_VALUE)) {
                if (measureWork() >= yieldBytes) {
                    return false;
                }
            }
            flushesAtStepEnd = false;
            bufferStart = step.cut() || takesRows ? step.end() : null;
        }
        if (deferrer.shouldStop() && table.isEmpty()) {
            deferrer.stop();
        }
        SegmentLogs logs = getStored().getLogs();
        if (logs.getRetainedBytes() > MAX_KEPT_MERGE_BYTES) {
            logs.releaseMemory();
        }
        return measureWork() < yieldBytes;
    }

    @Override
    public void writeHeader(ByteWriter target) {
        flushEarly();
        target.writeByte(plan.ordered() ? 1 : 0);
        target.writeVarint(emittedIndex);
        getStored().writeDirectory(target);
    }

    /** The source is at a cut, so each of its panes becomes one group per key, whose position is the start of the pane. */
    @Override
    public void copyKeys(OperatorState source, KeyMapping keys) {
        stopDeferring();
        var header = new ByteReader(source.getHeader());
        StoredPanes sourcePanes = createStoredPanes(source, header.readByte() != 0);
        emittedIndex = Math.max(emittedIndex, header.readVarint());
        sourcePanes.readDirectory(header);
        SegmentLogs sourceLogs = sourcePanes.getLogs();
        for (KeyRange range : sourcePanes.getRanges()) {
            for (List<Segment> segments : range.groupByPane(Long.MIN_VALUE, Long.MAX_VALUE)) {
                Pane pane = sourceLogs.loadPane(range, segments, Scope.ALL);
                for (GroupBatch batch : pane.listBatches()) {
                    copyGroups(
                            sourceLogs.getAggregates(),
                            batch.mapKeys(keys::getTargetId),
                            segments.getFirst().startIndex());
                }
                sourceLogs.releasePane(pane);
                limitBuffer();
            }
        }
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        table.getPanes().forEach(pane -> pane.markKeys(keyIds));
        deferrer.markKeys(keyIds);
        for (KeyRange range : getStored().getRanges()) {
            range.panes.forEach(segment -> getStored().getLogs().markKeys(segment, keyIds));
        }
    }

    @Override
    public void importSnapshot(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        stopDeferring();
        emittedIndex = Math.max(emittedIndex, new LegacySnapshots(table).importParts(snapshotAndDeltas, filter));
        bufferHasClosedPanes = true;
        limitBuffer();
    }

    @Override
    public long getRetainedBytes() {
        return table.getRetainedBytes()
                + deferrer.getRetainedBytes()
                + (assembler == null ? 0 : getStored().getRetainedBytes());
    }

    @Override
    public long getLargestKeyBytes() {
        return Math.max(
                table.getAggregates().estimateLargestSetBytes(), getStored().estimateLargestSetBytes());
    }

    @Override
    public long getCacheBytes() {
        long arrayBytes = table.getRetainedBytes() + getStored().getRetainedBytes();
        return deferrer.getRetainedBytes() + (keepsArrays() ? 0 : arrayBytes);
    }

    @Override
    public void clearCaches() {
        boolean keepsArrays = keepsArrays();
        if (phase != Phase.EMIT_BUFFER) {
            deferrer.noteEarlyFlush();
            if (keepsArrays) {
                flushEarly();
            } else {
                releaseBuffer();
            }
            deferrer.releaseFreeChunks();
        }
        if (!keepsArrays) {
            getAssembler().clearCaches();
        }
    }

    private boolean keepsArrays() {
        return deferrer.isActive()
                && table.getRetainedBytes() + getStored().getRetainedBytes() <= threadShareBytes / KEPT_HEAP_DIVISOR;
    }

    private StoredPanes createStoredPanes(OperatorState state, boolean ordered) {
        return WindowAssembler.createStoredPanes(state, plan.window(), plan.calls(), ordered);
    }

    private long measureWork() {
        return getStored().getProcessedBytes()
                + resultCount * BYTES_PER_RESULT
                + deferrer.getLoadedRowCount() * BYTES_PER_DEFERRED_ROW;
    }

    /** Returns false if no further window with a row ends by {@code limitIndex}. One that is whole in the buffer is never stored. */
    private boolean tryBeginWindow(long limitIndex) {
        if (emittedIndex >= limitIndex) {
            return false;
        }
        long storedIndex = getStored().findOldestPaneIndex();
        long oldestIndex = Math.min(
                storedIndex,
                table.isEmpty() ? storedIndex : table.getOldestPane().getIndex());
        if (oldestIndex >= limitIndex) {
            return false;
        }
        windowEndIndex = getAssembler().findEndAfter(Math.max(emittedIndex, oldestIndex));
        if (windowEndIndex > limitIndex) {
            return false;
        }
        emittedIndex = windowEndIndex;
        if (oldestIndex < storedIndex && getAssembler().hasSinglePanes()) {
            phase = Phase.EMIT_BUFFER;
            bufferedPane = table.getOldestPane();
            bufferedResults.addAll(bufferedPane.listBatches());
        } else {
            phase = Phase.FLUSH;
        }
        return true;
    }

    private void continueWindow() {
        if (phase == Phase.EMIT_BUFFER) {
            emitNextBufferedBatch();
        } else if (phase == Phase.EMIT_RANGES) {
            emitNextRange();
        } else if (!tryFlushPart(windowEndIndex)) {
            phase = Phase.EMIT_RANGES;
            nextRange = getStored().findRangeFrom(0);
        }
    }

    private void emitNextBufferedBatch() {
        if (!bufferedResults.isEmpty()) {
            emittedAggregates = table.getAggregates();
            emitGroups(bufferedResults.removeFirst());
            return;
        }
        Objects.requireNonNull(bufferedPane).releaseGroups();
        bufferedPane = deferrer.loadNextGroups(table.getOldestPane());
        if (bufferedPane == null) {
            table.removePane(table.getOldestPane());
            phase = Phase.IDLE;
        } else {
            bufferedResults.addAll(bufferedPane.listBatches());
        }
    }

    /** The range is looked up again, because a flush during a yield may have split it. */
    private void emitNextRange() {
        KeyRange range =
                Objects.requireNonNull(getStored().findRangeFrom(Objects.requireNonNull(nextRange).firstKeyId));
        nextRange = getStored().findRangeFrom(range.firstKeyId + 1);
        if (nextRange == null) {
            phase = Phase.IDLE;
            getAssembler().finishWindow();
        } else {
            getAssembler().prefetchRange(nextRange, windowEndIndex);
        }
        getAssembler().emitRange(range, windowEndIndex, window -> {
            emittedAggregates = window.getAggregates();
            window.listBatches().forEach(this::emitGroups);
        });
    }

    private void emitGroups(GroupBatch batch) {
        resultCount += batch.size();
        output.emitBatch(batch, grid.getStartNanos(windowEndIndex) - 1);
    }

    private void copyGroups(AggregateTable source, GroupBatch batch, long paneIndex) {
        if (batch.size() == 0) {
            return;
        }
        GroupCodec codec = source.getCodec(Scope.ALL);
        var encoded = new ByteWriter();
        codec.writeGroups(encoded, batch.getGroups(), batch.size(), table.getPaneStart(paneIndex));
        encoded.reserve(Long.BYTES);
        int[] groups = table.getOrCreatePane(paneIndex)
                .getOrCreateGroups(batch.getKeyIds(), table.getKeys().size());
        table.getAggregates()
                .getCodec(Scope.ALL)
                .getDecoder(codec.getLayout())
                .readGroups(
                        new ByteReader(encoded.toSlice()),
                        groups.length,
                        GroupedRows.ofAllRows(groups, groups.length),
                        table.getPaneStart(paneIndex));
        bufferHasClosedPanes = true;
    }

    private void limitBuffer() {
        if (table.getRetainedBytes() > 2 * MAX_BUFFER_BYTES) {
            releaseBuffer();
        } else if (table.countGroups() >= maxBufferedGroupCount
                || deferrer.measureFullness(threadShareBytes) >= MAX_DEFERRED_FULLNESS) {
            flushEarly();
        }
    }

    private void releaseBuffer() {
        flushEarly();
        table.releaseMemory();
        deferrer.releaseIndex();
    }

    private void stopDeferring() {
        if (deferrer.isActive()) {
            flushEarly();
            deferrer.stop();
        }
    }

    /** Flushes all panes, although earlier rows than some of theirs may still arrive. */
    private void flushEarly() {
        if (!table.isEmpty()) {
            bufferStart = null;
            while (tryFlushPart(Long.MAX_VALUE)) {
                // The caller cannot yield.
            }
        }
    }

    /** Stores the groups of the oldest pane, or else some of its deferred rows. Returns false if no pane precedes {@code endIndex}. */
    private boolean tryFlushPart(long endIndex) {
        if (bufferHasClosedPanes) {
            bufferHasClosedPanes = false;
            bufferStart = null;
            getStored().getRanges().forEach(getStored()::discardDerivedState);
        }
        if (table.isEmpty() || table.getOldestPane().getIndex() >= endIndex) {
            return false;
        }
        Pane pane = table.getOldestPane();
        Pane part = pane.size() > 0 ? pane : deferrer.loadNextGroups(pane);
        if (part == null) {
            table.removePane(pane);
        } else {
            getStored()
                    .addPane(
                            part,
                            bufferStart == null
                                    ? null
                                    : Position.max(bufferStart, table.getPaneStart(pane.getIndex())));
            part.releaseGroups();
        }
        return true;
    }

    private void fillBoundary(Vector target, int rowCount, long paneIndex) {
        target.fillRows(rowCount, grid.getStartNanos(paneIndex));
        if (!grid.isStartInRange(paneIndex)) {
            Arrays.fill(target.useMarks(), 0, rowCount, Vector.toMark(EvaluationError.OVERFLOW));
        }
    }

    private StoredPanes getStored() {
        return getAssembler().getStored();
    }

    private WindowAssembler getAssembler() {
        return Objects.requireNonNull(assembler, "the state is not open");
    }
}
