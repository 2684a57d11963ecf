package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the blocks of a step agree on one dictionary for a column. Those of the same task usually do already.
 *
 * <p>A shard gets only its part of the values of a routing key. If those are many, it gives them codes of its own, so that every array
 * that an operator indexes by code is dense, and outlasts the task's dictionary.
 */
final class StringReceiver {
    /** While the task shares no dictionary, most strings of other columns are new, and a small dictionary stays in the cache. */
    private static final int MAX_OWN_BYTES = 1 << 19;

    private static final int MARK_SHIFT = Integer.SIZE;

    private final int columnIndex;
    private final ColumnStrings column;
    private final boolean routingKey;
    private final CodeMap sharedCodes = new CodeMap();
    private final Vector blockRows = new Vector(SqlType.VARCHAR);
    private SharedDictionary own = new SharedDictionary();
    private @Nullable SharedDictionary chosen;
    /** The code and the mark of each translated row of a step. */
    private long[] translatedWords = {};

    /** {@code routingKey} is true if all rows with one value of the column go to one of several shards. */
    StringReceiver(int columnIndex, ColumnStrings column, boolean routingKey) {
        this.columnIndex = columnIndex;
        this.column = column;
        this.routingKey = routingKey;
    }

    long getRetainedBytes() {
        return own.getSnapshot().getRetainedBytes()
                + sharedCodes.getRetainedBytes()
                + (long) translatedWords.length * Long.BYTES;
    }

    /** Counts {@code rowCount} rows whose strings have yet to be looked up, and returns the same dictionary until the step ends. */
    SharedDictionary chooseDictionary(int rowCount) {
        boolean dividesStrings = routingKey && own.getSnapshot().size() > 0;
        SharedDictionary shared = dividesStrings ? null : column.acquireDictionary(rowCount);
        if (chosen == null) {
            StringDictionary strings = own.getSnapshot();
            if (routingKey ? column.isFull(strings) : strings.exceeds(MAX_OWN_BYTES)) {
                own = new SharedDictionary();
            }
            chosen = shared == null || (routingKey && column.isLarge(shared.getSnapshot())) ? own : shared;
        }
        return chosen;
    }

    /**
     * Adds the column to {@code columns}, with one element for each of {@code blocks}, and returns the strings of their codes. The
     * elements are valid until the next call.
     */
    BlockStrings uniteStrings(List<RowBlock> blocks, List<ColumnPart> columns) {
        int unsharedRowCount = 0;
        for (RowBlock block : blocks) {
            unsharedRowCount += block.getStrings(columnIndex).owner() == null ? block.getRowCount() : 0;
        }
        SharedDictionary target = chooseDictionary(unsharedRowCount);
        chosen = null;
        int translatedCount = 0;
        for (RowBlock block : blocks) {
            translatedCount += target.equals(block.getStrings(columnIndex).owner()) ? 0 : block.getRowCount();
        }
        translatedWords = LongArrays.grow(translatedWords, translatedCount, 0);
        long[][] words = {translatedWords};
        int firstIndex = 0;
        for (RowBlock block : blocks) {
            if (target.equals(block.getStrings(columnIndex).owner())) {
                columns.add(ColumnPart.ofBlock(block, columnIndex));
            } else {
                translateCodes(block, target);
                columns.add(
                        new ColumnPart(packRows(block, target, firstIndex), words, firstIndex - block.getFirstRow()));
                firstIndex += block.getRowCount();
            }
        }
        return BlockStrings.of(target);
    }

    /** Fills {@code blockRows} with codes of {@code target}. */
    private void translateCodes(RowBlock block, SharedDictionary target) {
        BlockStrings strings = block.getStrings(columnIndex);
        StringDictionary entries = strings.entries();
        int rowCount = block.getRowCount();
        blockRows.reset(rowCount);
        block.unpackColumn(columnIndex, blockRows, 0);
        long[] codes = blockRows.getWords();
        if (blockRows.hasMarks()) {
            StringSender.clearMarkedCodes(codes, blockRows.useMarks(), rowCount, codes);
        }
        if (strings.owner() != null) {
            sharedCodes.useDictionaries(strings.owner(), target);
            sharedCodes.mapCodes(entries, codes, rowCount, codes);
        } else if (entries.size() < rowCount) {
            long[] codeMap = new long[entries.size() + 1];
            Arrays.setAll(codeMap, index -> index - 1L);
            target.internCodes(entries, codeMap, codeMap.length);
            for (int row = 0; row < rowCount; row++) {
                codes[row] = codeMap[(int) codes[row] + 1];
            }
        } else {
            target.internCodes(entries, codes, rowCount);
        }
    }

    /** Copies {@code blockRows} to {@code translatedWords}, from {@code firstIndex} on. */
    private PackedColumn packRows(RowBlock block, SharedDictionary target, int firstIndex) {
        int rowCount = block.getRowCount();
        System.arraycopy(blockRows.getWords(), 0, translatedWords, firstIndex, rowCount);
        long markBits = 0;
        for (int row = 0; blockRows.hasMarks() && row < rowCount; row++) {
            markBits |= blockRows.getMark(row);
            translatedWords[firstIndex + row] |= (long) blockRows.getMark(row) << MARK_SHIFT;
        }
        return new PackedColumn(
                new BitField(0, BitField.countBits(target.getSnapshot().size()), 0, 0),
                BitField.ZERO,
                new BitField(0, BitField.countBits(markBits), 0, MARK_SHIFT));
    }
}
