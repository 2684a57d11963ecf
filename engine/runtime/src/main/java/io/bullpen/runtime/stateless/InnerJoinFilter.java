package io.bullpen.runtime.stateless;

import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.RowFilter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Removes and counts the rows whose keys a reference table lacks. */
public final class InnerJoinFilter implements RowFilter {
    private static final int MAX_SAMPLE_LENGTH = 64;

    private final String tableName;
    private final BatchLookup lookup;
    private final SequencedSet<String> droppedKeys = new LinkedHashSet<>();
    private long droppedCount;
    private boolean sampleRequested = true;

    InnerJoinFilter(String tableName, BatchLookup lookup) {
        this.tableName = tableName;
        this.lookup = lookup;
    }

    /** Returns what the join has dropped so far. Each call lets the next batch that drops rows sample their keys. */
    public DroppedRows sampleDroppedRows() {
        sampleRequested = true;
        return new DroppedRows(tableName, droppedCount, List.copyOf(droppedKeys));
    }

    @Override
    public void filterRows(RowMask mask) {
        long[] matchedRows = lookup.readMatchedRows();
        for (int index = 0; index < mask.getWordCount(); index++) {
            long droppedBits = mask.getWords()[index] & ~matchedRows[index];
            droppedCount += Long.bitCount(droppedBits);
            if (sampleRequested && droppedBits != 0) {
                sampleKey(lookup.formatKey(index * Long.SIZE + Long.numberOfTrailingZeros(droppedBits)));
            }
        }
        mask.intersectWith(matchedRows);
    }

    private void sampleKey(String key) {
        droppedKeys.addFirst(
                key.length() > MAX_SAMPLE_LENGTH
                        ? key.substring(0, key.offsetByCodePoints(MAX_SAMPLE_LENGTH, -1)) + "..."
                        : key);
        if (droppedKeys.size() > DroppedRows.MAX_SAMPLE_COUNT) {
            droppedKeys.removeLast();
        }
        sampleRequested = false;
    }
}
