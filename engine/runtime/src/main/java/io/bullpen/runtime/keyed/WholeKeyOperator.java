package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a {@link PhysicalOperator.WholeKey} on a {@link RowTable}. Each row has an <em>expiry time</em>, from which it affects no
 * result. So the start of a step alone says which rows are obsolete, and a delta records no removals.
 *
 * <pre>
 * snapshot or delta: | for each block: byte count: varint | block, as by RowTable |
 * </pre>
 */
public abstract class WholeKeyOperator implements StatefulOperator {
    /** The index of the column that precedes those of the subclass. */
    static final int EXPIRY = 0;

    private static final int MIN_COMPACTION_WEIGHT = 1 << 10;

    final RowTable table;
    final WindowOutput output;
    private final BoundColumns keyColumns;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> keyIdBuffer;
    private long compactionWeight = MIN_COMPACTION_WEIGHT;

    /** Every window that ends at or before this time has been emitted. */
    long emittedNanos = Long.MIN_VALUE;

    WholeKeyOperator(
            List<Expression> keys, List<ColumnReference> columns, InputBinder input, BatchConsumer downstream) {
        table = new RowTable(
                keys,
                Stream.concat(Stream.of(createWordColumn("$expiry")), columns.stream())
                        .toList());
        output = new WindowOutput(downstream);
        keyColumns = new BoundColumns(keys, input);
        borrower = input.getPool().createBorrower();
        keyIdBuffer = borrower.bindIndexArray();
    }

    public static StatefulOperator create(PhysicalOperator.WholeKey plan, InputBinder input, BatchConsumer downstream) {
        return switch (plan) {
            case TopRows top -> new TopRowsOperator(top, input, downstream);
            case SessionStarts starts -> new SessionStartsOperator(starts, input, downstream);
            case SessionGroups sessions -> new SessionGroupsOperator(sessions, input, downstream);
            case FilledWindows filled -> new FilledWindowsOperator(filled, input, downstream);
        };
    }

    static ColumnReference createWordColumn(String name) {
        return new ColumnReference(name, SqlType.BIGINT);
    }

    /** Processes the current batch, whose rows have the given IDs in the table's keys. */
    abstract void addRows(int[] keyIds, int rowCount);

    /** Adds the results of the windows that end after {@link #emittedNanos}, up to {@code limitNanos}, to the output. */
    abstract void emitWindows(long limitNanos);

    /** Returns the end of the next window in which a live row has a result without further input, or {@code Long.MAX_VALUE}. */
    abstract long findNextEndNanos(int row);

    /** Returns true if each key has exactly one row, whose index is the key's ID. That of a new key has expired. */
    boolean hasOneRowPerKey() {
        return true;
    }

    /** Returns the rows that can still affect a result, in the order of their key IDs. */
    int[] listLiveRows() {
        return IntStream.range(0, table.size()).filter(this::isLive).toArray();
    }

    void retainRows(int[] rows) {
        table.retainRows(rows);
        compactionWeight = MIN_COMPACTION_WEIGHT + 2 * table.computeWeight();
    }

    void writeBlock(ByteWriter target, int[] rows) {
        table.writeBlock(target, rows);
    }

    void restoreBlock(ByteReader source, KeyFilter filter) {
        table.restoreBlock(source, filter, hasOneRowPerKey());
    }

    /** Gives each result the key of its row, as {@code columns}. */
    final void defineKeyColumns(List<ColumnReference> columns) {
        for (ColumnReference column : columns) {
            int keyIndex = columns.indexOf(column);
            output.defineStored(column, () -> table.getKeys().getColumn(keyIndex));
        }
    }

    final boolean isLive(int row) {
        return table.getWord(EXPIRY, row) > emittedNanos;
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return output.bindColumn(column);
    }

    @Override
    public final void beginStep(Step step) {
        emittedNanos = step.start().timeNanos();
    }

    @Override
    public final void acceptBatch(int rowCount) {
        int[] keyIds = keyIdBuffer.get();
        table.getKeys().internKeys(keyColumns.readVectors(), rowCount, keyIds);
        while (hasOneRowPerKey() && table.size() < table.getKeys().size()) {
            table.setWord(EXPIRY, table.addRow(table.size()), Long.MIN_VALUE);
        }
        addRows(keyIds, rowCount);
        borrower.returnBuffers();
        if (table.computeWeight() >= compactionWeight) {
            retainRows(listLiveRows());
        }
    }

    @Override
    public final void finishStep(Step step) {
        emitWindows(step.end().timeNanos());
        output.emitBatch();
        emittedNanos = step.end().timeNanos();
    }

    @Override
    public final void writeSnapshot(ByteWriter target) {
        writeRows(target, listLiveRows());
        table.takeChangedRows();
    }

    @Override
    public final void writeDelta(ByteWriter target) {
        writeRows(
                target,
                Arrays.stream(listLiveRows())
                        .filter(table.takeChangedRows()::get)
                        .toArray());
    }

    @Override
    public final void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        for (ByteSlice part : snapshotAndDeltas.reversed()) {
            ByteReader source = new ByteReader(part);
            while (source.getRemaining() > 0) {
                restoreBlock(new ByteReader(source.readSlice()), filter);
            }
        }
    }

    @Override
    public final KeyList listKeys() {
        int[] rows = listLiveRows();
        int[] keyStarts = IntStream.rangeClosed(0, rows.length)
                .filter(i -> i == 0 || i == rows.length || table.getKeyId(rows[i]) != table.getKeyId(rows[i - 1]))
                .toArray();
        return new KeyList() {
            @Override
            public int size() {
                return keyStarts.length - 1;
            }

            @Override
            public Vector[] gatherKeys(int[] indexes) {
                int[] keyIds = Arrays.stream(indexes)
                        .map(index -> table.getKeyId(rows[keyStarts[index]]))
                        .toArray();
                return table.getKeys().gatherKeys(keyIds, keyIds.length);
            }

            @Override
            public void writeSnapshot(ByteWriter target, int[] indexes) {
                writeRows(target, streamRows(indexes).toArray());
            }

            @Override
            public long getPendingNanos(int[] indexes) {
                return streamRows(indexes)
                                .mapToLong(WholeKeyOperator.this::findNextEndNanos)
                                .reduce(Long.MAX_VALUE, Math::min)
                        - 1;
            }

            private IntStream streamRows(int[] indexes) {
                return Arrays.stream(indexes)
                        .flatMap(index -> Arrays.stream(rows, keyStarts[index], keyStarts[index + 1]));
            }
        };
    }

    @Override
    public long getRetainedBytes() {
        return table.getRetainedBytes() + output.getRetainedBytes();
    }

    private void writeRows(ByteWriter target, int[] rows) {
        ByteWriter block = new ByteWriter();
        for (int start = 0; start < rows.length; start += Vector.BATCH_CAPACITY) {
            block.setLength(0);
            writeBlock(block, Arrays.copyOfRange(rows, start, Math.min(start + Vector.BATCH_CAPACITY, rows.length)));
            target.writeSlice(block.toSlice());
        }
    }
}
