package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs {@link SessionStarts}. A session that has ended is equivalent to none, so none is ever removed. */
final class SessionStartsOperator extends WholeKeyOperator {
    private static final RowFormat NO_COLUMNS = new RowFormat(List.of());

    private final SessionStarts plan;
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final ColumnReader timeColumn;
    private final Vector starts;
    private @Nullable SessionBounds bounds;

    SessionStartsOperator(SessionStarts plan, InputBinder input, BatchConsumer downstream) {
        super(plan.keys(), input, downstream);
        this.plan = plan;
        this.input = input;
        this.downstream = downstream;
        timeColumn = input.bind(PhysicalOperator.TIME);
        starts = new Vector(plan.sessionStart().type());
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return column.equals(plan.sessionStart()) ? () -> starts : input.bind(column);
    }

    @Override
    RowFormat getFormat() {
        return NO_COLUMNS;
    }

    @Override
    void openStructures(OperatorState opened) {
        bounds = new SessionBounds(opened);
    }

    @Override
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        long[] addresses = getBounds().writeRecords(keyIds, rowCount);
        starts.reset(rowCount);
        for (int row = 0; row < rowCount; row++) {
            long startNanos = times[row] >= SessionBounds.getEndNanos(addresses[row])
                    ? times[row]
                    : SessionBounds.getStartNanos(addresses[row]);
            SessionBounds.setBounds(addresses[row], startNanos, times[row] + plan.gapNanos());
            starts.getWords()[row] = startNanos;
        }
        downstream.acceptBatch(rowCount);
    }

    @Override
    boolean tryEmitWindows(Step step) {
        return true;
    }

    @Override
    void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        getBounds().copyBounds(new SessionBounds(source), sourceIds, targetIds);
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        getBounds().markKeys(emittedNanos, keyIds);
    }

    @Override
    void importBlock(LegacyBlock block) {
        getBounds().importBlock(block);
    }

    private SessionBounds getBounds() {
        return Objects.requireNonNull(bounds);
    }
}
