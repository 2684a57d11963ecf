package io.bullpen.exchange;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a shard has received through one channel for one step, with one dictionary per column. They are numbered by
 * {@link Lane}, and then by arrival. They stay in their blocks, from which each column or word is read for all rows at once.
 */
final class ReceivedRows {
    private final int[] laneStarts = new int[Lane.COUNT + 1];
    private final List<Range> ranges = new ArrayList<>();

    /** By column index, and then by block. */
    private final List<List<ColumnPart>> partsByColumn = new ArrayList<>();

    private final @Nullable BlockStrings[] strings;

    /** The {@code rowCount} rows of a block from {@code blockRow} on, which have the numbers from {@code firstRow} on. */
    private record Range(int blockIndex, int blockRow, int firstRow, int rowCount) {}

    /** {@code stringReceivers} has an entry for the index of each string column. */
    ReceivedRows(List<RowBlock> blocks, ChannelColumns columns, Int2ObjectMap<StringReceiver> stringReceivers) {
        int rowCount = 0;
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            for (int index = 0; index < blocks.size(); index++) {
                int[] starts = blocks.get(index).laneStarts();
                if (starts[lane + 1] > starts[lane]) {
                    ranges.add(new Range(index, starts[lane], rowCount, starts[lane + 1] - starts[lane]));
                    rowCount += starts[lane + 1] - starts[lane];
                }
            }
            laneStarts[lane + 1] = rowCount;
        }
        strings = new BlockStrings[columns.getIndexLimit()];
        partsByColumn.addAll(Collections.nCopies(strings.length, List.of()));
        for (int index : columns.getIndexes()) {
            List<ColumnPart> parts = new ArrayList<>(blocks.size());
            if (columns.hasStrings(index)) {
                strings[index] = stringReceivers.get(index).uniteStrings(blocks, parts);
            } else {
                blocks.forEach(block -> parts.add(ColumnPart.ofBlock(block, index)));
            }
            partsByColumn.set(index, parts);
        }
    }

    int getRowCount() {
        return laneStarts[Lane.COUNT];
    }

    int getStart(Lane lane) {
        return laneStarts[lane.ordinal()];
    }

    int getEnd(Lane lane) {
        return laneStarts[lane.ordinal() + 1];
    }

    /** Returns the strings of each column, by its index. */
    @Nullable
    BlockStrings[] getStrings() {
        return strings;
    }

    /** Replaces the words and marks of {@code target} by the rows {@code [start, end)} of a column. */
    void readColumn(int columnIndex, int start, int end, Vector target) {
        target.reset(end - start);
        for (int index = findRange(start); index < ranges.size() && ranges.get(index).firstRow < end; index++) {
            Range range = ranges.get(index);
            ColumnPart part = partsByColumn.get(columnIndex).get(range.blockIndex);
            int first = Math.max(start, range.firstRow);
            part.fields()
                    .unpackRows(
                            part.words(),
                            range.blockRow + part.rowOffset() + first - range.firstRow,
                            target,
                            first - start,
                            Math.min(end, range.firstRow + range.rowCount) - first);
        }
    }

    /** Returns a layout of {@code columns} that holds the rows of all blocks. */
    RowLayout uniteLayouts(ChannelColumns columns) {
        RowLayout united = new RowLayout(columns.getIndexLimit());
        for (int index : columns.getIndexes()) {
            ColumnBounds bounds = new ColumnBounds();
            partsByColumn.get(index).forEach(part -> bounds.includeColumn(part.fields()));
            united.addColumn(index, bounds);
        }
        return united;
    }

    /** Writes one word of all rows to {@code target}, in the {@code layout} that {@link #uniteLayouts} returned for {@code columns}. */
    void readWord(RowLayout layout, ChannelColumns columns, int wordIndex, long[] target) {
        IntArrayList fieldNumbers = new IntArrayList();
        for (int index : columns.getIndexes()) {
            for (int fieldIndex = 0; fieldIndex < PackedColumn.FIELD_COUNT; fieldIndex++) {
                BitField field = layout.getColumn(index).getField(fieldIndex);
                if (field.bitCount() > 0 && field.wordIndex() == wordIndex) {
                    fieldNumbers.add(index * PackedColumn.FIELD_COUNT + fieldIndex);
                }
            }
        }
        for (Range range : ranges) {
            for (int i = 0; i < fieldNumbers.size(); i++) {
                int index = fieldNumbers.getInt(i) / PackedColumn.FIELD_COUNT;
                int fieldIndex = fieldNumbers.getInt(i) % PackedColumn.FIELD_COUNT;
                ColumnPart part = partsByColumn.get(index).get(range.blockIndex);
                BitField source = part.fields().getField(fieldIndex);
                source.copyValues(
                        source.findArray(part.words()),
                        range.blockRow + part.rowOffset(),
                        layout.getColumn(index).getField(fieldIndex),
                        target,
                        range.firstRow,
                        range.rowCount);
            }
        }
    }

    /** Returns the index of the range that has {@code row}. */
    private int findRange(int row) {
        int found = Collections.binarySearch(ranges, new Range(0, 0, row, 0), Comparator.comparingInt(Range::firstRow));
        return found >= 0 ? found : Math.max(0, -found - 2);
    }
}
