package io.bullpen.exchange;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Buffers rows of one column, and writes the part that each task receives. It reorders and packs the rows for all tasks in
 * one pass, while the column is in the cache.
 *
 * <pre>
 * | flags: byte | a mark per row, if MARKED | new strings, if VARCHAR | words | high words, if WIDE |
 * </pre>
 */
final class ColumnEncoder {
    static final int MARKED = 1;
    static final int WIDE = 2;

    private final ColumnReader reader;
    private final Vector buffer;
    private final WordCodec.PackedWords words = new WordCodec.PackedWords();
    private final WordCodec.PackedWords highWords = new WordCodec.PackedWords();
    private final @Nullable StringEncoder strings;
    /** Is {@code buffer}, or else the current batch. */
    private Vector rows;

    private byte[] marks = {};

    ColumnEncoder(SqlType type, ColumnReader reader, int taskCount, boolean routingKey) {
        this.reader = reader;
        buffer = new Vector(type);
        rows = buffer;
        strings = type.kind() == TypeKind.VARCHAR ? new StringEncoder(taskCount, routingKey) : null;
    }

    /** Returns false if the current batch has another dictionary than the buffered rows. */
    boolean canAppendBatch() {
        return strings == null || reader.read().getDictionary().equals(buffer.getDictionary());
    }

    /** Takes the current batch in place of buffered rows. The caller writes them before that batch ends. */
    void borrowBatch() {
        rows = reader.read();
    }

    /** Copies the current batch to {@code firstRow} onward. Row 0 discards the buffered rows. */
    void bufferBatch(int firstRow, int rowCount) {
        rows = buffer;
        if (firstRow == 0) {
            buffer.reset(0);
        }
        buffer.appendRange(firstRow, reader.read(), 0, rowCount);
    }

    /** Prepares the first {@code count} of {@code order}, which are indexes among the {@code rowCount} buffered rows. */
    void packRows(int rowCount, int[] order, int count) {
        if (rows.hasMarks()) {
            marks = ByteArrays.grow(marks, count, 0);
            gatherMarks(rows.useMarks(), order, count, marks);
        }
        if (strings != null) {
            strings.gatherCodes(rows, order, count);
        } else {
            words.packWords(rows.getWords(), rowCount, order, count);
        }
        if (rows.isWide()) {
            long[] unpacked = new long[rowCount];
            Arrays.setAll(unpacked, rows::getHighWord);
            highWords.packWords(unpacked, rowCount, order, count);
        }
    }

    /** Writes the range {@code [start, end)} of the packed rows. */
    void writeRows(int task, int start, int end, ByteWriter target) {
        target.writeByte((rows.hasMarks() ? MARKED : 0) | (rows.isWide() ? WIDE : 0));
        if (rows.hasMarks()) {
            target.writeBytes(marks, start, end - start);
        }
        if (strings != null) {
            strings.writeStrings(task, rows.hasMarks() ? marks : null, start, end, target);
        } else {
            words.writeRange(start, end, target);
        }
        if (rows.isWide()) {
            highWords.writeRange(start, end, target);
        }
    }

    private static void gatherMarks(byte[] source, int[] order, int count, byte[] target) {
        for (int i = 0; i < count; i++) {
            target[i] = source[order[i]];
        }
    }
}
