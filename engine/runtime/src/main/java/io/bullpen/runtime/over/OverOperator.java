package io.bullpen.runtime.over;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input through and appends one column per OVER call. Within a step, the rows of a key must be adjacent and
 * in event order. If there is a RANGE frame, a step must hold all rows of each of its event times.
 */
public final class OverOperator implements StatefulOperator {
    /** Fewer keys than this are not worth a search for expired ones. */
    static final int MIN_EVICTION_KEY_COUNT = 1 << 14;

    private static final long KEYS_PER_LIVE_KEY = 4;

    private final PhysicalOperator.Over plan;
    private final InputBinder binder;
    private final BatchConsumer consumer;

    /** Null unless there is a RANGE frame. */
    private final @Nullable StepBuffer stepBuffer;

    private OverState state;
    private long evictionKeyCount;

    public OverOperator(PhysicalOperator.Over plan, InputBinder input, BatchConsumer consumer) {
        this.plan = plan;
        this.consumer = consumer;
        evictionKeyCount = plan.calls().stream()
                        .map(started -> started.call().frame())
                        .allMatch(frame -> frame.unit() == Frame.Unit.RANGE && frame.preceding() != Frame.UNBOUNDED)
                ? MIN_EVICTION_KEY_COUNT
                : Long.MAX_VALUE;
        stepBuffer = OverState.hasRangeFrame(plan) ? new StepBuffer(input) : null;
        binder = stepBuffer != null ? stepBuffer : input;
        state = new OverState(plan, binder);
    }

    /** Returns true if each input batch is passed on, with the same rows, before {@link #acceptBatch} returns. */
    public boolean preservesBatches() {
        return stepBuffer == null;
    }

    OverState getState() {
        return state;
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        ColumnReader blockColumn = bindBlockColumn(column);
        return stepBuffer == null ? blockColumn : stepBuffer.sliceColumn(blockColumn, column.type());
    }

    /** Frees the keys whose rows have left all frames. Waiting for many new keys amortizes the copy. */
    @Override
    public void beginStep(Step step) {
        if (state.runs.keys.size() < evictionKeyCount) {
            return;
        }
        int[] liveKeyIds = state.times.listLiveKeys();
        OverState compact = new OverState(plan, binder);
        compact.copyStates(state, liveKeyIds);
        state = compact;
        evictionKeyCount = Math.max(MIN_EVICTION_KEY_COUNT, KEYS_PER_LIVE_KEY * liveKeyIds.length);
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (stepBuffer != null) {
            stepBuffer.acceptBatch(rowCount);
        } else {
            state.beginBlock(rowCount);
            consumer.acceptBatch(rowCount);
            state.finishBlock();
        }
    }

    @Override
    public void finishStep(Step step) {
        if (stepBuffer != null && stepBuffer.getRowCount() > 0) {
            state.beginBlock(stepBuffer.getRowCount());
            stepBuffer.emitBatches(consumer);
            state.finishBlock();
        }
        state.compactDictionaries();
    }

    @Override
    public void writeSnapshot(ByteWriter target) {
        state.snapshots.writeSnapshot(target);
    }

    @Override
    public void writeDelta(ByteWriter target) {
        state.snapshots.writeDelta(target);
    }

    @Override
    public void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        state.snapshots.restoreState(snapshotAndDeltas, filter);
    }

    @Override
    public KeyList listKeys() {
        return state.snapshots.listKeys();
    }

    @Override
    public boolean holdsRows() {
        return stepBuffer != null && stepBuffer.getRowCount() > 0;
    }

    @Override
    public long getRetainedBytes() {
        return state.getRetainedBytes();
    }

    @Override
    public long getOwnedBytes() {
        return state.getRetainedBytes() + (stepBuffer == null ? 0 : stepBuffer.getRetainedBytes());
    }

    private ColumnReader bindBlockColumn(ColumnReference column) {
        for (int i = 0; i < state.allSeries.size(); i++) {
            int seriesIndex = i;
            int callIndex = state.allSeries.get(i).listCallNames().indexOf(column.name());
            if (callIndex >= 0) {
                // Compaction replaces a series, so the reader holds its index.
                return () -> state.allSeries.get(seriesIndex).readColumn(callIndex);
            }
        }
        return binder.bind(column);
    }
}
