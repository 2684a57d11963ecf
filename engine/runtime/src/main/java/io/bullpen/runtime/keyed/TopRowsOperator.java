package io.bullpen.runtime.keyed;

import static io.bullpen.runtime.keyed.RankedRows.NONE;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.window.RankFilter;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs {@link TopRows}. It appends candidates to the record of their key. When that is full, it sorts them and keeps the best of each
 * pane. The last of a full set becomes the key's <em>threshold</em>, so most later rows cost one comparison and are never copied.
 *
 * <p>A row is <em>pending</em> until its pane ends, and then joins the <em>ranked</em> rows. A window's results are the first of
 * those. Later panes dominate the worse rows of earlier ones, so n panes in random order leave about {@code limit * ln(n)} rows.
 *
 * <pre>
 * record: | row bytes: int32 | bytes of the ranked rows: int32 | threshold's offset in the record, or 0: int32 |
 *         | ranked rows | pending rows, as by RankedRows |
 * </pre>
 */
final class TopRowsOperator extends RecordOperator {
    private static final int RANKED_BYTES = 4;
    private static final int THRESHOLD = 8;
    private static final int ROWS = 12;
    private static final int MAX_KEPT_BUFFER_BYTES = 1 << 20;

    private final boolean sliding;
    private final int limit;

    /** The order of the plan, followed by the time and the sequence. */
    private final List<SortKey> totalOrder;

    /** Is false if rows with different values of the first sort key can be peers. */
    private final boolean scored;

    private final ColumnReader timeColumn;
    private final BoundColumns sortColumns;
    private final BoundColumns storedColumns;
    private final RankedRows rows;
    private final IntArrayList ranked = new IntArrayList();
    private final IntArrayList pending = new IntArrayList();
    private final ByteWriter newRow = new ByteWriter();
    private ByteWriter record = new ByteWriter();
    private long[] addresses = {};

    TopRowsOperator(TopRows plan, InputBinder input, BatchConsumer downstream) {
        super(plan.window(), plan.keys(), plan.columns(), input, downstream);
        boolean latestFirst = plan.function().ranksLatestFirst(plan.order());
        totalOrder = new ArrayList<>(plan.order());
        totalOrder.add(new SortKey(PhysicalOperator.TIME, latestFirst, true));
        totalOrder.add(new SortKey(PhysicalOperator.SEQUENCE, latestFirst, true));
        scored = plan.function() == RankFunction.ROW_NUMBER || !plan.order().isEmpty();
        sliding = plan.window().kind() == Window.Kind.HOP;
        limit = plan.limit();
        rows = new RankedRows(plan.function(), limit);
        timeColumn = input.bind(PhysicalOperator.TIME);
        sortColumns =
                new BoundColumns(totalOrder.stream().map(SortKey::expression).toList(), input);
        storedColumns = new BoundColumns(plan.columns(), input);
        output.defineBounds(plan.windowStart(), plan.windowEnd());
        output.defineWords(plan.rowNumber(), index -> output.getTag(index) >> Integer.SIZE);
        output.defineWords(plan.function().deriveColumn(plan.rowNumber()), index -> (int) output.getTag(index));
        output.defineRowColumns(columns, format);
    }

    @Override
    boolean hasOneRowPerKey() {
        return false;
    }

    /** A record that has moved during the batch still has a valid threshold at its first address. */
    @Override
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        Vector[] sortValues = sortColumns.readVectors();
        addresses = LongArrays.grow(addresses, rowCount, 0);
        getRecords().readRecords(keyIds, rowCount, addresses);
        Memory.prefetch(addresses, rowCount, THRESHOLD);
        Vector[] values = null;
        for (int row = 0; row < rowCount; ) {
            long pane = panes.getIndex(times[row]);
            long paneStartNanos = panes.getStartNanos(pane);
            long paneNanos = panes.getStartNanos(pane + 1) - paneStartNanos;
            long firstPane = sliding ? pane : windows.findStartIndex(pane + 1);
            for (; row < rowCount && Long.compareUnsigned(times[row] - paneStartNanos, paneNanos) < 0; row++) {
                long score = computeScore(sortValues, row);
                long threshold = findThreshold(addresses[row], firstPane, pane);
                if (threshold != Memory.ZEROS && score < Memory.getLong(threshold + RankedRows.SCORE)) {
                    continue;
                }
                beginRow(pane, sortValues, row);
                threshold = findThreshold(getRecords().readRecord(keyIds[row]), firstPane, pane);
                if (threshold == Memory.ZEROS || !rows.ranksAfter(newRow.getArray(), threshold)) {
                    values = values == null ? storedColumns.readVectors() : values;
                    appendRow(keyIds[row], values, row);
                }
            }
        }
    }

    @Override
    void emitKey(int keyId, long address, long emittedIndex, long limitIndex) {
        int rankedBytes = Memory.getInt(address + RANKED_BYTES);
        rows.clear();
        rows.loadRows(address + ROWS, rankedBytes, ranked);
        rows.loadRows(address + ROWS + rankedBytes, Memory.getInt(address) - rankedBytes, pending);
        boolean changed = !pending.isEmpty();
        int threshold = rows.sortPendingRows(pending);
        int next = 0;
        for (long endIndex = emittedIndex; next < pending.size() || !ranked.isEmpty(); ) {
            endIndex = ranked.isEmpty() ? Math.max(endIndex, rows.getPane(pending.getInt(next))) : endIndex;
            if (endIndex++ >= limitIndex) {
                break;
            }
            long startIndex = windows.findStartIndex(endIndex);
            for (int end; next < pending.size() && rows.getPane(pending.getInt(next)) < endIndex; next = end) {
                end = rows.findPaneEnd(pending, next);
                // Imported rows may have expired.
                if (rows.getPane(pending.getInt(next)) >= startIndex) {
                    rows.mergeRows(ranked, pending, next, end, sliding);
                    threshold = !sliding && rows.hasReachedLimit() ? ranked.topInt() : threshold;
                }
            }
            emitWindow(keyId, panes.getStartNanos(startIndex), panes.getStartNanos(endIndex));
            long nextStartIndex = windows.findStartIndex(endIndex + 1);
            changed |= ranked.removeIf((int row) -> rows.getPane(row) < nextStartIndex);
        }
        if (ranked.isEmpty() && next == pending.size()) {
            getRecords().removeRecord(keyId);
        } else if (changed) {
            replaceRecord(keyId, next, threshold);
        }
    }

    /** The ranked rows become pending, and the next window ranks them again. */
    @Override
    void convertRecord(long address, int byteCount, RowFormat sourceFormat, int keyId) {
        var source = new RankedRows(RankFunction.ROW_NUMBER, limit);
        var sourceRows = new IntArrayList();
        source.loadRows(address + ROWS, Memory.getInt(address), sourceRows);
        Vector[] values = readColumns(
                sourceFormat,
                source.getBytes(),
                sourceRows.intStream().map(source::getColumnStart).toArray());
        for (int i = 0; i < sourceRows.size(); i++) {
            int row = sourceRows.getInt(i);
            newRow.setLength(0);
            newRow.writeBytes(source.getBytes(), row, source.getColumnStart(row) - row);
            appendRow(keyId, values, i);
        }
    }

    @Override
    void importBlock(LegacyBlock block) {
        long[] rowPanes = block.readWords("$pane");
        Vector[] sortValues = block.readColumns(IntStream.range(0, totalOrder.size())
                .mapToObj(i -> new ColumnReference(
                        "$sort" + (i + 1), totalOrder.get(i).expression().type()))
                .toList());
        Vector[] values = block.readColumns(columns);
        for (int row = 0; row < block.keyIds().length; row++) {
            beginRow(rowPanes[row], sortValues, row);
            appendRow(block.keyIds()[row], values, row);
        }
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes()
                + rows.getRetainedBytes()
                + record.getArray().length
                + (long) addresses.length * Long.BYTES;
    }

    /** Returns the address of the threshold of a record if its pane is from {@code firstPane} to {@code lastPane}, or else ZEROS. */
    private static long findThreshold(long address, long firstPane, long lastPane) {
        int offset = Memory.getInt(address + THRESHOLD);
        long pane = Memory.getLong(address + offset + RankedRows.PANE);
        return offset > 0 && pane >= firstPane && pane <= lastPane ? address + offset : Memory.ZEROS;
    }

    private long computeScore(Vector[] sortValues, int row) {
        return scored ? RankFilter.computeScore(totalOrder.getFirst(), sortValues[0], row) : 0;
    }

    /** Makes {@code newRow} a row without its columns. */
    private void beginRow(long pane, Vector[] sortValues, int row) {
        newRow.setLength(0);
        RankedRows.beginRow(pane, computeScore(sortValues, row), newRow);
        int timeIndex = sortValues.length - 2;
        for (int i = 0; i < timeIndex; i++) {
            SortKeyEncoder.writeValue(totalOrder.get(i), sortValues[i], row, newRow);
        }
        RankedRows.finishOrder(newRow);
        for (int i = timeIndex; i < sortValues.length; i++) {
            SortKeyEncoder.writeWord(
                    sortValues[i].getWords()[row], totalOrder.get(i).descending(), newRow);
        }
    }

    /** Completes {@code newRow}, and appends it to a record. A full one is compacted, and gets room for as many pending rows again. */
    private void appendRow(int keyId, Vector[] values, int row) {
        format.writeRow(values, row, newRow);
        RankedRows.finishRow(newRow);
        long address = getRecords().writeRecord(keyId, ROWS + newRow.getLength());
        int capacity = getRecords().getRecordBytes(keyId);
        if (ROWS + Memory.getInt(address) + newRow.getLength() > capacity) {
            compactPendingRows(address);
            int pendingBytes = Memory.getInt(address) - Memory.getInt(address + RANKED_BYTES);
            int requiredBytes = ROWS + Memory.getInt(address) + pendingBytes + newRow.getLength();
            address = requiredBytes > capacity ? getRecords().resizeRecord(keyId, requiredBytes) : address;
        }
        int rowBytes = Memory.getInt(address);
        Memory.writeBytes(newRow.getArray(), 0, address + ROWS + rowBytes, newRow.getLength());
        Memory.putInt(address, rowBytes + newRow.getLength());
    }

    private void compactPendingRows(long address) {
        int rankedBytes = Memory.getInt(address + RANKED_BYTES);
        int pendingOffset = ROWS + rankedBytes;
        rows.clear();
        rows.loadRows(address + pendingOffset, Memory.getInt(address) - rankedBytes, pending);
        if (pending.size() < limit) {
            return;
        }
        int threshold = rows.sortPendingRows(pending);
        clearRecord();
        int thresholdIndex = rows.writeRows(pending, 0, pending.size(), threshold, record);
        Memory.writeBytes(record.getArray(), 0, address + pendingOffset, record.getLength());
        Memory.putInt(address, rankedBytes + record.getLength());
        if (thresholdIndex != NONE || Memory.getInt(address + THRESHOLD) >= pendingOffset) {
            Memory.putInt(address + THRESHOLD, thresholdIndex == NONE ? 0 : pendingOffset + thresholdIndex);
        }
    }

    /** Stores the ranked rows, and the pending ones from {@code firstPending}. */
    private void replaceRecord(int keyId, int firstPending, int threshold) {
        clearRecord();
        record.reserve(ROWS);
        record.setLength(ROWS);
        int rankedThreshold = rows.writeRows(ranked, 0, ranked.size(), threshold, record);
        ByteWriter.putInt(record.getArray(), RANKED_BYTES, record.getLength() - ROWS);
        int pendingThreshold = rows.writeRows(pending, firstPending, pending.size(), threshold, record);
        ByteWriter.putInt(record.getArray(), 0, record.getLength() - ROWS);
        ByteWriter.putInt(record.getArray(), THRESHOLD, Math.max(0, Math.max(rankedThreshold, pendingThreshold)));
        // A record that keeps its spare room need not move for the next pane's rows.
        int capacity = getRecords().getRecordBytes(keyId);
        if (capacity > 2 * record.getLength()) {
            RecordBytes.replaceRecord(getRecords(), keyId, record);
        } else {
            Memory.writeBytes(record.getArray(), 0, getRecords().writeRecord(keyId, 0), record.getLength());
        }
    }

    private void clearRecord() {
        record = record.getLength() > MAX_KEPT_BUFFER_BYTES ? new ByteWriter() : record;
        record.setLength(0);
    }

    private void emitWindow(int keyId, long startNanos, long endNanos) {
        for (int i = 0, rank = 0; i < ranked.size(); i++) {
            rank = rows.computeRank(ranked, i, rank);
            if (rank > limit) {
                return;
            }
            int row = ranked.getInt(i);
            output.addResult(keyId, startNanos, endNanos, ((i + 1L) << Integer.SIZE) | rank);
            output.setLastRow(rows.getBytes(), rows.getColumnStart(row), rows.getEnd(row) - rows.getColumnStart(row));
        }
    }
}
