package io.bullpen.runtime.window.aggregate;

import io.bullpen.runtime.tile.ValueNumbers;
import java.util.Arrays;

/** Adds the rows of a run to a bitmap of IDs, through the numbers that all consumers of a column share. */
final class NumberedIds {
    private static final char UNKNOWN = GroupBitmaps.ID_LIMIT;

    private final char[] idsByNumber = new char[ValueNumbers.LIMIT];
    /** Is all zeros between calls. Unlike the update of a bitmap, the store of a flag does not wait for that of the previous row. */
    private final byte[] flags = new byte[GroupBitmaps.ID_LIMIT + 1];

    private long epoch = -1;
    private int[] numbers = {};

    void beginBatch(ValueNumbers values) {
        if (values.getEpoch() != epoch) {
            epoch = values.getEpoch();
            Arrays.fill(idsByNumber, UNKNOWN);
        }
        numbers = values.getNumbers();
    }

    /**
     * Adds {@code rows} in [start, end) to {@code group}, as far as {@code cache} has the IDs of their {@code words}. Moves the other rows
     * to {@code start}, and returns their end.
     */
    int addRows(long[] words, int[] rows, int start, int end, ValueIdCache cache, GroupBitmaps bitmaps, int group) {
        int[] rowNumbers = numbers;
        char[] ids = idsByNumber;
        byte[] idFlags = flags;
        for (int i = start; i < end; i++) {
            idFlags[ids[rowNumbers[rows[i]]]] = 1;
        }
        int missedEnd = idFlags[UNKNOWN] == 0 ? start : flagUnknownRows(words, rows, start, end, cache);
        bitmaps.takeFlaggedIds(group, idFlags);
        return missedEnd;
    }

    private int flagUnknownRows(long[] words, int[] rows, int start, int end, ValueIdCache cache) {
        flags[UNKNOWN] = 0;
        int missedEnd = start;
        for (int i = start; i < end; i++) {
            int number = numbers[rows[i]];
            if (idsByNumber[number] == UNKNOWN) {
                int id = cache.findId(words[rows[i]]);
                if (id < 0) {
                    rows[missedEnd++] = rows[i];
                } else {
                    flags[id] = 1;
                    idsByNumber[number] = number == ValueNumbers.NONE ? UNKNOWN : (char) id;
                }
            }
        }
        return missedEnd;
    }
}
