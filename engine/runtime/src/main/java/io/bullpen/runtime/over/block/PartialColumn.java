package io.bullpen.runtime.over.block;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.RowMask;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column of an operator whose results are computed for only some of its rows. Its other rows are those of a fallback, or NULL. */
public final class PartialColumn implements ColumnReader {
    private final FrameRows allRows;
    private final FrameRows computedRows;
    private final ColumnReader results;
    private final @Nullable ColumnReader fallback;
    private final Supplier<Vector> column;
    private final Supplier<EstimateBuffer> estimateBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<int[]> resultRowBuffer;
    private final Supplier<int[]> targetRowBuffer;
    private final Supplier<Vector> resultBuffer;

    /** {@code results} has the rows of {@code computedRows}, which are among {@code allRows}, and {@code fallback} has all. */
    public PartialColumn(
            SqlType type,
            FrameRows allRows,
            FrameRows computedRows,
            ColumnReader results,
            @Nullable ColumnReader fallback) {
        this.allRows = allRows;
        this.computedRows = computedRows;
        this.results = results;
        this.fallback = fallback;
        Supplier<Vector> columnBuffer = allRows.getBorrower().bindVector(type);
        column = allRows.getTile().getScope().cachePerBatch(() -> {
            readAllRows(columnBuffer.get());
            return columnBuffer.get();
        });
        estimateBuffer = allRows.getBorrower().bindBuffer(EstimateBuffer.class, EstimateBuffer::new);
        scratchBorrower = allRows.createScratchBorrower();
        resultRowBuffer = scratchBorrower.bindIndexArray();
        targetRowBuffer = scratchBorrower.bindIndexArray();
        resultBuffer = scratchBorrower.bindVector(type);
    }

    @Override
    public Vector read() {
        ColumnReader only = findOnlySource();
        return only != null ? only.read() : column.get();
    }

    @Override
    public void gatherRows(int[] rows, int count, Vector target) {
        ColumnReader only = findOnlySource();
        if (only != null) {
            only.gatherRows(rows, count, target);
            return;
        }
        RowSelection computed = computedRows.readSelection();
        int[] tileRows = allRows.readSelection().getTileRows();
        int[] resultRows = resultRowBuffer.get();
        int[] targetRows = targetRowBuffer.get();
        int resultCount = 0;
        for (int i = 0; i < count; i++) {
            resultRows[resultCount] = computed.countRowsBefore(tileRows[rows[i]]);
            targetRows[resultCount] = i;
            resultCount += computed.getMask().containsRow(tileRows[rows[i]]) ? 1 : 0;
        }
        if (resultCount > 0 && resultCount == count) {
            results.gatherRows(resultRows, count, target);
        } else {
            gatherFallback(rows, count, target);
            overwriteRows(resultRows, targetRows, resultCount, target);
        }
        scratchBorrower.returnBuffers();
    }

    @Override
    public boolean canSkipRows() {
        return true;
    }

    @Override
    public @Nullable Estimates readEstimates() {
        ColumnReader only = findOnlySource();
        if (only != null) {
            return only.readEstimates();
        }
        Estimates others = fallback == null ? null : fallback.readEstimates();
        Estimates own = others == null ? null : results.readEstimates();
        if (others == null || own == null) {
            return null;
        }
        RowSelection all = allRows.readSelection();
        RowSelection computed = computedRows.readSelection();
        double[] values = estimateBuffer.get().reserveValues(all.getRowCount());
        System.arraycopy(others.values(), 0, values, 0, all.getRowCount());
        int[] tileRows = computed.getTileRows();
        for (int row = 0; row < computed.getRowCount(); row++) {
            values[all.countRowsBefore(tileRows[row])] = own.values()[row];
        }
        return new Estimates(
                values,
                Math.max(own.relativeError(), others.relativeError()),
                Math.max(own.absoluteError(), others.absoluteError()));
    }

    private void readAllRows(Vector target) {
        RowSelection all = allRows.readSelection();
        RowSelection computed = computedRows.readSelection();
        gatherFallback(RowMask.listAllRows(), all.getRowCount(), target);
        int[] tileRows = computed.getTileRows();
        int[] targetRows = targetRowBuffer.get();
        for (int row = 0; row < computed.getRowCount(); row++) {
            targetRows[row] = all.countRowsBefore(tileRows[row]);
        }
        overwriteRows(RowMask.listAllRows(), targetRows, computed.getRowCount(), target);
        scratchBorrower.returnBuffers();
    }

    /** Returns the column that has all rows of the tile, if there is one. */
    private @Nullable ColumnReader findOnlySource() {
        int computedCount = computedRows.readSelection().getRowCount();
        if (computedCount == 0) {
            return fallback;
        }
        return computedCount == allRows.readSelection().getRowCount() ? results : null;
    }

    private void gatherFallback(int[] rows, int count, Vector target) {
        if (fallback != null) {
            fallback.gatherRows(rows, count, target);
        } else {
            target.fillRows(count, 0);
            Arrays.fill(target.useMarks(), 0, count, Vector.NULL);
        }
    }

    private void overwriteRows(int[] resultRows, int[] targetRows, int count, Vector target) {
        if (count == 0) {
            return;
        }
        Vector gathered = resultBuffer.get();
        results.gatherRows(resultRows, count, gathered);
        // All results of a group that are strings have one dictionary.
        if (ValueEncoder.isString(target.getType())) {
            target.setDictionary(gathered.getDictionary());
        }
        for (int i = 0; i < count; i++) {
            target.setWide(targetRows[i], gathered.getHighWord(i), gathered.getWords()[i]);
            target.setMark(targetRows[i], gathered.getMark(i));
        }
    }
}
