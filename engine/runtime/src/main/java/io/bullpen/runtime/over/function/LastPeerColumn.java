package io.bullpen.runtime.over.function;

import io.bullpen.data.SqlType;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.MappedColumn;
import io.bullpen.runtime.over.frame.TimeRanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import org.jspecify.annotations.Nullable;

/** Extends RANGE frames to the later peers of their rows. All peers have one frame, which is that of the last of them. */
public final class LastPeerColumn extends MappedColumn {
    private final OperatorKeys keys;
    private final TimeRanges times;

    /** Creates a column from {@code source}, whose frames end with their own rows. */
    public LastPeerColumn(ColumnReader source, SqlType type, OperatorKeys keys, TimeRanges times) {
        super(source, type, keys.getBorrower());
        this.keys = keys;
        this.times = times;
    }

    @Override
    protected long getBatchNumber() {
        return keys.getBlockNumber();
    }

    @Override
    protected int getRowCount() {
        return keys.getRuns().getRowCount();
    }

    @Override
    protected int @Nullable [] findSourceRows() {
        return times.hasPeers() ? times.getLastPeers() : null;
    }
}
