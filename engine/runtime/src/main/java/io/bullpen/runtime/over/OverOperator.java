package io.bullpen.runtime.over;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.block.ForwardingColumn;
import io.bullpen.runtime.over.block.PeerBuffer;
import io.bullpen.runtime.over.block.RowRange;
import io.bullpen.state.StateLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input through and appends one column per OVER call. Within a step, the rows of a key must be adjacent and
 * in event order. If there is a RANGE frame, a step must hold all rows of each of its event times.
 */
public final class OverOperator implements StatefulOperator {
    private final BlockInput blocks;
    private final BatchConsumer consumer;
    private final KeyEviction eviction;

    /** Null unless there is a RANGE frame. */
    private final @Nullable PeerBuffer peerBuffer;
    /** Divides a block of peers into batches. */
    private final RowRange outputRows;

    private OverState state;

    public OverOperator(PhysicalOperator.Over plan, InputBinder input, BatchConsumer consumer) {
        this.consumer = consumer;
        outputRows = new RowRange(input.getPool());
        peerBuffer = OverState.hasRangeFrame(plan) ? new PeerBuffer(input, plan.keys(), this::processBlock) : null;
        blocks = peerBuffer != null ? peerBuffer : BlockInput.ofBatches(input);
        eviction = new KeyEviction(plan, blocks, input::getStore);
        state = eviction.createState();
    }

    /** Returns true if each input batch is passed on, with the same rows, before {@link #acceptBatch} returns. */
    public boolean preservesBatches() {
        return peerBuffer == null;
    }

    OverState getState() {
        return state;
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        ColumnReader blockColumn = bindBlockColumn(column);
        return peerBuffer == null ? blockColumn : outputRows.sliceColumn(blockColumn, column.type());
    }

    @Override
    public void beginStep(Step step) {
        state.beginStep(step);
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (peerBuffer != null) {
            peerBuffer.acceptBatch(rowCount);
        } else {
            processBlock(rowCount);
        }
    }

    @Override
    public void finishStep(Step step) {
        if (peerBuffer != null) {
            peerBuffer.flushRows();
        }
        if (!state.borrowedKeyIds.isEmpty()) {
            state.clearStates(state.borrowedKeyIds.toIntArray());
            state.borrowedKeyIds.clear();
        }
        state.compactHistories();
        state.keys.finishStep();
        state = eviction.evictExpiredKeys(state, /* keepsSource= */ false);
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
        restoreState(snapshotAndDeltas, List.of(), filter);
    }

    @Override
    public void restoreState(List<ByteSlice> snapshotAndDeltas, List<StateLog> logs, KeyFilter filter) {
        state.snapshots.restoreState(snapshotAndDeltas, logs, filter);
    }

    @Override
    public List<StateLog> listLogs() {
        return state.snapshots.listLogs();
    }

    @Override
    public long getRetainedBytes() {
        // Logs with strings are not listed, so nothing else counts them.
        return state.getRetainedBytes()
                - listLogs().stream().mapToLong(StateLog::getLiveBytes).sum();
    }

    @Override
    public long getOwnedBytes() {
        return state.getOwnedBytes() + (peerBuffer == null ? 0 : peerBuffer.getRetainedBytes());
    }

    @Override
    public long getExtraPeakBytes() {
        return state.keys.getTableBytes();
    }

    @Override
    public void releaseSharedState() {
        state.keys.releaseKeys();
        state.closeLogs();
    }

    @Override
    public KeyList listKeys() {
        return state.snapshots.listKeys();
    }

    @Override
    public boolean holdsRows() {
        return peerBuffer != null && peerBuffer.holdsRows();
    }

    private void processBlock(int rowCount) {
        state.beginBlock(rowCount);
        outputRows.emitRows(0, rowCount, consumer);
        state.finishBlock();
    }

    private ColumnReader bindBlockColumn(ColumnReference column) {
        for (int seriesIndex = 0; seriesIndex < state.allSeries.size(); seriesIndex++) {
            int callIndex = state.allSeries.get(seriesIndex).listCallNames().indexOf(column.name());
            if (callIndex >= 0) {
                return new CallReader(seriesIndex, callIndex);
            }
        }
        return blocks.bind(column);
    }

    /** Refers to a call by its indexes, because eviction and compaction replace its series. */
    private final class CallReader extends ForwardingColumn {
        private final int seriesIndex;
        private final int callIndex;

        CallReader(int seriesIndex, int callIndex) {
            this.seriesIndex = seriesIndex;
            this.callIndex = callIndex;
        }

        @Override
        protected ColumnReader getDelegate() {
            return state.allSeries.get(seriesIndex).getResults(callIndex);
        }
    }
}
