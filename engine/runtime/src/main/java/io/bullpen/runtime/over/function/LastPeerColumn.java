package io.bullpen.runtime.over.function;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.over.block.EstimateBuffer;
import io.bullpen.runtime.over.frame.TimeRanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Extends RANGE frames to the later peers of their rows. All peers have one frame, which is that of the last of them. */
public final class LastPeerColumn implements ColumnReader {
    private final ColumnReader source;
    private final OperatorKeys keys;
    private final TimeRanges times;
    private final Supplier<Vector> resultBuffer;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<EstimateBuffer> estimateBuffer;
    private long resultBlockNumber = -1;

    /** Creates a column from {@code source}, whose frames end with their own rows. */
    public LastPeerColumn(ColumnReader source, SqlType type, OperatorKeys keys, TimeRanges times) {
        this.source = source;
        this.keys = keys;
        this.times = times;
        resultBuffer = keys.getBorrower().bindVector(type);
        rowBuffer = keys.getBorrower().bindIndexArray();
        estimateBuffer = keys.getBorrower().bindBuffer(EstimateBuffer.class, EstimateBuffer::new);
    }

    @Override
    public Vector read() {
        if (!times.hasPeers()) {
            return source.read();
        }
        if (resultBlockNumber != keys.getBlockNumber()) {
            resultBlockNumber = keys.getBlockNumber();
            resultBuffer
                    .get()
                    .gather(source.read(), times.getLastPeers(), keys.getRuns().getRowCount());
        }
        return resultBuffer.get();
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        int[] lastPeers = times.getLastPeers();
        int[] sourceRows = rowBuffer.get();
        for (int i = 0; i < count; i++) {
            sourceRows[i] = lastPeers[rows[i]];
        }
        source.gatherRows(sourceRows, count, target);
    }

    @Override
    public boolean canSkipRows() {
        return true;
    }

    @Override
    public boolean canEstimate() {
        return source.canEstimate();
    }

    @Override
    public @Nullable Estimates readEstimates() {
        Estimates estimates = source.readEstimates();
        return estimates == null || !times.hasPeers()
                ? estimates
                : estimateBuffer
                        .get()
                        .gatherRows(
                                estimates, times.getLastPeers(), keys.getRuns().getRowCount());
    }
}
