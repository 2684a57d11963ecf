package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import java.util.List;

/** Runs {@link SessionStarts}. The row of a key expires when its session ends. */
final class SessionStartsOperator extends WholeKeyOperator {
    private static final int START = 1;

    private final SessionStarts plan;
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final ColumnReader timeColumn;
    private final Vector starts;

    SessionStartsOperator(SessionStarts plan, InputBinder input, BatchConsumer downstream) {
        super(plan.keys(), List.of(createWordColumn("$start")), input, downstream);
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
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        starts.reset(rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (times[row] >= table.getWord(EXPIRY, keyIds[row])) {
                table.setWord(START, keyIds[row], times[row]);
            }
            table.setWord(EXPIRY, keyIds[row], times[row] + plan.gapNanos());
            starts.getWords()[row] = table.getWord(START, keyIds[row]);
        }
        downstream.acceptBatch(rowCount);
    }

    @Override
    void emitWindows(long limitNanos) {}

    @Override
    long findNextEndNanos(int row) {
        return Long.MAX_VALUE;
    }
}
