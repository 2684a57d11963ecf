package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the blocks of a step agree on one dictionary for a column. Those of the same task usually do already. */
final class StringReceiver {
    /** While the task shares no dictionary, most strings are new, and a small dictionary stays in the cache. */
    private static final int MAX_OWN_BYTES = 1 << 19;

    private final int columnIndex;
    private final ColumnStrings column;
    private SharedDictionary own = new SharedDictionary();
    private @Nullable SharedDictionary chosen;

    StringReceiver(int columnIndex, ColumnStrings column) {
        this.columnIndex = columnIndex;
        this.column = column;
    }

    long getRetainedBytes() {
        return own.getSnapshot().getRetainedBytes();
    }

    /** Counts {@code rowCount} rows whose strings have yet to be looked up, and returns the same dictionary until the step ends. */
    SharedDictionary chooseDictionary(int rowCount) {
        SharedDictionary shared = column.acquireDictionary(rowCount);
        if (chosen == null) {
            own = own.getSnapshot().exceeds(MAX_OWN_BYTES) ? new SharedDictionary() : own;
            chosen = Objects.requireNonNullElse(shared, own);
        }
        return chosen;
    }

    /** Adds the column to {@code columns}, with one element for each of {@code blocks}, and returns the strings of their codes. */
    BlockStrings uniteStrings(List<RowBlock> blocks, List<ColumnPart> columns) {
        int unsharedRowCount = 0;
        for (RowBlock block : blocks) {
            unsharedRowCount += block.getStrings(columnIndex).owner() == null ? block.getRowCount() : 0;
        }
        SharedDictionary target = chooseDictionary(unsharedRowCount);
        chosen = null;
        for (RowBlock block : blocks) {
            columns.add(
                    target.equals(block.getStrings(columnIndex).owner())
                            ? ColumnPart.ofBlock(block, columnIndex)
                            : ColumnPart.ofVector(translateCodes(block, target), block));
        }
        return BlockStrings.of(target);
    }

    private Vector translateCodes(RowBlock block, SharedDictionary target) {
        StringDictionary entries = block.getStrings(columnIndex).entries();
        int rowCount = block.getRowCount();
        Vector rows = new Vector(SqlType.VARCHAR);
        rows.reset(rowCount);
        block.unpackColumn(columnIndex, rows, 0);
        long[] codes = rows.getWords();
        if (entries.size() < rowCount) {
            // A marked row has the code 0, also if there is no entry.
            long[] codeMap = new long[entries.size() + 1];
            Arrays.setAll(codeMap, code -> code);
            target.internCodes(entries, codeMap, entries.size());
            for (int row = 0; row < rowCount; row++) {
                codes[row] = codeMap[(int) codes[row]];
            }
        } else {
            if (rows.hasMarks()) {
                StringSender.clearMarkedCodes(codes, rows.useMarks(), rowCount, codes);
            }
            target.internCodes(entries, codes, rowCount);
        }
        return rows;
    }
}
