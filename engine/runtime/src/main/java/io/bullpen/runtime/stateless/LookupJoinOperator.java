package io.bullpen.runtime.stateless;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowIndex;
import io.bullpen.runtime.expression.RowSelector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Appends the columns of the reference row with each row's key. A single VARCHAR key is looked up once per value. */
public final class LookupJoinOperator implements Operator {
    private static final int MAX_SAMPLE_LENGTH = 64;

    private final PhysicalOperator.LookupJoin join;
    private final BoundColumns keyColumns;
    private final LookupTable table;

    private final FilterOperator filter;
    /** The table row of each input row, and after selection that of each output row. */
    private final Supplier<int[]> matchBuffer;

    private final Supplier<int[]> selectionBuffer;
    private final BufferPool.Borrower borrower;
    private final IntArrayList unmatchedRows = new IntArrayList();

    private final SequencedSet<String> droppedKeys = new LinkedHashSet<>();
    private long droppedCount;
    private boolean sampleRequested = true;

    public LookupJoinOperator(
            PhysicalOperator.LookupJoin join, LookupTable table, ExpressionScope input, BatchConsumer downstream) {
        this.join = join;
        this.table = table;
        borrower = input.getPool().createBorrower();
        matchBuffer = borrower.bindIndexArray();
        selectionBuffer = borrower.bindIndexArray();
        keyColumns = new BoundColumns(join.keys(), input);
        filter = new FilterOperator(input, join.outer() ? this::selectAllRows : this::selectMatchedRows, downstream);
    }

    /** Returns what an inner join has dropped so far. Each call lets the next batch that drops rows sample their keys. */
    public DroppedRows sampleDroppedRows() {
        sampleRequested = true;
        return new DroppedRows(join.table().name(), droppedCount, List.copyOf(droppedKeys));
    }

    /** Returns the input index of each row of the current output batch. */
    public int[] getSelectedRows() {
        return filter.getSelectedRows();
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        int columnIndex = join.columnNames().indexOf(column.name());
        if (columnIndex < 0) {
            return filter.bindOutput(column);
        }
        Supplier<Vector> target = borrower.bindVector(column.type());
        return () -> {
            Vector joined = target.get();
            Vector source = table.getColumn(columnIndex);
            Prefetcher.prefetchTable(source.getWords(), source.getWords().length, filter.getSelectedCount());
            joined.gather(source, matchBuffer.get(), filter.getSelectedCount());
            for (int i = 0; i < unmatchedRows.size(); i++) {
                joined.setMark(unmatchedRows.getInt(i), Vector.NULL);
            }
            return joined;
        };
    }

    @Override
    public long getIdleEndNanos() {
        return Long.MAX_VALUE;
    }

    @Override
    public void acceptBatch(int rowCount) {
        table.findRows(keyColumns.readVectors(), rowCount, matchBuffer.get());
        filter.acceptBatch(rowCount);
        borrower.returnBuffers();
    }

    private RowSelector.Selection selectMatchedRows(int rowCount) {
        int[] matches = matchBuffer.get();
        int[] matchedRows = selectionBuffer.get();
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            signBits |= matches[row];
        }
        if (signBits >= 0) {
            return new RowSelector.Selection(matchedRows, rowCount);
        }
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            int match = matches[row];
            matchedRows[count] = row;
            matches[count] = match;
            count += ~match >>> 31;
        }
        droppedCount += rowCount - count;
        if (sampleRequested && count < rowCount) {
            sampleFirstDroppedKey(count);
        }
        return new RowSelector.Selection(matchedRows, count);
    }

    private void sampleFirstDroppedKey(int matchedCount) {
        int row = IntStream.range(0, matchedCount)
                .filter(index -> selectionBuffer.get()[index] != index)
                .findFirst()
                .orElse(matchedCount);
        String key = Arrays.stream(keyColumns.readVectors())
                .map(column -> Objects.toString(column.getObject(row), "NULL"))
                .collect(Collectors.joining("|"));
        droppedKeys.addFirst(
                key.length() > MAX_SAMPLE_LENGTH
                        ? key.substring(0, key.offsetByCodePoints(MAX_SAMPLE_LENGTH, -1)) + "..."
                        : key);
        if (droppedKeys.size() > DroppedRows.MAX_SAMPLE_COUNT) {
            droppedKeys.removeLast();
        }
        sampleRequested = false;
    }

    private RowSelector.Selection selectAllRows(int rowCount) {
        int[] matches = matchBuffer.get();
        unmatchedRows.clear();
        for (int row = 0; row < rowCount; row++) {
            if (matches[row] == RowIndex.NO_MATCH) {
                matches[row] = 0;
                unmatchedRows.add(row);
            }
        }
        return new RowSelector.Selection(RowSelector.Selection.listAllRows(), rowCount);
    }
}
