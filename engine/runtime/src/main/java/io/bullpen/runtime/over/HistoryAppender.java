package io.bullpen.runtime.over;

import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.Tile;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.history.RowBuffer;
import io.bullpen.runtime.over.history.RowHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Appends the rows of each tile that any lane of one history needs to its chunks. Of a long run, a ROWS frame needs only the last. */
final class HistoryAppender {
    private final RowHistory history;
    private final BufferPool.Borrower borrower;
    private final Lanes allRows;
    private final Lanes chunkRows;
    private final Lanes lastRows;
    private final List<UnaryOperator<ValueBounds>> bounds = new ArrayList<>();
    private final List<Supplier<@Nullable ValueArray>> tileColumns = new ArrayList<>();
    private final Supplier<RowBuffer> buffer;
    private final Supplier<RowBuffer> ringBuffer;

    /** The rows of each lane, which are null for an unused one, and their union with its columns. */
    private record Lanes(List<@Nullable FrameRows> lanes, FrameRows union, List<Supplier<ValueArray>> columns) {
        ValueArray[] readColumns() {
            ValueArray[] values = new ValueArray[columns.size()];
            Arrays.setAll(values, column -> columns.get(column).get());
            return values;
        }
    }

    HistoryAppender(
            GroupState state,
            GroupLayout.Structure structure,
            Function<GroupCall, FrameRows> demandedRows,
            BufferPool pool) {
        history = state.getStructure(structure.id, RowHistory.class);
        borrower = pool.createBorrower();
        List<@Nullable FrameRows> lanes = new ArrayList<>();
        List<@Nullable FrameRows> cutLanes = new ArrayList<>();
        for (List<GroupCall> calls : state.getLayout().listLanes(structure)) {
            int rowCount = history.getRetention().lanes().get(lanes.size()).rowCount();
            FrameRows rows = calls.isEmpty()
                    ? null
                    : FrameRows.uniteRows(calls.stream().map(demandedRows).toList(), borrower);
            boolean needsAllRows = calls.stream()
                    .anyMatch(call -> call.getCall().aggregate().function() == AggregateFunction.FIRST_VALUE);
            lanes.add(rows);
            cutLanes.add(
                    rows == null || needsAllRows
                            ? rows
                            : rows.filterRows(mask -> keepLastRows(rows.getTile(), rowCount, mask)));
        }
        allRows = bindLanes(lanes, uniteLanes(lanes), structure.columns);
        chunkRows = bindLanes(lanes, allRows.union().filterRows(this::removeRingRuns), structure.columns);
        lastRows = history.getRetention().isRange()
                ? allRows
                : bindLanes(cutLanes, uniteLanes(cutLanes).filterRows(this::removeRingRuns), structure.columns);
        for (Expression column : structure.columns) {
            bounds.add(
                    column == null ? UnaryOperator.identity() : allRows.union().bindBounds(column));
            tileColumns.add(column == null ? () -> null : allRows.union().bindTileValues(column));
        }
        buffer = borrower.bindBuffer(RowBuffer.class, RowBuffer::new);
        ringBuffer = allRows.union().getTile().getScope().getBorrower().bindBuffer(RowBuffer.class, RowBuffer::new);
    }

    void appendTile() {
        RowSelection selection = allRows.union().readSelection();
        for (int column = 0; selection.getRowCount() > 0 && column < bounds.size(); column++) {
            history.admitValues(column, bounds.get(column).apply(history.getBounds(column)));
        }
        history.beginTile(selection);
        if (history.hasRings()) {
            packRingRows(selection);
        }
        if (!history.hasOnlyRings()) {
            appendRows(allRows.union().getTile().hasLongRuns() ? lastRows : history.hasRings() ? chunkRows : allRows);
        }
        if (selection.getRowCount() > 0) {
            history.loadSlots(selection);
        }
        borrower.returnBuffers();
    }

    void finishTile() {
        history.trimKeys();
    }

    /** Packing the whole tile saves gathering and scattering the rows of a large selection. */
    private void packRingRows(RowSelection selection) {
        ValueArray[] columns = new ValueArray[tileColumns.size()];
        boolean packsTile =
                2 * selection.getRowCount() > allRows.union().getTile().getRowCount();
        for (int column = 0; packsTile && column < columns.length; column++) {
            ValueArray values = tileColumns.get(column).get();
            packsTile = values != null;
            if (values != null) {
                columns[column] = values;
            }
        }
        if (packsTile) {
            ringBuffer.get().reset(columns, 0, allRows.union().getTile().getRowCount());
        } else {
            ringBuffer.get().reset(allRows.readColumns(), 0, selection.getRowCount());
        }
        history.packRingRows(ringBuffer.get(), packsTile ? null : selection.getTileRows());
    }

    private void appendRows(Lanes rows) {
        RowSelection selection = rows.union().readSelection();
        buffer.get().reset(rows.readColumns(), rows.lanes().size(), selection.getRowCount());
        for (int lane = 0; lane < rows.lanes().size(); lane++) {
            FrameRows laneRows = rows.lanes().get(lane);
            if (laneRows != null) {
                buffer.get().loadLane(lane, laneRows.readMask(), selection.getMask());
            }
        }
        history.appendTile(selection, buffer.get());
    }

    private void removeRingRuns(RowMask mask) {
        RowSelection selection = allRows.union().readSelection();
        int[] tileStarts = allRows.union().getTile().getStarts();
        int[] tileRuns = selection.getTileRuns();
        long[] words = mask.getWords();
        for (int run = 0; history.hasRings() && run < selection.getRunCount(); run++) {
            if (history.hasRings(tileRuns[run])) {
                for (int row = tileStarts[tileRuns[run]], end = tileStarts[tileRuns[run] + 1]; row < end; ) {
                    int count = Math.min(end - row, Long.SIZE - row % Long.SIZE);
                    words[row / Long.SIZE] &= ~(-1L >>> -count << row);
                    row += count;
                }
            }
        }
    }

    private FrameRows uniteLanes(List<@Nullable FrameRows> lanes) {
        return FrameRows.uniteRows(lanes.stream().filter(Objects::nonNull).toList(), borrower);
    }

    private Lanes bindLanes(List<@Nullable FrameRows> lanes, FrameRows union, List<@Nullable Expression> expressions) {
        List<Supplier<ValueArray>> columns = new ArrayList<>();
        for (Expression column : expressions) {
            columns.add(column == null ? bindNulls(union) : union.bindValues(column));
        }
        return new Lanes(lanes, union, columns);
    }

    private Supplier<ValueArray> bindNulls(FrameRows rows) {
        Supplier<ValueArray> nulls = borrower.bindBuffer(ValueArray.class, ValueArray::new);
        return () -> {
            nulls.get().fillNulls(rows.readSelection().getRowCount());
            return nulls.get();
        };
    }

    /** Removes the rows of each run that precede the word of {@code mask} in which its last {@code rowCount} rows begin. */
    private static void keepLastRows(Tile tile, int rowCount, RowMask mask) {
        long[] words = mask.getWords();
        int[] starts = tile.getStarts();
        for (int run = 0; run < tile.getRunCount(); run++) {
            int remaining = rowCount;
            for (int end = starts[run + 1]; end > starts[run]; ) {
                int count = Math.min(end - starts[run], (end - 1) % Long.SIZE + 1);
                end -= count;
                long bits = words[end / Long.SIZE] & (-1L >>> -count << end);
                words[end / Long.SIZE] ^= remaining > 0 ? 0 : bits;
                remaining -= Long.bitCount(bits);
            }
        }
    }
}
