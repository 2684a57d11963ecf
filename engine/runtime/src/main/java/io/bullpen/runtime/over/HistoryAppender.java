package io.bullpen.runtime.over;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.RowBuffer;
import io.bullpen.runtime.over.history.RowHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends the rows of each tile that any lane of one history needs. */
final class HistoryAppender {
    private final RowHistory history;
    private final BufferPool.Borrower borrower;

    /** An element is null for an unused lane. */
    private final List<@Nullable FrameRows> lanes = new ArrayList<>();

    private final FrameRows rows;
    private final List<Supplier<ValueArray>> columns = new ArrayList<>();
    private final Supplier<RowBuffer> buffer;

    HistoryAppender(
            GroupState state,
            GroupLayout.Structure structure,
            Function<GroupCall, FrameRows> demandedRows,
            BufferPool pool) {
        history = state.getStructure(structure.id, RowHistory.class);
        borrower = pool.createBorrower();
        for (List<GroupCall> calls : state.getLayout().listLanes(structure)) {
            lanes.add(
                    calls.isEmpty()
                            ? null
                            : FrameRows.uniteRows(
                                    calls.stream().map(demandedRows).toList(), borrower));
        }
        rows = FrameRows.uniteRows(lanes.stream().filter(Objects::nonNull).toList(), borrower);
        for (Expression column : structure.columns) {
            columns.add(column == null ? bindNulls() : rows.bindValues(column));
        }
        buffer = borrower.bindBuffer(RowBuffer.class, RowBuffer::new);
    }

    void appendTile() {
        RowSelection selection = rows.readSelection();
        if (selection.getRowCount() > 0) {
            ValueArray[] values = new ValueArray[columns.size()];
            for (int column = 0; column < values.length; column++) {
                values[column] = columns.get(column).get();
            }
            buffer.get().reset(values, lanes.size(), selection.getRowCount());
            for (int lane = 0; lane < lanes.size(); lane++) {
                FrameRows laneRows = lanes.get(lane);
                if (laneRows != null) {
                    buffer.get().loadLane(lane, laneRows.readMask(), selection.getMask());
                }
            }
            history.appendTile(selection, buffer.get());
        }
        borrower.returnBuffers();
    }

    void finishTile() {
        history.trimKeys();
    }

    private Supplier<ValueArray> bindNulls() {
        Supplier<ValueArray> nulls = borrower.bindBuffer(ValueArray.class, ValueArray::new);
        return () -> {
            nulls.get().fillNulls(rows.readSelection().getRowCount());
            return nulls.get();
        };
    }
}
