package io.bullpen.exchange;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts a range of packed rows to columns. It reads a word of those rows when the first of its fields is needed. */
final class RowUnpacker {
    private final WordArrays wordArrays;
    private final BitSet loadedWords = new BitSet();
    private @Nullable WordSource source;
    private int firstRow;
    private int start;
    private int end;

    RowUnpacker(WordArrays wordArrays) {
        this.wordArrays = wordArrays;
    }

    /** Makes {@link #unpackColumn} write the rows of {@code rows} from {@code newFirstRow} on to {@code [newStart, newEnd)}. */
    void selectRows(@Nullable WordSource rows, int newFirstRow, int newStart, int newEnd) {
        source = rows;
        firstRow = newFirstRow;
        start = newStart;
        end = newEnd;
        loadedWords.clear();
    }

    /** {@code target} must have room for the range. It gets marks and high words only if one of these rows needs them. */
    void unpackColumn(RowLayout.Column fields, Vector target) {
        long[] values = target.getWords();
        fields.words().unpackValues(loadWords(fields.words()), start, end, values);
        BitField highField = fields.highWords();
        if (highField != null) {
            long[] words = loadWords(highField);
            for (int row = start; row < end; row++) {
                target.setWide(row, highField.unpackValue(words[row]), values[row]);
            }
        }
        BitField marks = fields.marks();
        if (marks != null && marks.hasSetBits(loadWords(marks), start, end)) {
            marks.unpackMarks(loadWords(marks), start, end, target.useMarks());
        }
    }

    private long[] loadWords(BitField field) {
        if (field.bitCount() == 0) {
            return LongArrays.EMPTY_ARRAY;
        }
        long[] words = wordArrays.getArray(field.wordIndex(), end);
        if (!loadedWords.get(field.wordIndex())) {
            loadedWords.set(field.wordIndex());
            Objects.requireNonNull(source).readWords(field.wordIndex(), firstRow, words, start, end);
        }
        return words;
    }
}
